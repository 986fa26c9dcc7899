#!/usr/bin/env -S python3 -B
# Bug V121.
"""If a thread without MPI maps a removed file, another program's write must show or stop the job. The rank's own must show."""
from harness import Job, build, fresh, main

TEXT = r"""#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static void *map(void *file) { return mmap(0, 3, PROT_READ, MAP_SHARED, *(int *)file, 0); }
int main(int c, char **v) {
    pthread_t thread;
    void *text;
    MPI_Init_thread(0, 0, MPI_THREAD_FUNNELED, &c);
    int file = open("data", *v[1] == 'r' ? O_RDWR : O_RDONLY);
    unlink("data"), pthread_create(&thread, 0, map, &file), pthread_join(thread, &text), puts("mapped"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    if (*v[1] == 'r') write(file, "new", 3);
    printf("%.3s\n", (char *)text), close(file);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(TEXT)
    program, found = build(folder, folder / "model.c", "-pthread"), {}
    for writer in "outsider", "rank":
        (data := fresh(folder, writer) / "data").write_text("old")
        with data.open("r+") as file:
            job = Job(data.parent, "-n", 1, program, writer)
            job.until("the mapping", lambda job=job: "mapped" in job.stdout)
            file.write("new" * (writer == "outsider"))
        (job.cwd / "go").touch()
        found[writer] = "stopped" if job.wait() and "cannot be refreshed" in job.stderr else job.stdout.split()[-1]
    return found["rank"] == "new" and found["outsider"] in ("new", "stopped"), f"by writer, it found {found}"


main(test)
