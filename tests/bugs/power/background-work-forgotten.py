#!/usr/bin/env -S python3 -B
# Bug L371.
"""A command has left work in the background when its launcher goes. `attach` must wait for it and `cancel` end it, and a job
whose work was cut short, by `cancel`, for want of a launcher in the home folder, or by a power cut, must not end with 0.

With the argument "whole", the job in the home folder must get its work done."""
import sys
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main() {
    MPI_Init(0, 0);
    system("(until test -e go; do sleep 0.05; done; echo done > result) & echo $!");
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    program, disk, found = lab.compile(str(source)), lab.disk("jobs", "256M", owner=lab.desk), {}
    lab.start_pool(3, disks=False)

    def begin(folder, *options):
        lab.job = folder
        folder.mkdir(exist_ok=True)
        first = lab.run("-n", "1", "--checkpoint-every", "300ms", *options, program, env={"HOLDFAST_ALLOW_WRITE": str(folder)})
        worker = int(pc.wait_for("the command's return", first.stdout))
        if options:
            lab.wait_event("archived", count=len(lab.events("archived")) + 2)
        first.process.terminate(), first.wait(20), (folder / "end").touch()
        return lambda: pc.read(f"/proc/{worker}/stat").split()[2:3] in ([], [b"Z"])

    def outcome(last):
        return last.wait(60), "cut short" in last.last_words(), pc.read(lab.job / "result")

    has_ended = begin(lab.folder / "home")
    (lab.job / "go").touch(), pc.wait_for("the work's end", has_ended)
    found["home"] = outcome(lab.launch("attach"))
    if "whole" in sys.argv:
        return found["home"] == (0, False, b"done\n"), found

    begin(disk.path / "waits")
    last = lab.launch("attach")
    pc.wait_for("the ranks' end", lambda: "waiting for a command" in last.stderr() or last.wait(0) is not None)
    found["waits"] = last.wait(0), (lab.job / "go").touch() or outcome(last)

    has_ended = begin(disk.path / "cancelled", "--archive", lab.folder / "archive", "--archive-every", "300ms")
    lived = not has_ended()
    lab.ask("cancel", 3)
    found["cancelled"] = lived, bool(pc.poll(has_ended, 20)), outcome(lab.launch("restart", lab.folder / "archive"))

    begin(disk.path / "cut")
    lab.cut(lab.desk), lab.boot(lab.desk), (lab.job / "end").touch()
    found["cut"] = outcome(lab.launch("attach"))
    lost = (1, True, b"")
    return found == dict(home=lost, waits=(None, (0, False, b"done\n")), cancelled=(True, True, lost), cut=lost), found


pc.main(test)
