#!/usr/bin/env -S python3 -B
# Bug L6.
"""At a first `restart` the mount point of the output is an empty folder. The job had only made new files there, which are closed."""
import powercut as pc


def test(lab):
    other, archive = lab.disk("other"), lab.folder / "archive"
    source = lab.folder / "reopener.c"
    source.write_text("""#include <mpi.h>
        #include <stdio.h>
        #include <unistd.h>
        int main(int argc, char **argv) {
            MPI_Init(&argc, &argv);
            while (access("go", F_OK)) usleep(50000), MPI_Barrier(MPI_COMM_WORLD);
            FILE *file = fopen(argv[1], "a");
            return !file || fputs("once\\n", file) < 0 || fclose(file) || access("end", F_OK) || MPI_Finalize();
        }""")
    (other.path / "lost+found").rmdir()
    first = lab.run("--checkpoint-every", "500ms", "--archive", archive, "--allow-write", other.path, "-n", "1",
                    lab.compile(str(source)), other.path / "log", pool=False)
    lab.wait_event("archived")
    (lab.job / "go").touch()
    first.wait(30)
    other.unmount()
    (lab.job / "end").touch()
    early = lab.launch("restart", archive, pool=False)
    if early.wait(60) != 1 or "not mounted" not in early.stderr():
        return False, f"the restart went on without the mount: {early.last_words()}"
    other.mount()
    code, log = lab.launch("restart", archive, pool=False).wait(60), pc.read(other.path / "log")
    return code == 0 and log == b"once\n", f"the second restart exited with {code} and left {log}"


pc.main(test)
