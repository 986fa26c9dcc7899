#!/usr/bin/env python3
# Bug H4.
"""Of three machines, two are drained, while the link between the third and etcd's leader is dead (and relayed).
The job must go on, or say `paused`. With --control the link is sound. With --to-the-end the drains run out.
With --must-end the drains must also be over within 15 s."""

import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, say, until


def serves(machine):
    return [line for line in (machine.pool.folder / f"m{machine.number}.log").read_text().splitlines() if "serving=" in line][-1].endswith("true")


def main(folder):
    pool = Pool(folder, 3)
    job = Job(pool, 4, "ring", "--checkpoint-every 1s", pause=20000)
    if not job.goes_on():
        raise NotLanded("the job did not start")
    stays = pool.machines[2]
    for first, second in [] if "--control" in sys.argv else [(0, 2), (1, 2)]:
        ends = pool.machines[first], pool.machines[second]
        pool.sever(ends[:1], ends[1:])
        if until(lambda: not all(map(serves, ends)), 8):
            stays = next(machine for machine in ends if not serves(machine))
            break
        pool.heal()
    else:
        if "--control" not in sys.argv:
            raise NotLanded("no seat was cut off from the leader")
    if not job.goes_on(20, times=1):
        raise NotLanded("the job did not go on through the relay")
    leavers = [machine for machine in pool.machines if machine is not stays]
    say("the job goes on; draining", leavers)
    for machine in leavers:
        machine.agent.terminate()
    if "--must-end" in sys.argv:
        until(lambda: not any(machine.is_on for machine in leavers), 15)
        draining = [machine for machine in leavers if machine.is_on]
        print(f"after 15 s these still drain: {draining}")
        return int(bool(draining))
    end, running_since = time.time() + 50, None
    while time.time() < end and any(machine.is_on for machine in leavers):
        state, _ = job.state()
        running_since = (running_since or time.time()) if state == "running" and time.time() > job.progress_at + 3 else None
        if running_since and time.time() > running_since + 30:
            stall, said = time.time() - job.progress_at, len(job.since(running_since - 5, "paused"))
            if "--to-the-end" in sys.argv:
                until(lambda: not any(machine.is_on for machine in leavers), 100)
                pool.heal(), pool.grow(), pool.grow()
                say("the drains have run out, the link is mended, two machines are added; goes on:", job.goes_on(40), job.state())
                say("rebuild:", pool.command("rebuild", seconds=60).returncode, "; goes on:", job.goes_on(40), job.state())
            print(f"no rank has done a round for {stall:.0f} s, status says `running`, and the launcher has said `paused` {said} times")
            return 1
        time.sleep(1)
    print(f"no silent stall: the last round was {time.time() - job.progress_at:.0f} s ago, and status says {job.state()}")
    return 0


harness.enter(main, 360)
