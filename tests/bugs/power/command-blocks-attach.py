#!/usr/bin/env -S python3 -B
# Bug L200.
"""The launcher is killed while a rank waits in `system()`. A plain `attach` should go on, and the command should have run once.

SIGNAL=TERM sends that signal instead. FORCE=1 attaches with --force."""
import os
import signal
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
int main() { MPI_Init(0, 0); int failed = system("echo begun >> log; sleep 2; echo ended >> log"); MPI_Finalize(); return !!failed; }
"""


def test(lab):
    source, log = lab.folder / "commander.c", lab.job / "log"
    source.write_text(SOURCE)
    lab.start_pool(3, disks=False)
    first = lab.run("-n", "1", lab.compile(str(source)))
    pc.wait_for("the command to begin", lambda: pc.read(log))
    first.process.send_signal(signal.Signals["SIG" + os.environ.get("SIGNAL", "KILL")])
    first.wait(20)
    pc.poll(lambda: b"ended" in pc.read(log), 4)
    before, second = pc.read(log).split(), lab.launch("attach", *["--force"] * ("FORCE" in os.environ))
    code, after = second.wait(60), pc.read(log).split()
    return (code, after) == (0, [b"begun", b"ended"]), f"the log had {before}, and has {after} after code {code}: {second.last_words()}"


pc.main(test)
