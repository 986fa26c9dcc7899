#!/usr/bin/env -S python3 -B
# Bug E179.
"""A command must have the launch's limits after `attach` too. A launcher whose hard limit is too low must not run it."""
import resource
from functools import partial

from harness import Job, Pool, fresh, main
from short_models import model, script

LIMITS = "cat /proc/self/limits"


def run(folder, pool, name, change, setting=""):
    cwd = fresh(folder, name)
    program = model(folder, f'system("{LIMITS} > first"), put("ready", ""), await("go"), system("{LIMITS} > second");')
    job = Job(cwd, "-n", 1, script(cwd, f"{setting}; exec {program}") if setting else program, pool=pool)
    job.until("the first command", (cwd / "ready").exists)
    change()
    job.attach(pool)
    (cwd / "go").touch()
    code, second = job.wait(), cwd / "second"
    return code, second.read_text() == (cwd / "first").read_text() if second.exists() else None, job


def lower_soft():
    for which, soft in (resource.RLIMIT_FSIZE, 1 << 31), (resource.RLIMIT_CPU, 5000), (resource.RLIMIT_NOFILE, 700):
        resource.setrlimit(which, (soft, resource.getrlimit(which)[1]))


def test(folder):
    pool = Pool(folder, 1, 1)
    *soft, _ = run(folder, pool, "soft", lower_soft)
    verdicts = [(soft == [0, True], f"soft: {soft}")]
    # The first needs only what the launch had. The second needs more, since its script has raised the soft limit.
    for option, which, setting in ("f", resource.RLIMIT_FSIZE, ""), ("t", resource.RLIMIT_CPU, "ulimit -S -t 9000"):
        lower = partial(resource.setrlimit, which, (6000, 6000) if setting else (1 << 30, 1 << 30))
        *hard, job = run(folder, pool, f"hard-{option}", lower, setting)
        # A refused job would keep the pool's only slot.
        pool.ask("cancel", job.until_event("accepted")["job"])
        # Only a process with CAP_SYS_RESOURCE can raise a hard limit.
        is_refused = hard == [75, None] and f"ulimit -H -{option}" in job.stderr
        verdicts.append((hard == [0, True] or is_refused, f"hard -{option}: {hard}, {job.stderr[-400:]}"))
    return all(holds for holds, _ in verdicts), "; ".join(line for _, line in verdicts)


main(test)
