"""Runs own_environment.cpp through the loss of a rank."""
from harness import Job, fresh


def through_a_loss(folder, program, mode, every="500ms", env=None, later_saves=0):
    job = Job(fresh(folder, mode), "-n", 2, "--machines", 3, "--checkpoint-every", every, program, mode, env=env)
    job.until("the first step", lambda: job.process.poll() is not None or "step" in job.stdout)
    least = len(job.events("saved", rank=0)) + later_saves
    job.until("some steps, and a checkpoint",
              lambda: job.process.poll() is not None or job.stdout.count("step") > 20 and (every == "1h" or job.events("saved", rank=0)))
    job.until("later checkpoints", lambda: len(job.events("saved", rank=0)) >= least)
    if job.process.poll() is None:
        job.kill_rank(0)
    (job.cwd / "stop").touch()
    job.wait()
    return job
