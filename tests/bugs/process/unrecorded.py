"""Has a rank replay from its start, and says whether the job outlived that."""
from harness import Job, build, fresh, main


def replays(folder, *command):
    (hold := fresh(folder, "job") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "1h", *command)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0)
    hold.unlink()
    return job.wait() == 0, f"code {job.wait(0)} after one kill. {job.last_words()}"


def check(way):
    main(lambda folder: replays(folder, build(folder, "unrecorded.c", "-pthread"), way))
