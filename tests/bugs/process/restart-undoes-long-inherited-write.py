#!/usr/bin/env -S python3 -B
# Bug E201.
"""`restart` takes back all that a running command has written into the middle of large files that it has inherited."""
import subprocess

from harness import HOLDFAST, Job, fresh, main, stop
from short_models import model

SIZE = 18 << 20
# The second run changes nothing, so the files stay as the restart has left them.
BODY = r"""dup2(open("direct", O_RDWR), 7), dup2(open("duplicated", O_RDWR), 8);
    while (access("go", F_OK)) usleep(20000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &argc, MPI_STATUS_IGNORE);
    system("test -e again && exit; perl -e 'open F, q(>&=7); syswrite F, q(x) x (17 << 20)'; head -c 17M /dev/zero >&8;"
           "touch written; sleep 60");
"""


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "sets"
    files = [cwd / "direct", cwd / "duplicated"]
    for path in files:
        path.write_bytes(b"." * SIZE)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", model(folder, BODY))
    job.until_event("archived")
    (cwd / "go").touch()
    job.until("the command has written", (cwd / "written").exists)
    stop(job.process)
    (cwd / "again").touch()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=90, check=False)
    changed = [len(path.read_bytes().replace(b".", b"")) for path in files]
    return (again.returncode, changed) == (0, [0, 0]), f"code {again.returncode}, {changed} bytes are changed: {again.stderr[-300:]!r}"


main(test)
