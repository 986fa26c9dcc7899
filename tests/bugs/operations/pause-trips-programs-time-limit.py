#!/usr/bin/env python3
# Bug Q22. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""A solver gives up on a halo that is 10 s late. A loss takes the pool below --min-machines, and the replacement comes after 15 s."""
import time

from lab import check, main, until


def scenario(lab):
    lab.found(4)
    events = lab.folder / "events"
    job = lab.start("run", "-n", 3, "--min-machines", 4, "--checkpoint-every", "1s", "--events", events, lab.build("patient_halo"), 10)
    until("a checkpoint", lambda: job.printed() and '"saved"' in events.read_text())
    host = next(machine["name"] for machine in lab.status()["machines"] if machine["ranks"])
    lab.agents[int(host[1:])].kill()
    job.says("paused")
    time.sleep(15)
    lab.agent(4)
    job.ends()
    check(len(job.printed().splitlines()) == 10, job.printed())


main(scenario)
