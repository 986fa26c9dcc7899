#!/usr/bin/env -S python3 -B
# Bug A101.
"""A launcher gets SIGUSR1 between the end of its failed job and the automatic restart. The restarted ranks must get that.

strace slows the launcher down there. With --control the signal comes before the loss."""
import os
import signal
import subprocess
from pathlib import Path

from desk import CONTROL, PRELUDE, Missed, main, need, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static volatile int got;
static void count(int number) { got++; }
static void model(char **argv) {
    signal(SIGUSR1, count), await("go");
    for (;; usleep(20000)) {
        unsigned long value, sum;
        __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (!rank) put("draft", got), rename("draft", access("restarted", F_OK) ? "before" : "after");
    }
}
'''


def scenario(desk):
    def count(name):
        return (desk.work / name).exists() and (desk.work / name).read_text().strip()

    words = "-n", 2, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE)
    job = desk.start("run", *words)
    job.until("a set", lambda: job.events("archived"), 15)
    launcher = Path(f"/proc/{job.process.pid}")
    desk.agents["strace"] = subprocess.Popen(
        ["strace", "-qq", "-o/dev/null", "-P/proc/self/exe", "-einject=readlink:delay_enter=1s:when=1", f"-p{job.process.pid}"],
        stderr=subprocess.DEVNULL)
    need("strace", lambda: "TracerPid:\t0" not in (launcher / "status").read_text(), 5)
    (desk.work / "go").touch()
    job.until("random numbers", lambda: count("before"), 5)
    if CONTROL:
        job.send(signal.SIGUSR1)
        job.until("the signal", lambda: count("before") == "1", 5)
    os.kill(job.events("started")[0]["pid"], signal.SIGKILL)
    job.until("the job's failure", lambda: "goes back to its archive" in job.said(), 20)
    if not CONTROL:
        job.send(signal.SIGUSR1)
    if b"\0restart\0" in (launcher / "cmdline").read_bytes():
        raise Missed("the restart had begun")
    job.until("the restart", lambda: b"\0restart\0" in (launcher / "cmdline").read_bytes(), 10)
    (desk.work / "restarted").touch()
    job.until("the restarted ranks", lambda: count("after"), 15)
    return within(6, lambda: count("after") == "1"), f"rank 0 has had {count('after')} signals: {job.said(2)}"


main(scenario)
