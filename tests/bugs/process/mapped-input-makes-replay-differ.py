#!/usr/bin/env -S python3 -B
# Bug V21.
"""A replay must not differ because a rank with a mapped input reads its child's lines in fewer pieces."""
from harness import Job, build, fresh, main

COMMAND = "if test -e __pycache__/replay; then seq 3; else for line in 1 2 3; do echo $line; sleep 0.1; done; fi"


def test(folder):
    (hold := (cwd := fresh(folder, "job")) / "hold").touch()
    (cwd / "mesh").write_text("x")
    job = Job(cwd, "-n", 1, build(folder, "maps_input_beside_child.c"), COMMAND)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.mark_replay(), job.kill_rank(0)
    hold.unlink()
    return job.wait() == 0, f"code {job.wait(0)}: {job.last_words()}"


main(test)
