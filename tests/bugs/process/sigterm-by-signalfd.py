#!/usr/bin/env -S python3 -B
# Bug R432. Expected to fail.
"""A stranger's SIGTERM stops a solver that takes it by signalfd early, with code 0."""
import os
import signal

from harness import CannotRun, Job, build, fresh, is_descendant, main

PROGRAM = r"""#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <unistd.h>
int main(void) {
    sigset_t term;
    struct signalfd_siginfo taken;
    MPI_Init(0, 0);
    sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, NULL);
    int signals = signalfd(-1, &term, SFD_NONBLOCK);
    if (signals < 0) return 3;
    fclose(fopen("ready", "w"));
    while (access("gate", F_OK)) usleep(10000);
    puts(read(signals, &taken, sizeof taken) > 0 ? "stopped" : "complete");
    return MPI_Finalize();
}
"""


def outcome(cwd, program, is_signalled):
    job = Job(cwd, "-n", 1, program)
    job.until("the start", (cwd / "ready").exists)
    if not is_descendant(pid := job.where(0)["pid"]):
        raise CannotRun("the rank has ended")
    if is_signalled:
        os.kill(pid, signal.SIGTERM)
    (cwd / "gate").touch()
    return job.wait(), job.stdout


def test(folder):
    (folder / "solver.c").write_text(PROGRAM)
    program = build(folder, folder / "solver.c")
    if (control := outcome(fresh(folder, "control"), program, False)) != (0, "complete\n"):
        raise CannotRun(f"without a signal, the code and the output are {control}")
    if (found := outcome(fresh(folder, "signalled"), program, True)) not in (control, (0, "stopped\n")):
        raise CannotRun(f"the code and the output are {found}")
    return found == control, f"the code and the output are {found}"


main(test)
