#!/usr/bin/env -S python3 -B
# Bug M473.
"""A thread without MPI must get the new path from `getcwd` once its rank's command, filter, child or background work has renamed
the folder, also in a replay."""
from harness import Job, build, fresh, main

SOURCE = r"""#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
static char path[4096], gone[4096];
static void *ask(void *unused) { return getcwd(path, sizeof path); }
static void show(void) {
    pthread_t thread;
    pthread_create(&thread, 0, ask, 0), pthread_join(thread, 0);
    puts(strrchr(path, '/') + 1), fflush(stdout);
}
static void *await_name(void *name) {
    while (access(gone, F_OK) == 0) usleep(10000);
    return ask(name);
}
/* Nothing but an absolute name tells the thread that the renaming is done. */
static void show_once_gone(void) {
    pthread_t thread;
    strcpy(gone, path), pthread_create(&thread, 0, await_name, 0), pthread_join(thread, 0);
    puts(strrchr(path, '/') + 1), fflush(stdout);
}
int main() {
    MPI_Init(0, 0);
    if (chdir("a") || system("mv ../a ../b")) return 1;
    show();
    pclose(popen("mv ../b ../c", "w")), show();
    if (!fork()) execlp("mv", "mv", "../c", "../d", NULL), _exit(1);
    wait(0), show();
    pclose(popen("mv ../d ../e", "r")), show();
    if (!fork()) execlp("mv", "mv", "../e", "../f", NULL), _exit(1);
    show_once_gone(), wait(0);
    system("(sleep 0.3; mv ../f ../g) &"), show_once_gone();
    while (access("../go", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    show();
    return MPI_Finalize();
}
"""


def test(folder):
    cwd, source = fresh(folder, "run"), folder / "asks.c"
    (cwd / "a").mkdir(), source.write_text(SOURCE)
    job = Job(cwd, "-n", 1, "--machines", 3, build(folder, source, "-pthread"))
    job.until("it has asked", lambda: len(job.stdout.split()) == 6)
    job.kill_rank(0)
    (cwd / "go").touch()
    return job.wait() == 0 and job.stdout.split() == list("bcdefgg"), f"{job.stdout.split()}; {job.last_words()}"


main(test)
