#!/usr/bin/env -S python3 -B
# Bug E44.
"""`restart` must not cut another program's line from a log that a command has merely inherited, nor what earlier work has printed."""
import subprocess

from harness import HOLDFAST, Job, Pool, fresh, main
from short_models import model, script

BODY = r"""dprintf(1, "first\n"), system(argv[1]), put("ready", "");
    while (access("go", F_OK)) usleep(20000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &argc, MPI_STATUS_IGNORE);
    int bar = socket(AF_UNIX, SOCK_STREAM, 0);
    dprintf(1, "second\n"), system("true"), put("written", ""), await("../end"), close(bar);
"""
LATE = "(until [ -e written ]; do sleep .02; done; echo other) &"


def run(folder, pool, program, command):
    cwd, options = fresh(folder, "run"), ("--archive", folder / "sets", "--archive-every", "1s", "--checkpoint-every", "1s")
    job = Job(cwd, *options, "-n", 1, script(cwd, f"exec {program} '{command}' >> log"), pool=pool)
    job.until("the first command", (cwd / "ready").exists)
    count = len(job.events("archived"))
    job.until("a set after it", lambda: len(job.events("archived")) > count + 1, 120)
    (cwd / "go").touch()
    job.until("the second command", (cwd / "written").exists)
    if command != LATE:
        with (cwd / "log").open("a") as log:
            log.write("other\n")
    job.until("the other line", lambda: "other" in (cwd / "log").read_text() and not list(cwd.rglob("*.left")))
    pool.ask("cancel", job.until_event("accepted")["job"])
    job.wait()
    (folder / "end").touch()
    again = subprocess.run([HOLDFAST, "restart", "--pool", pool.addresses(), folder / "sets"], cwd=cwd, env=pool.env,
                           stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, check=False)
    log = (cwd / "log").read_text()
    return [] if "other" in log and log.count("second") == 1 else [f"code {again.returncode} and {log!r}: {again.stderr[-300:]}"]


def test(folder):
    pool, program = Pool(folder, 1, 1), model(folder, BODY, "#include <sys/socket.h>")
    wrong = run(fresh(folder, "stranger"), pool, program, "true") + run(fresh(folder, "late"), pool, program, LATE)
    return not wrong, "; ".join(wrong) or "the line was kept"


main(test)
