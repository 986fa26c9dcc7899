#!/usr/bin/env python3
# Bug A23.
"""Ctrl-C on `run` must cancel, with 130 (P42, P118), also after an automatic restart. --control loses no machine.
A signal that is named comes just as one launcher executes the next, and must end that."""
import signal
import subprocess
import sys
import time

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    // The set comes before that, or each restart would fail too, and the launcher could give up before the signal.
    await("go");
    for (;; usleep(20000)) {
        unsigned long v, sum;
        __asm__ volatile("rdrand %0" : "=r"(v));
        MPI_Allreduce(&v, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        printf("%lx\n", v), fflush(stdout);
    }
}
'''
# Any thread but the first is slow to begin a handler, as on a busy computer.
AT_EXEC = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static struct sigaction real;
static void slowly(int number, siginfo_t *details, void *context) { if (gettid() != getpid()) sleep(5); real.sa_sigaction(number, details, context); }
__attribute__((constructor)) static void leave_the_job_alone(void) { unsetenv("LD_PRELOAD"); }
int execvp(const char *path, char *const *words) {
    if (words[1] && !strcmp(words[1], "restart")) {
        sigaction(NUMBER, 0, &real);
        sigaction(NUMBER, &(struct sigaction){.sa_sigaction = slowly, .sa_flags = SA_SIGINFO}, 0);
        kill(getpid(), NUMBER), usleep(300000);
    }
    return ((typeof(execvp) *)dlsym(RTLD_NEXT, "execvp"))(path, words);
}
'''
NAMED = next((signal.Signals[it] for it in sys.argv if it.startswith("SIG")), None)


def scenario(desk):
    pool, library = desk.found(4), desk.root / "at-exec.so"
    if NAMED:
        subprocess.run(["cc", "-shared", "-fPIC", f"-DNUMBER={NAMED.name}", "-o", library, "-xc", "-"], input=AT_EXEC, text=True, check=True)
    job = desk.start("run", pool, "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart",
                     desk.build("model", SOURCE), env=NAMED and {"LD_PRELOAD": str(library)})
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.until_printed("\n")
    if not CONTROL:
        time.sleep(0.7)
        desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
        job.until("the restart", lambda: ("as --auto-restart allows" if NAMED else "restarting from") in job.said(99), 25)
    if NAMED:
        job.wait(20)
    else:
        time.sleep(2)
        job.stop()
    saw = f"code {job.code()}; {len(job.events('archived'))} archived events; {job.said(2)}; {desk.ask('jobs', pool).stdout!r}"
    return job.code() == 128 + (NAMED or signal.SIGINT), saw


main(scenario)
