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


def kill_an_arrival(pool):
    """Replaces every machine. False if all have left without that."""
    old, known = [it for it in pool.agents.values() if it.poll() is None], set(pool.agents)
    for _ in old:
        pool.add()
    names = set(pool.agents) - known
    wait_for("the newcomers", lambda: names <= {it["name"] for it in pool.status().get("machines", [])})
    for agent in old:
        agent.terminate()
    while any(agent.poll() is None for agent in old):
        if pid := restorer([pool.agents[name] for name in names]):
            os.kill(pid, signal.SIGKILL)
            return True
        time.sleep(0.0005)
    return False


def test(folder):
    program, pool = build(folder, "writes_late.c"), Pool(folder, machines=RANKS, slots=1)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", RANKS, "--checkpoint-every", "500ms", program, pool=pool)
    job.until("checkpoints", lambda: all(job.events("saved", rank=rank) for rank in range(RANKS)))
    # An arrival takes milliseconds, and may be missed.
    if not any(kill_an_arrival(pool) for _ in range(20)):
        raise CannotRun("no rank was seen to arrive")
    rank = job.until("it is restored", lambda: job.events("restored"))[0]["rank"]
    hold.unlink()
    if job.wait() != 0:
        raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
    told = {it["epoch"]: it["event"] for it in job.events("started", "moved", "restored", rank=rank)}
    return len(told) == max(told) + 1, f"the events of rank {rank}, by epoch, are {told}"


main(test)
