#!/usr/bin/env -S python3 -B
# Bug V20.
"""A mapped input that nobody changes must not keep a child from running again."""
from harness import Job, build, fresh, main


def test(folder):
    (hold := (cwd := fresh(folder, "job")) / "hold").touch()
    (cwd / "mesh").write_text("x")
    job = Job(cwd, "-n", 1, build(folder, "maps_input_beside_child.c"))
    job.until("the child has written", (cwd / "out").exists)
    job.kill_rank(0)
    hold.unlink()
    return job.wait() == 0 and (cwd / "out").read_text() == "42\n", f"code {job.wait(0)}: {job.last_words()}"


main(test)
