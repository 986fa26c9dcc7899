#!/usr/bin/env -S python3 -B
# Bug L820.
"""A rank's child writes a file under one launcher, and another ends the job. The file must outlive a power cut after that."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    int failed = pclose(popen("echo kept > note", "r"));
    puts("written"), fflush(stdout);
    while (access("go", F_OK)) usleep(50000);
    MPI_Finalize();
    return failed;
}
"""


def test(lab):
    (source := lab.folder / "noter.c").write_text(SOURCE)
    disk = lab.job_on(lab.disk("plain", "64M", owner=lab.desk))
    lab.start_pool(1, disks=False)
    first = lab.run("-n", "1", lab.compile(str(source)))
    pc.wait_for("the child's end", lambda: pc.read(first.out))
    first.process.kill(), first.process.wait()
    (lab.job / "go").touch()
    code = lab.launch("attach").wait(60)
    lab.cut(lab.desk, *lab.machines)
    found = pc.read(disk.path / "job/note")
    return (code, found) == (0, b"kept\n"), f"the code is {code}, and after the cut the file has {found}"


pc.main(test)
