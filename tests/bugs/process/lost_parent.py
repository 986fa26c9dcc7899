"""What the scripts about children have in common: the rank of starts_children.py is killed while it or its child holds."""
from harness import *


def outcome(job):
    code, files = job.wait(40), [job.cwd / name for name in ("ran", "log")]
    return code, job.stdout, *(file.read_text() if file.exists() else None for file in files)


def undisturbed(folder, case):
    return outcome(Job(fresh(folder, f"{case}-calm"), "-n", 1, sys.executable, HERE / "starts_children.py", case))


def disturbed(folder, case, env=None):
    """The outcome, and stderr. The rank cannot be saved, so its replay goes through all of its children."""
    env = {"BAR_CHECKPOINTS": "1", **(env or {})}
    (hold := fresh(folder, case) / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, HERE / "starts_children.py", case, env=env)
    job.until("it holds", (job.cwd / "holding").exists)
    job.mark_replay()
    job.kill_rank(0)
    hold.unlink()
    return outcome(job), job.stderr
