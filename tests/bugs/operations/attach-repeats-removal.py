#!/usr/bin/env python3
# Bug A2.
"""A rank reads and removes `forcing`, and another program delivers the next one whenever that name is free. The launcher is
killed, and `attach` takes over. Each removal must be made once, so the rank gets every delivery (P22, P40, P11).

--control ends the launcher with SIGTERM.
"""
import signal
import threading
import time

from desk import BEGAN, CONTROL, PRELUDE, Missed, main, need

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (int more = 1; more; MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD)) {
        long value = rank ? 0 : get("forcing");
        if (value) printf("%ld\n", value), fflush(stdout), unlink("forcing");
        else if (!rank) usleep(1000), more = access("end", F_OK);
    }
}
'''


def scenario(desk):
    def deliver():
        for value in range(1, 100000):
            (desk.root / "next").write_text(f"{value}\n")
            while (desk.work / "forcing").exists() and not over.is_set():
                time.sleep(0.001)
            if over.is_set():
                return
            (desk.root / "next").rename(desk.work / "forcing")

    def missed():
        got = set(map(int, "".join(it.text() for it in desk.launchers).split()))
        return sorted(set(range(1, max(got, default=0))) - got)

    pool, over, attaches = desk.found(), threading.Event(), 0
    threading.Thread(target=deliver, daemon=True).start()
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE))
    while attaches < 40 and time.time() < BEGAN + 120:
        need("deliveries", lambda job=job: job.text().count("\n") > 5 or job.code() is not None)
        if missed() or job.code() is not None:
            break
        job.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
        job, attaches = desk.start("attach", pool), attaches + 1
    over.set()
    (desk.work / "end").touch()
    if job.wait() is None or not attaches:
        raise Missed(f"the job gave {job.code()}: {job.said()}")
    return job.code() == 0 and not missed(), f"code {job.code()}; after {attaches} attaches, the deliveries that were removed unread are {missed()}"


main(scenario)
