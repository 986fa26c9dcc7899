#!/usr/bin/env python3
# Bug W2.
"""A replay sends something else to a rank that is lost too, and a child writes one of the two values to a file.
If the first went only to that child, the job must still stop. If a survivor's child has written the second, the job must name the file."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def run(folder, pool, program, way):
    job = Job(fresh(folder, way), "-n", 4, "--checkpoint-every", "600s", program, way, pool=pool)
    job.until("rank 2 has used the value", lambda: job.stdout)
    (slow := folder / "slow").touch()
    pool.crash(job.where(2)["machine"])
    job.kill_rank(1)
    (job.cwd / "stop").touch()
    job.until("both replay", lambda: all(job.events("restored", rank=it) for it in (1, 2)))
    written = job.cwd / ("late" if way == "late" else "first")
    job.until("the child has written", lambda: written.exists() and written.read_text())
    slow.unlink()
    code = job.wait()
    is_named = way != "late" or any("rank 0" in it and str(written) in it for it in job.stderr.splitlines())
    if code != 1 or "is not deterministic" not in job.stderr or not is_named:
        return f"{way}: exit code {code}, with {written.read_text().split()} in the file and {job.stdout.split()} printed: {job.stderr[-500:]}"
    return None


def test(folder):
    program, pool, problems = build(folder, "unrepeatable_to_child.c"), Pool(folder, machines=4, slots=1), []
    for way in ("late", "pipe", "command"):
        problems.append(run(folder, pool, program, way))
        pool.add()
    return not any(problems), "\n".join(filter(None, problems))


main(test)
