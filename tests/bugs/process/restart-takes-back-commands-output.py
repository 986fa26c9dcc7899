#!/usr/bin/env -S python3 -B
# Bug V102.
"""`restart` needs no `--force` for what commands have written through their rank's descriptors, and takes all of it back."""
import subprocess

from harness import HOLDFAST, Job, Pool, fresh, main
from short_models import model, script

BODY = r"""int table = open("table", O_RDWR), list = open("list", O_WRONLY | O_APPEND);
    lseek(table, 0, SEEK_END);
    char command[300];
    sprintf(command, "echo tool; echo tool >&%d; perl -e 'open F, q(+<&=%d); sysseek F, 0, 0; sysread F, $x, 1; "
            "sysseek F, 0, 0; syswrite F, $x + 1; sysseek F, 0, 2'", list, table);
    dprintf(1, "first\n"), system(command), put("ready", "");
    while (access("go", F_OK)) usleep(20000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &argc, MPI_STATUS_IGNORE);
    int bar = socket(AF_UNIX, SOCK_STREAM, 0);
    dprintf(1, "second\n"), system(command), dprintf(1, "third\n"), put("written", ""), await("../end"), close(bar);
"""


def run(folder, pool, program, rest):
    cwd = fresh(folder, "run")
    (cwd / "table").write_text("0" + rest)
    (cwd / "list").write_text("old\n")
    options = "--archive", folder / "sets", "--archive-every", "1s", "--checkpoint-every", "1s", "-n", 1
    job = Job(cwd, *options, script(cwd, f"exec {program} > log"), pool=pool)
    job.until("the first command", (cwd / "ready").exists)
    count = len(job.events("archived"))
    job.until("a set after it", lambda: len(job.events("archived")) > count + 1, 120)
    (cwd / "go").touch()
    job.until("the second command", (cwd / "written").exists)
    pool.ask("cancel", job.until_event("accepted")["job"])
    job.wait()
    (folder / "end").touch()
    again = subprocess.run([HOLDFAST, "restart", "--pool", pool.addresses(), folder / "sets"], cwd=cwd, env=pool.env,
                           stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, check=False)
    table = (cwd / "table").read_text()
    found = again.returncode, (cwd / "log").read_text(), (cwd / "list").read_text(), table[0], table[1:] == rest
    is_right = found == (0, "first\ntool\nsecond\ntool\nthird\n", "old\ntool\ntool\n", "2", True)
    return [] if is_right else [f"it gave {found}: {again.stderr[-400:]}"]


def test(folder):
    pool, program = Pool(folder, 1, 1), model(folder, BODY, "#include <sys/socket.h>")
    # Only a part of a large file is saved before a command starts.
    wrong = run(fresh(folder, "small"), pool, program, " and more") + run(fresh(folder, "large"), pool, program, "." * (40 << 20))
    return not wrong, "; ".join(wrong) or "all was taken back"


main(test)
