#!/usr/bin/env -S python3 -B
# Bug L730.
"""A failed disk that the job has not used must not stop it after `attach` or `restart`. One that a command has written to under an
earlier launcher must."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_Init(0, 0);
    system(words[1]), mkdir("ran", 0777);
    while (access("go", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return system("touch done") || MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    program, archive = lab.compile(str(source)), lab.folder / "archive"
    unused, used = (pc.Disk(lab.folder / "tmp", name, "32M") for name in ("unused", "used"))
    lab.disks += [unused, used]
    unused.shut_down()
    lab.start_pool(3, disks=False)

    def start(name, command, *options):
        lab.job = lab.folder / name
        lab.job.mkdir()
        launcher = lab.run("-n", "1", "--checkpoint-every", "200ms", *options, program, command)
        pc.wait_for("the command", (lab.job / "ran").exists)
        kind = "archived" if options else "saved"
        lab.wait_event(kind, count=len(lab.events(kind)) + 2)
        launcher.process.kill(), launcher.wait(20), (lab.job / "go").touch()

    start("attached", "touch note")
    codes = [lab.launch("attach").wait(60)]
    start("written", f"touch {used.path}/note", "--archive", archive, "--archive-every", "200ms")
    used.shut_down()
    codes += [(attach := lab.launch("attach")).wait(60)]
    used.remount()
    codes += [lab.launch("restart", archive, pool=False).wait(60)]
    return codes == [0, 75, 0] and f"{used.path}:" in attach.stderr(), f"the codes are {codes}: {attach.last_words()}"


pc.main(test)
