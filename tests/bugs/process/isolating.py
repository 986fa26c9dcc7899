"""Kills a rank halfway through the steps of its plug-in."""
from subprocess import run

from harness import HERE, HOLDFAST, Job, fresh


def outlives_kill(folder, cases, flags=(), is_saved=False, may_stop=False):
    plug_in, program, wrong = folder / "plug-in.so", folder / "model", []
    common = [HERE / "isolated_plug_in.c", *flags, "-ldl", "-pthread"]
    run(["cc", "-o", plug_in, "-shared", "-fPIC", "-DPLUG_IN", *common], check=True)
    run([HOLDFAST.parent / "mpicc", "-o", program, *common], check=True)
    for way, what in cases:
        (hold := fresh(folder, what) / "hold").touch()
        job = Job(hold.parent, "--checkpoint-every", "1s" if is_saved else "1h", "-n", 1, program, plug_in, way, what)
        job.until("it holds", lambda job=job: "holding" in job.stderr)
        if is_saved:
            before = len(job.events("saved"))
            job.until("it is saved", lambda job=job, before=before: len(job.events("saved")) > before)
        job.kill_rank(0)
        hold.unlink()
        found = job.wait(), *((job.cwd / name).read_text().count("step") for name in ("steps", "log"))
        is_stopped = may_stop and found == (1, 5, 5) and "libc of dlmopen" in job.stderr
        if found != (0, 10, 10) and not is_stopped:
            wrong.append(f"{way}, {what}: the code and the appended and printed lines are {found}")
    return wrong


def verdict(wrong):
    return not wrong, "; ".join(wrong) or "each line is there once"
