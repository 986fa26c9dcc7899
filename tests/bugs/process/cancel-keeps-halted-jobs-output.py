#!/usr/bin/env -S python3 -B
# Bug E1.
"""A job on a named pool halts at a replay that differs, with lines that nobody has read. After `cancel`, `logs` must have them."""
import os
import signal
from pathlib import Path

from harness import Job, Pool, fresh, main, wait_for
from short_models import Cue, model

BODY = r"""
    long id = 186;
    __asm__ volatile("syscall" : "+a"(id) : : "rcx", "r11");
    MPI_Bcast(&id, 1, MPI_LONG, 1, MPI_COMM_WORLD);
    if (!rank) getpid(), puts("received"), fflush(stdout), await_end(argv[1]);
    for (int line = 0; !rank && line < 100000; line++) printf("%d\n", line);
    fflush(stdout), prctl(PR_SET_NAME, "printed");
    MPI_Recv(&id, 1, MPI_LONG, !rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
"""


def test(folder):
    pool, cue = Pool(folder, 3, 1), Cue()
    job = Job(fresh(folder, "run"), "-n", 2, "--checkpoint-every", "1h", model(folder, BODY, "#include <sys/prctl.h>"), cue.pid, pool=pool)
    job.until("the message", lambda: "received" in job.stdout)
    printer, number = job.where(0)["pid"], job.until_event("accepted")["job"]
    job.process.terminate()
    job.process.wait()
    cue.give()
    wait_for("the lines", lambda: Path(f"/proc/{printer}/comm").read_text() == "printed\n", 90)
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    wait_for("the halt", lambda: "not deterministic" in pool.ask("status", "--json").stdout, 120)
    pool.ask("cancel", number)
    lines = pool.ask("logs", number).stdout.split()
    return lines == ["received", *map(str, range(100000))], f"{len(lines)} of 100,001 lines"


main(test)
