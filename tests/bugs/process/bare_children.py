"""Runs children that lack the MPI library on their rank's descriptor 9. Each `kind` is "static", "static-pie", or "bare" for no environment."""
import os
import signal
import subprocess

from harness import HOLDFAST, CannotRun, Job, build, fresh

CHILD = r"""#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
static int idle[2];
static void *listens(void *byte) { return (void *)read(idle[0], byte, 1); }
int main(int c, char **v) {
    pthread_t thread;
    if (*v[1] == 'r') return read(9, &c, 1) < 0;
    if (*v[1] == 'c') return pipe(idle), pthread_create(&thread, 0, listens, &c), usleep(50000), pthread_cancel(thread), pthread_join(thread, 0);
    return !++((char *)mmap(0, 4, PROT_READ | PROT_WRITE, MAP_SHARED, 9, 0))[3];
}
"""
RANK = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static void await(char *name) { while (access(name, F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD); }
int main(int c, char **v) {
    MPI_Init(&c, &v);
    write(dup2(*v[2] == 's' ? open("count", O_RDWR | O_CREAT, 0644) : fileno(tmpfile()), 9), "0000", 4), await("go");
    if (!fork()) _exit(execve(v[1], v + 1, (char *[]){0}));
    wait(&c), printf("status %d\n", c), fflush(stdout), await("end");
    return MPI_Finalize();
}
"""


def start(folder, kind, act, *options):
    subprocess.run(["cc", "-pthread", *[f"-{kind}"] * (kind != "bare"), "-xc", "-o", folder / kind, "-"], input=CHILD, text=True, check=True)
    (folder / "rank.c").write_text(RANK)
    return Job(fresh(folder, f"{kind}-{act}"), "-n", 1, *options, build(folder, folder / "rank.c"), folder / kind, act)


def beside_pipe(folder, kind, act):
    """What the job prints if the child has a pipe in place of a `tmpfile`, or "stopped"."""
    job = start(folder, kind, act)
    (job.cwd / "go").touch(), (job.cwd / "end").touch()
    return "stopped" if job.wait() == 1 and "child" in job.stderr else job.stdout.strip()


def count_after_restart(folder, kind):
    """The child adds one to a count through a mapping, after the set from which the job restarts."""
    job = start(folder, kind, "store", "--checkpoint-every", "4s", "--archive", archive := folder / f"archive-{kind}")
    job.until_event("archived"), (job.cwd / "go").touch()
    job.until("the child's write", lambda: "status" in job.stdout)
    os.killpg(job.process.pid, signal.SIGINT), job.wait(), (job.cwd / "end").touch()
    if (job.cwd / "count").read_text() != "0001":
        raise CannotRun("the child could not write")
    subprocess.run([HOLDFAST, "restart", archive], cwd=job.cwd, capture_output=True, timeout=90, check=True)
    return (job.cwd / "count").read_text()
