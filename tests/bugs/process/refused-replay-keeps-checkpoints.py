#!/usr/bin/env -S python3 -B
# Bug T4.
"""If a replay may not run a child again, a job on a named pool must halt with all that it has. So must each further try."""
from harness import Job, Pool, build, fresh, main


def test(folder):
    pool, cwd = Pool(folder, machines=3, slots=1), fresh(folder, "job")
    child = "cat input; rm input; : > holding; while test -e hold; do sleep 0.02; done"
    (cwd / "hold").touch(), (cwd / "input").write_text("old\n")
    job = Job(cwd, "-n", 1, build(folder, "second_look.c"), child, "true", pool=pool)
    job.until("the child has removed its input", (cwd / "holding").exists)
    job.kill_rank(0)
    codes, said = [job.wait()], job.last_words()
    if codes == [69]:
        job.attach(pool, waits=False)
        codes.append(job.wait())
    found = codes, [it["state"] for it in pool.status()["jobs"]], {it["epoch"] for it in job.events("restored")}
    return found[:2] == ([69, 69], ["paused"]) and "changed since" in said and "changed since" in job.last_words(), f"{found}: {said}"


main(test)
