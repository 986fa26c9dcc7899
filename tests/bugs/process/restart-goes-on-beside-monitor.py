#!/usr/bin/env -S python3 -B
# Bug E42.
"""`restart` needs no `--force` for work that has a rank's log and was cut short, but does for such work that has ended since the set."""
import subprocess

from harness import HOLDFAST, Job, Pool, fresh, main
from short_models import model, script

BODY = r"""dprintf(1, "first\n"), system("(until [ -e on ]; do sleep .02; done; echo late) &"), put("ready", "");
    while (access("go", F_OK)) usleep(20000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &argc, MPI_STATUS_IGNORE);
    int bar = socket(AF_UNIX, SOCK_STREAM, 0);
    system("echo tool"), dprintf(1, "second\n"), put("written", ""), await("end"), close(bar);
"""


def run(folder, pool, program, name):
    cwd, sets = fresh(folder, name), folder / f"{name}-sets"
    options = "--archive", sets, "--archive-every", "1s", "--checkpoint-every", "1s", "-n", 1
    job = Job(cwd, *options, script(cwd, f"exec {program} > log"), pool=pool)
    job.until("the first command", (cwd / "ready").exists)
    count = len(job.events("archived"))
    job.until("a set after it", lambda: len(job.events("archived")) > count + 1, 120)
    (cwd / "go").touch()
    job.until("the second command", (cwd / "written").exists)
    if name == "ended":
        (cwd / "on").touch()
        job.until("the work has ended", lambda: not list(cwd.rglob("*.left")))
    pool.ask("cancel", job.until_event("accepted")["job"])
    job.wait()
    (cwd / "end").touch()
    again = subprocess.run([HOLDFAST, "restart", "--pool", pool.addresses(), sets], cwd=cwd, env=pool.env,
                           stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, check=False)
    return again.returncode, again.stderr, (cwd / "log").read_text()


def test(folder):
    pool, program = Pool(folder, 1, 1), model(folder, BODY, "#include <sys/socket.h>")
    code, said, log = run(folder, pool, program, "cut")
    if (code, log) != (1, "first\ntool\nsecond\n") or "may have been cut short" not in said:
        return False, f"beside work that was cut short: code {code}, {log!r}, {said[-300:]}"
    code, said, log = run(folder, pool, program, "ended")
    return code == 1 and "--force" in said and "late" in log, f"after work that has ended: code {code}, {log!r}, {said[-300:]}"


main(test)
