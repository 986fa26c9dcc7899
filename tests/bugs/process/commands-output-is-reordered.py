#!/usr/bin/env -S python3 -B
# Bug E200.
"""What a command writes to one pipe of its script's through two descriptors keeps its order."""
from harness import Job, fresh, main
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'system("echo a; echo b >&3; echo c");')
    job = Job(cwd, "-n", 1, script(cwd, f"{program} 3>&1 | cat"))
    return (job.wait(), job.stdout) == (0, "a\nb\nc\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
