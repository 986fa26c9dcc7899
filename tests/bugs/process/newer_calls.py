"""Runs newer_calls.c through the loss of its rank."""
from harness import Job, Pool, build, fresh, main


def check(ways, flags=()):
    def test(folder):
        program, pool = build(folder, "newer_calls.c", *flags), Pool(folder, 3, 2)
        for way in ways:
            job = Job(fresh(folder, way), "-n", 1, "--checkpoint-every", "1h", program, way, pool=pool)
            job.until("the call", lambda job=job: job.stdout)
            job.kill_rank(0)
            (job.cwd / "end").touch()
            got = job.wait(120), job.stdout, [it.read_text() for it in job.cwd.glob("log")]
            if got != (0, "done\n", ["line\n"]):
                return False, f"{way}: {got} {job.last_words()}"
        return True, "the line is there once"

    main(test)
