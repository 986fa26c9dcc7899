"""Runs rare_state.c through a restore."""
from harness import Job, Pool, build, fresh, main


def check(state):
    def test(folder):
        job = Job(fresh(folder, "job"), "-n", 1, "--checkpoint-every", "1s", build(folder, "rare_state.c"), state, pool=Pool(folder, 3, 2))
        job.until("two checkpoints", lambda: len(job.events("saved")) > 1)
        job.kill_rank(0)
        (job.cwd / "end").touch()
        code, got = job.wait(120), job.stdout.strip()
        return (code, got) == (0, "1"), f"code {code} and {got!r} after a restore"

    main(test)
