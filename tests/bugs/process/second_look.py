"""Runs second_look.c, and kills its rank once the files have changed."""
import time

from harness import Job, build, fresh


def outcome(cwd, program, look, change):
    for name in ("old", "new"):
        (fresh(cwd, name) / "input").write_text(f"{name}\n")
    if "find_spec" in look:
        (cwd / "old/table.py").touch()
    (cwd / "current").symlink_to("old")
    (cwd / "log").touch()
    (cwd / "hold").touch()
    time.sleep(1.1 if look == "raw" else 0)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "1h", program, look, change)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0)
    (cwd / "hold").unlink()
    if job.wait() == 1 and "changed since" in job.stderr:
        return "stopped"
    return job.stdout.replace("holding", "").strip() if job.wait() == 0 else job.last_words()


def stops_or_repeats(folder, changed, unchanged):
    """Each case is a look and a change. Where the change does not touch the look, the job must go on."""
    program, wrong = build(folder, "second_look.c"), []
    for index, case in enumerate(changed + unchanged):
        found = outcome(fresh(folder, str(index)), program, *case)
        if found != "old" and (found != "stopped" or case in unchanged):
            wrong.append(f"{case}: {found!r}")
    return not wrong, "; ".join(wrong) or "each replay found what the first run had, or stopped the job"
