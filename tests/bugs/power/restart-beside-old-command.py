#!/usr/bin/env -S python3 -B
# Bug L370.
"""A command outlives its launcher, and the job is restarted on another pool. The first one appends all the time, and the file
must have only the line of its second run. The other raises a count as the restart begins, which must not be done twice."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_Init(0, 0);
    while (access("go", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    system(words[1]);
    MPI_Finalize();
}
"""
APPENDS = "exec >> log; test -e again && echo new && exit; while true; do echo old; sleep 0.005; done"
RAISES = "echo old >> log; until test -e raise; do sleep 0.005; done; echo raised >> count"


def restart(lab, name, program, command):
    lab.job, archive, sets = lab.folder / name, lab.folder / f"{name}-archive", len(lab.events("archived"))
    lab.job.mkdir(), (lab.job / "log").write_text("first\n")
    first = lab.run("-n", "1", "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, command)
    lab.wait_event("archived", count=sets + 1)
    (lab.job / "go").touch()
    pc.wait_for("the command", lambda: b"old" in pc.read(lab.job / "log"))
    first.process.terminate(), first.wait(20), (lab.job / "again").touch()
    (records,), again = lab.job.glob(".holdfast-*/commands"), lab.launch("restart", archive, pool=False)
    pc.wait_for("the old job's end", lambda: not records.exists() or again.process.poll() is not None, every=0.002)
    (lab.job / "raise").touch()
    code = again.wait(60)
    return "finished without its old lines" if code == 1 and f"took out of {lab.job / 'log'}," in again.stderr() else code


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    program = lab.compile(str(source))
    lab.start_pool(3, disks=False)
    appends = (restart(lab, "appends", program, APPENDS), pc.read(lab.job / "log").decode().split())
    raises = (restart(lab, "raises", program, RAISES), pc.read(lab.job / "count").count(b"raised"))
    # If the old command has got to the count, the restart must refuse.
    holds = appends == ("finished without its old lines", ["first", "new"]) and raises in ((0, 1), (1, 1), (1, 0))
    return holds, f"the code and the lines are {appends}, and the code and the count {raises}"


pc.main(test)
