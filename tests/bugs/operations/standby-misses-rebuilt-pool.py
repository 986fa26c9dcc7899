#!/usr/bin/env python3
# Bug O104.
"""All coordinators are destroyed, and the pool is rebuilt on another member. A standby that has named only those must follow it (P41, P44)."""
import signal

from desk import PRELUDE, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { say("up"); await("end"); }'


def scenario(desk):
    pool, seats = desk.found(5), [f"m{it}" for it in range(5)]
    need("five coordinators", lambda: sum(it["coordinator"] for it in desk.status()["machines"]) == 5)
    desk.ports["m5"] = desk.free_port()
    desk.agent("m5")
    need("the newcomer", lambda: len(desk.status()["machines"]) == 6)
    survivor = f"--pool=127.0.0.1:{desk.ports['m5']}"
    job = desk.start("run", survivor, "-n", 1, desk.build("model", SOURCE))
    job.until_printed("up")
    need("the news", lambda: "model" in desk.ask("jobs", survivor).stdout)
    standby = desk.start("attach", pool, "--standby")
    standby.until("it stands by", lambda: "standing by" in standby.said())
    desk.crash(*seats)
    job.stop(signal.SIGKILL)
    need("the rebuilding", lambda: desk.ask("rebuild", survivor, "--destroyed=" + ",".join(seats)).returncode == 0, 120)
    need("the cancellation", lambda: desk.ask("cancel", survivor, 1).returncode == 0)
    return standby.wait() is not None, f"the standby's code is {standby.code()}: {standby.said(1)}"


main(scenario)
