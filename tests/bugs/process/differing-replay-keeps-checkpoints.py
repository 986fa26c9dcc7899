#!/usr/bin/env -S python3 -B
# Bug T4. Expected to fail.
"""If every try of a replay differs, a job on a named pool must halt with all that it has."""
from harness import Pool, build, main
from wavering import replay


def test(folder):
    job = replay(folder, build(folder, "wavering.c"), "abbb", Pool(folder, machines=3, slots=1))
    return job.wait() == 69, f"code {job.process.poll()}: {job.last_words()}"


main(test)
