#!/usr/bin/env python3
# Bug A100.
"""A job whose stdout has closed sets a handler and gets its signal (A101, A140), and restarts by itself amid further ones (O100, O140, O141).
Its launcher is then killed. The standby must take over (O101) and print every line, and the ranks must have had each signal once."""
import os
import signal
import subprocess

from desk import HOLDFAST, PRELUDE, main, need, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static volatile int got[NSIG];
static void count(int number) { got[number]++; }
static void model(char **argv) {
    signal(SIGALRM, count), signal(SIGUSR1, count), say("before the set"), await("go"), say("after the set");
    for (int step = 0; step < 150; step++) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    signal(SIGQUIT, count);
    for (int ends = 0; !ends; usleep(20000)) {
        unsigned long value, sum;
        __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (!rank) put("draft", 10 * got[SIGQUIT] + got[SIGUSR1] * got[SIGALRM]), rename("draft", "signals"), ends = !access("end", F_OK);
        MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}
'''


def scenario(desk):
    pool, events, signals, (reader, writer) = desk.found(4), desk.root / "events", desk.work / "signals", os.openpty()
    words = "-n", "6", "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE)
    os.close(reader)
    job = subprocess.Popen([HOLDFAST, "run", pool, "--events", events, *words], env=desk.env, cwd=desk.work, stdin=subprocess.DEVNULL,
                           stdout=writer, start_new_session=True)
    need("a set", lambda: events.exists() and '"archived"' in events.read_text())
    standby = desk.start("attach", pool, "--standby", "1")
    standby.until("it stands by", lambda: "standing by" in standby.said())
    (desk.work / "go").touch()
    need("the handler", signals.exists)
    job.send_signal(signal.SIGQUIT)
    need("the signal", lambda: signals.exists() and signals.read_text() == "10\n")
    # The next launcher waits as it opens this.
    events.unlink(), os.mkfifo(events)
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    need("the restart", lambda: b"\0restart\0" in (desk.root / f"/proc/{job.pid}/cmdline").read_bytes())
    job.send_signal(signal.SIGHUP), job.send_signal(signal.SIGUSR1), job.send_signal(signal.SIGALRM)
    desk.agents["reader"] = subprocess.Popen(["cat", events], stdout=subprocess.DEVNULL)
    within(60, lambda: "job 2" in standby.said() or job.poll() is not None)
    within(60, lambda: signals.exists() and signals.read_text() == "11\n")
    early = job.poll()
    job.kill()
    (desk.work / "end").touch()
    saw = early, standby.wait(120), standby.text(), signals.read_text()
    return saw == (None, 0, "before the set\nafter the set\n", "11\n"), f"{saw}; {standby.said(2)}"


main(scenario)
