#!/usr/bin/env -S python3 -B
# Bug M32.
"""A job that would write another's temporary file stops, also by a command or a script, and while the other has no launcher.

With `--tmp rank` it has its own, and jobs that both have `--tmp shared` share the file."""
import os
import subprocess

from harness import HOLDFAST, Job, Pool, build, fresh, main
from temporary_files import compare, outcome


def test(folder):
    os.environ["HOLDFAST_STATE_DIR"] = str(folder / "state")
    program, name, found = build(folder, "per_node_file.c"), fresh(folder, "tmp") / "draft", {}
    pool = Pool(folder, machines=3, slots=1)
    ways = {"rank": [program, "appended", name], "command": [program, "sh printf x >> $FILE", name],
            "child": [program, "child printf x >> $FILE", name],
            "script": ["sh", "-c", f"rm -f {name}; exec {program} appended own"]}

    def holding(label, *words, **options):
        (fresh(folder, label) / "hold").touch()
        job = Job(folder / label, "-n", 1, *words, **options)
        job.until("it holds", lambda: "holding" in job.stdout)
        return job

    def second(label, *words):
        found[label] = outcome(Job(fresh(folder, label), "-n", 1, *words))

    first = holding("first", *ways["command"], pool=pool)
    for way, words in ways.items():
        second(way, *words)
    second("apart", "--tmp", "rank", *ways["command"])
    second("one-sided", "--tmp", "shared", *ways["rank"])
    first.process.kill(), first.wait()
    second("unattended", *ways["rank"])
    (first.cwd / "hold").unlink()
    attach = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses(), "1"], cwd=first.cwd, env=pool.env,
                            stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)
    found["first"] = attach.returncode, attach.stdout.split()[-1:]
    sharing = holding("sharing", "--tmp", "shared", *ways["rank"])
    second("both", "--tmp", "shared", *ways["rank"])
    (sharing.cwd / "hold").unlink()
    found["sharing"] = outcome(sharing)
    stopped = dict.fromkeys([*ways, "one-sided", "unattended"], "stopped")
    return compare(found, {**stopped, "apart": "1", "first": (0, ["1"]), "both": "3", "sharing": "3"})


main(test)
