#!/usr/bin/env -S python3 -B
# Bug L840.
"""The disk of the undo log's last record is down when the next launcher is to run a command. That must not cost the archive."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
void await(char *name) { while (access(name, F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD); }
int main(int count, char **words) {
    MPI_Init(0, 0);
    await("first"), system(words[1]), write(2, "ran\\n", 4), await("second");
    return system("touch done") || MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    program, archive, used = lab.compile(str(source)), lab.folder / "archive", pc.Disk(lab.folder / "tmp", "used", "32M")
    lab.disks.append(used)
    lab.start_pool(3, disks=False)
    lab.job = lab.folder / "written"
    lab.job.mkdir()
    options = "--checkpoint-every", "200ms", "--archive", archive, "--archive-every", "600s"
    launcher = lab.run("-n", "1", *options, program, f"touch {used.path}/note")
    lab.wait_event("archived"), (lab.job / "first").touch()
    pc.wait_for("the command", lambda: "ran\n" in launcher.stderr())
    launcher.process.kill(), launcher.wait(20), (lab.job / "second").touch()
    used.shut_down()
    codes = [(attach := lab.launch("attach")).wait(60)]
    used.remount()
    codes += [lab.launch("restart", archive, pool=False).wait(60)]
    return codes == [75, 0] and f"{used.path}:" in attach.stderr(), f"the codes are {codes}: {attach.stderr()!r}"


pc.main(test)
