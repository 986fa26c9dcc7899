#!/usr/bin/env -S python3 -B
# Bug L40.
"""After a reboot `restart` must refuse if another program has appended to a rank's log, even into the room of bytes that the power cut
took. It must go on if the logs have only the rank's bytes: all of them, some, or zeros for the rest."""
import subprocess
import sys
import uuid

from harness import HOLDFAST, Job, fresh, main

PROGRAM = """import ctypes, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
def until(name):
    while not os.path.exists(name): time.sleep(0.02); mpi.MPI_Barrier(0x44000000)
until("../go")
for piece in b"a" * 3000, b"b" * 3000, b"c" * 3000:
    for name in "longer refilled shorter zeroed edited".split():
        with open(name, "ab") as file: file.write(piece)
    with open("edited", "r+b") as file: file.write(piece[:8]), file.truncate(file.seek(-5, 2))
print("done", flush=True)
until("../end")
mpi.MPI_Finalize()
"""
ALL = b"a" * 3000 + b"b" * 3000 + b"c" * 3000
OWN = {"shorter": ALL[:4096], "zeroed": ALL[:6000] + bytes(3000)}
SHARED = {"longer": ALL + b"x", "refilled": ALL[:6000] + b"x" * 3000}


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    options = "--machines", 3, "--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 1, *options, sys.executable, "-c", PROGRAM)
    job.until_event("archived")
    (folder / "go").touch()
    job.until("all is appended", lambda: job.stdout and (cwd / "zeroed").stat().st_size == len(ALL))
    job.process.kill(), job.process.wait()
    (folder / "end").touch(), (folder / "boot").write_text(f"{uuid.uuid4()}\n")
    for name, left in (OWN | SHARED).items():
        (cwd / name).write_bytes(left)

    def restart():
        rebooted = "unshare", "-rm", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', folder / "boot"
        return subprocess.run([*rebooted, HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=60, check=False)

    refused = restart()
    named = {path.name: path.read_bytes() for path in cwd.glob("[a-z]*") if str(path) in refused.stderr}
    if (refused.returncode, named) != (1, SHARED):
        return False, f"code {refused.returncode}, {list(named)}: {refused.stderr}"
    for name in SHARED:
        (cwd / name).write_bytes(ALL)
    done = restart()
    return done.returncode == 0 and all((cwd / name).read_bytes() == ALL for name in OWN | SHARED), f"code {done.returncode}: {done.stderr}"


main(test)
