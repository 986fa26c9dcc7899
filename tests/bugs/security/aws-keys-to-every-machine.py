#!/usr/bin/env python3
# Bug X6.
"""A job whose archive is a plain folder needs no key to an object store. The pool must not get the one in ~/.aws."""
import sys; sys.dont_write_bytecode = True
from lab import *


def has_in_memory(pid, wanted):
    with open(f"/proc/{pid}/mem", "rb", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            if line.split()[1] == "rw-p" and end - start < 1 << 30:
                try:
                    memory.seek(start)
                    if wanted in memory.read(end - start):
                        return True
                except OSError:
                    pass


def test(lab):
    pool = lab.pool(token=lab.token())
    # The launcher has a home folder of its own, which no agent knows of.
    home = lab.folder("launcher")
    lab.folder("launcher/.aws", 0o700)
    lab.file("launcher/.aws/credentials", f"[default]\naws_access_key_id = MADEUP\naws_secret_access_key = {lab.canary}\n", 0o600)
    events = lab.home / "events"

    def holders(kind, *options):
        events.unlink(missing_ok=True), (lab.job / "stop").unlink(missing_ok=True)
        job = lab.start("run", *pool, "-n", 3, "--checkpoint-every", "1s", "--events", events, *options, lab.probe,
                        "await", "stop", env={"HOME": str(home)})
        need(until(lambda: lab.events(events, kind), 30), f"nothing was {kind}: " + job.text()[-300:])
        count = sum(bool(has_in_memory(agent.pid, lab.canary.encode())) for agent in lab.agents)
        (lab.job / "stop").touch()
        lab.finish(job)
        return count

    need(holders("saved") == 0, "the control went wrong")
    count = holders("archived", "--archive", lab.home / "archive")
    return [f"with a folder as the archive, {count} of 3 agents got the secret key from the launcher's ~/.aws/credentials"] * bool(count)


main(test, "no agent got the launcher's AWS key")
