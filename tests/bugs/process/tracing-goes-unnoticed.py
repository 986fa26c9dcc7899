#!/usr/bin/env -S python3 -B
# Bug L112.
"""A static child must not notice its tracer. Where it cannot have one, the job must stop, unless that is allowed."""
import subprocess

from harness import Job, fresh, main
from short_models import model

CHILD = r"""#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#define CHECK(it) (it) || printf("line %d fails\n", __LINE__)
static char much[1 << 20];
static volatile int ticks;
static void tick(int number) { ticks++; }
static void leave_soon(void) { if (!fork()) usleep(100000), _exit(0); }
int main(void) {
    int ends[2], status, child;
    sigset_t mask;
    leave_soon();
    CHECK(epoll_wait(epoll_create(1), &(struct epoll_event){0}, 1, 400) == 0);
    pipe(ends), leave_soon();
    if (!fork()) for (close(ends[1]), usleep(400000);;) if (read(ends[0], much, sizeof much) <= 0) _exit(0);
    CHECK(write(ends[1], much, sizeof much) == sizeof much);
    for (close(ends[1]); wait(0) > 0;);
    if (!(child = fork())) raise(SIGSTOP), _exit(7);
    CHECK(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
    kill(child, SIGCONT);
    CHECK(waitpid(child, &status, 0) == child && status == 7 << 8);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(20, 20);
    for (volatile int turn = 0; turn < 50000000; turn++);
    for (int until = ticks + 100; ticks < until;);
    CHECK(!sigprocmask(SIG_BLOCK, 0, &mask) && !sigismember(&mask, SIGALRM));
    CHECK(!mkfifo("pipe", 0600) && open("pipe", O_RDONLY) == -1 && errno == EINTR);
    ualarm(0, 0), unlink("pipe"), puts("done"), fflush(stdout);
    execlp("strace", "strace", "-o", "/dev/null", "true", NULL);
    return 1;
}
"""
BODY = 'char line[99]; FILE *child = popen(argv[1], "r"); while (fgets(line, 99, child)) fputs(line, stdout); printf("%d\\n", pclose(child));'


def test(folder):
    for name, source in ("child", CHILD), ("idle", "int main(void) {}"):
        subprocess.run(["cc", "-static", "-xc", "-o", folder / name, "-"], input=source, text=True, check=True)
    child, command = model(folder, BODY), model(folder, 'printf("%d\\n", system(argv[1]));', name="command")
    traced = "strace -o /dev/null ../idle"
    cases = [([child, "../child"], "done\n0\n"), ([child, traced], None), ([command, traced], None),
             (["--allow-unsupervised", child, traced], "0\n"), (["--allow-unsupervised", command, traced], "0\n")]
    for number, (words, right) in enumerate(cases):
        job = Job(fresh(folder, str(number)), "-n", 1, *words)
        if (job.wait(), job.stdout) != ((0, right) if right else (1, "")) or not right and "cannot be traced" not in job.stderr:
            return False, f"{words} gave code {job.wait(0)} and {job.stdout!r}: {job.last_words()}"
    return True, "it has noticed nothing, and is refused under another tracer"


main(test)
