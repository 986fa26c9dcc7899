"""Runs shm_tables.c. Its rank 0 must outlive a kill, unless the script does something else meanwhile."""
from pathlib import Path

from harness import Job, Pool, build, cleanups, fresh, main


def check(way, meanwhile=lambda job, pool: job.kill_rank(0), every="1h", machines=None):
    def test(folder):
        table, pool = Path("/dev/shm", folder.name), machines and Pool(folder, machines, 1)
        cleanups.append(lambda: table.unlink(missing_ok=True))
        (hold := fresh(folder, "job") / "hold").touch()
        words = ["-n", 2, *([] if pool else ["--machines", 3]), "--checkpoint-every", every]
        job = Job(hold.parent, *words, build(folder, "shm_tables.c", "-lrt"), way, table, pool=pool)
        job.until("it holds", lambda: "holding" in job.stdout)
        problem = meanwhile(job, pool)
        hold.unlink()
        return job.wait() == 0 and not problem, f"code {job.wait(0)}. {problem or job.last_words()}"

    main(test)
