#!/usr/bin/env -S python3 -B
# Bug V6. Expected to fail.
"""A child that runs again must not act on what its own first run has removed, while its rank only waited."""
from harness import Job, build, fresh, main

LOOK = "cat input || echo new; rm -f input; while test -e hold; do sleep 0.02; done"


def test(folder):
    (hold := (cwd := fresh(folder, "job")) / "hold").touch()
    (cwd / "input").write_text("old\n")
    job = Job(cwd, "-n", 1, build(folder, "second_look.c"), LOOK, "true")
    job.until("the child has removed its input", lambda: not (cwd / "input").exists())
    job.kill_rank(0)
    hold.unlink()
    return job.wait() == 1 or job.stdout == "holding\nold\n", f"code {job.wait(0)} and {job.stdout!r}"


main(test)
