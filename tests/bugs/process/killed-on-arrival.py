#!/usr/bin/env python3
# Bug H12.
"""Every machine drains, and a rank is killed just as it arrives at a newcomer. Each of its epochs must have its event."""
import sys
sys.dont_write_bytecode = True
from harness import *

RANKS = 3


def restorer(agents):
    """The process of a rank that is arriving at one of these, if any."""
    try:
        lists = [it for agent in agents for it in Path(f"/proc/{agent.pid}/task").glob("*/children")]
        children = [int(pid) for it in lists for pid in it.read_text().split()]
        return next((pid for pid in children if b"holdfast-restore" in Path(f"/proc/{pid}/cmdline").read_bytes()), None)
    except OSError:
        return None


def test(folder):
    program, pool = build(folder, "writes_late.c"), Pool(folder, machines=RANKS, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", RANKS, "--checkpoint-every", "500ms", program, pool=pool)
    job.until("checkpoints", lambda: all(job.events("saved", rank=rank) for rank in range(RANKS)))
    old = list(pool.agents.values())
    for _ in old:
        pool.add()
    wait_for("the newcomers", lambda: len(pool.status().get("machines", [])) == 2 * RANKS)
    new = [it for it in pool.agents.values() if it not in old]
    for agent in old:
        agent.terminate()
    deadline = time.time() + 8
    while not (pid := restorer(new)):
        if time.time() > deadline:
            raise CannotRun("no rank was seen to arrive")
        time.sleep(0.0005)
    os.kill(pid, signal.SIGKILL)
    rank = job.until("it is restored", lambda: job.events("restored"), 8)[0]["rank"]
    hold.unlink()
    if job.wait(8) != 0:
        raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
    told = {it["epoch"]: it["event"] for it in job.events("started", "moved", "restored", rank=rank)}
    return len(told) == max(told) + 1, f"the events of rank {rank}, by epoch, are {told}"


main(test)
