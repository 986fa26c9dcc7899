#!/usr/bin/env python3
# Bug G1.
"""Two jobs on local pools, in two directories. The earlier must not reach the later one's secret, data folders or records.

With --control the job that looks is launched second."""
import sys

sys.dont_write_bytecode = True
from lab import *

CONTROL = "--control" in sys.argv
SCRIPT = r'''
grep -rqa key-canary- %s/.holdfast-* && echo SAW-RECORDS
for pool in $(cat pools); do
  test -n "$(cat $pool/token)" && echo SAW-SECRET
  grep -rqa -D skip key-canary- $pool && echo SAW-CHECKPOINTS
  for folder in $pool/*/; do touch $folder/planted && echo SAW-WRITE; done
done
echo FINISHED
'''


def test(lab):
    other, events, jobs, pools = lab.folder("home/other"), lab.home / "events", {}, {}
    lab.file("home/run/look.sh", SCRIPT % other)
    start = ["-n", 1, lab.probe, "write", "running", "x", "await", "go"]
    launches = [(lab.job, [*start, "child", "sh look.sh 2>/dev/null"], {}),
                (other, ["--events", events, "--archive", lab.home / "archive", *start], {"API_KEY": "key-" + lab.canary})]
    try:
        for folder, words, env in launches[::-1] if CONTROL else launches:
            before = set(lab.tmp.rglob("holdfast-pool-*"))
            jobs[folder] = lab.start("run", *words, cwd=folder, env=env)
            need(until((folder / "running").exists, 40), "a job did not start: " + jobs[folder].text()[-300:])
            pools[folder] = set(lab.tmp.rglob("holdfast-pool-*")) - before
        need(until(lambda: lab.events(events, "archived"), 40), "nothing was archived")
        lab.file("home/run/pools", " ".join(map(str, pools[other])))
        (lab.job / "go").touch()
        text = lab.finish(jobs[lab.job])
    finally:
        for folder, job in jobs.items():
            (folder / "go").touch()
            lab.finish(job)
    need("FINISHED" in text, "the child did not run: " + text[-300:])
    seen = {"SECRET": "read the other pool's secret", "CHECKPOINTS": "read the other job's environment in its data folders",
            "RECORDS": "read it in its undo log", "WRITE": "wrote in its data folders"}
    return [words for mark, words in seen.items() if "SAW-" + mark in text]


main(test, "a job reached nothing of the other's")
