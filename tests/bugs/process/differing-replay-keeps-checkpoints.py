#!/usr/bin/env -S python3 -B
# Bug T4.
"""If every try of a replay differs, a job on a named pool must halt with all that it has. `attach` tries again."""
from harness import Pool, build, main
from wavering import replay


def test(folder):
    pool = Pool(folder, machines=3, slots=1)
    job = replay(folder, build(folder, "wavering.c"), "abbbbba", pool)
    codes, first, states = [job.wait()], job.stdout, [it["state"] for it in pool.status()["jobs"]]
    while codes[-1] == 69 and len(codes) < 3:
        job.attach(pool, waits=False)
        codes.append(job.wait())
    is_right = codes == [69, 69, 0] and states == ["paused"] and job.stdout.startswith(first) and "b" not in job.stdout
    return is_right, f"codes {codes}, states {states}, output {job.stdout!r}: {job.last_words()}"


main(test)
