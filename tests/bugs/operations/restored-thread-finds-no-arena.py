#!/usr/bin/env python3
# Bug R420.
"""A thread that enters the library as soon as its rank is restored must not crash the rank."""
import json
import os
import signal

from lab import check, main, until


def scenario(lab):
    (path := lab.folder / "events").touch()
    events = lambda kind: [it for it in map(json.loads, path.read_text().split("\n")[:-1]) if (it["event"], it.get("rank")) == (kind, 1)]
    job = lab.start("run", "-n", 2, "--checkpoint-every", "500ms", "--events", path, lab.build("naps-beside-listener"))
    until("a checkpoint beside the second thread", lambda: events("saved")[1:])
    os.kill(events("started")[0]["pid"], signal.SIGKILL)
    until("the restore", lambda: events("restored") or job.process.poll() is not None)
    (lab.work / "gate").touch()
    check(job.ends().printed() == "complete\n" and len(events("restored")) == 1, job.said())


main(scenario)
