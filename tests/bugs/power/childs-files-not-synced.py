#!/usr/bin/env -S python3 -B
# Bug L820.
"""A rank writes a file, and its child replaces that by another, as `gzip` does. The new one must outlive a power cut after the job's end."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdio.h>
int main(void) {
    MPI_Init(0, 0);
    FILE *raw = fopen("raw", "w");
    int failed = fputs("kept\\n", raw) < 0 || fclose(raw) || pclose(popen("cat raw > packed && rm raw", "r"));
    MPI_Finalize();
    return failed;
}
"""


def test(lab):
    (source := lab.folder / "packer.c").write_text(SOURCE)
    disk = lab.job_on(lab.disk("plain", "64M", owner=lab.desk))
    run = lab.desk.spawn([lab.holdfast, "run", "-q", "-n", "1", lab.compile(str(source))], cwd=lab.job)
    if run.wait(60) != 0:
        raise pc.CannotRun("the job failed")
    lab.cut(lab.desk)
    found = pc.read(disk.path / "job/packed")
    return found == b"kept\n", f"after the cut the file has {found}"


pc.main(test)
