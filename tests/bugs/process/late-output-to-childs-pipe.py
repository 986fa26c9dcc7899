#!/usr/bin/env -S python3 -B
# Bug E42.
"""What a command has left running cannot print to a pipe on its rank's machine, so the job must not end with 0."""
from harness import Job, fresh, main
from short_models import model

BODY = """int ends[2];
    pipe(ends), dup2(ends[1], 1);
    system("(until [ -e go ]; do sleep .02; done; echo late) &"), put("go", "");
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, model(folder, BODY))
    holds = (job.wait(), job.stdout) == (1, "") and "late\n" in job.stderr and "redirect it in the command" in job.stderr
    return holds, f"code {job.process.poll()}, {job.stdout!r} and {job.last_words()}"


main(test)
