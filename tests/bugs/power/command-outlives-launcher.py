#!/usr/bin/env -S python3 -B
# Bug L200.
"""A command outlasts launchers that get SIGTERM, are killed and make way. It must run once, and its rank get its status and output.
One that is killed meanwhile must be repeated only with --force, and one of a cancelled job must end.

With the argument "cut", the launcher's computer loses power amid a command instead."""
import os
import signal
import sys
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main() {
    MPI_Init(0, 0);
    for (int round = 0; round < 3; round++) {
        int status = system("echo out; echo $$ >> log; until rm go 2>/dev/null; do sleep 0.05; done; echo err >&2; exit 7");
        printf("status %d\\n", status >> 8), fflush(stdout);
    }
    MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    lab.start_pool(3, disks=False)
    launchers, commands = [lab.run("-n", "1", lab.compile(str(source)))], lambda: pc.read(lab.job / "log").split()
    printed = lambda: b"".join(it.stdout() for it in launchers)

    def command(count):
        pc.wait_for(f"command {count}", lambda: len(commands()) >= count or launchers[-1].wait(0) is not None)
        return int(commands()[-1])

    def attach(*options):
        launchers.append(last := lab.launch("attach", *options))
        pc.wait_for("attach", lambda: "goes on once" in last.stderr() or last.wait(0) is not None)
        return last.process.poll() is None

    command(1)
    if "cut" in sys.argv:
        lab.cut(lab.desk), lab.boot(lab.desk), (lab.job / "go").touch()
        launchers.append(last := lab.launch("attach"))
        command(2)
        return last.process.poll() is None, last.last_words()
    for number in signal.SIGTERM, signal.SIGKILL, None:
        if number:
            launchers[-1].process.send_signal(number), launchers[-1].wait(20)
        if not attach():
            return False, launchers[-1].last_words()
    (lab.job / "go").touch()
    second = command(2)
    pc.wait_for("its result", lambda: b"status" in printed() and "err\n" in launchers[-1].stderr())
    os.kill(launchers[-1].process.pid, signal.SIGSTOP), os.killpg(second, signal.SIGKILL), launchers[-1].process.kill()
    launchers.append(lab.launch("attach"))
    refuses = launchers[-1].wait(60) in (1, 75) and "--force" in launchers[-1].stderr() and len(commands()) == 2
    launchers.append(lab.launch("attach", "--force"))
    third = command(3)
    launchers[-1].process.terminate(), launchers[-1].wait(20), lab.ask("cancel", 1)
    ends = bool(pc.poll(lambda: not os.path.exists(f"/proc/{third}"), 20))
    found = (printed(), refuses, len(commands()), ends)
    return found == (b"out\nstatus 7\n", True, 3, True), f"the output, the refusal, the commands and the last one's end: {found}"


pc.main(test)
