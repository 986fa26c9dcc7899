#!/usr/bin/env -S python3 -B
# Bug I1.
"""A program that asks its wrapper for the rank's place must not cut short a wait that the wrapper makes by its own instruction."""
import subprocess

from harness import Job, fresh, main
from short_models import model

WRAPPER = r"""#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
__attribute__((noipa)) static long call(long number, struct timespec *time) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(time + time->tv_nsec), "S"(0L) : "rcx", "r11", "memory");
    return number;
}
int main(int count, char **words) {
    int status, child = fork();
    if (!child) usleep(300000), execv(words[1], words + 1);
    while (!waitpid(child, &status, WNOHANG)) if (call(SYS_nanosleep, &(struct timespec){5})) puts("cut");
    return !!status;
}
"""


def test(folder):
    subprocess.run(["cc", "-O1", "-xc", "-o", folder / "wrapper", "-"], input=WRAPPER, text=True, check=True)
    job = Job(fresh(folder, "run"), "-n", 1, folder / "wrapper", model(folder, 'puts("done");'))
    found = job.wait(), job.stdout
    return found == (0, "done\n"), f"the code and the output are {found}: {job.last_words()}"


main(test)
