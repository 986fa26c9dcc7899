#!/usr/bin/env -S python3 -B
# Bug L40.
"""A command extends three old files by seeking, twice, and a rank appends zeros to two more. Another program adds to three: through a
descriptor that it had before, between the command's writes, and with zeros. `restart` must refuse for just those, in a copy too."""
import shutil
import subprocess
import sys

from harness import HOLDFAST, Job, fresh, main, stop

COMMAND = """add() { for f in own held between; do printf $1 | dd of=$f bs=1 seek=$(stat -c %s $f) conv=notrunc status=none; done; }
add ou; touch ../begun; until test -e ../on; do sleep 0.02; done; add rs"""
PROGRAM = f"""import ctypes, os, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
def until(name):
    while not os.path.exists(name): time.sleep(0.02); mpi.MPI_Barrier(0x44000000)
until("../go"), os.system({COMMAND!r})
for name in "numbers", "padded":
    with open(name, "ab") as file: file.write(bytes([1, 0, 0]))
print("appended", flush=True), until("../end"), mpi.MPI_Finalize()
"""


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    for name in "own", "held", "between":
        (cwd / name).write_text("old ")
    options = "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 1, *options, sys.executable, "-c", PROGRAM)
    job.until_event("archived")
    with open(cwd / "held", "ab", buffering=0) as held:
        (folder / "go").touch()
        job.until("the command has written", (folder / "begun").exists)
        with open(cwd / "between", "ab") as between:
            held.write(b"X"), between.write(b"X")
    (folder / "on").touch()
    job.until("the rank has appended", lambda: "appended" in job.stdout)
    stop(job.process)
    (folder / "end").touch()
    with open(cwd / "padded", "ab") as padded:
        padded.write(bytes(2))

    def restart():
        done = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=60, check=False)
        return done.returncode, [(cwd / name).read_bytes() for name in ("own", "held", "between", "numbers", "padded")], done.stderr

    for place in "in place", "in a copy":
        code, files, said = restart()
        is_named = f"had {cwd}/between, {cwd}/held, {cwd}/padded open" in said
        if (code, files, is_named) != (1, [b"old ours", b"old ouXrs", b"old ouXrs", b"\1\0\0", b"\1\0\0\0\0"], True):
            return False, f"{place}: code {code}, {files}: {said}"
        shutil.copytree(cwd, folder / "copy"), shutil.rmtree(cwd), (folder / "copy").rename(cwd)
    (cwd / "held").write_text("old "), (cwd / "between").write_text("old "), (cwd / "padded").unlink()
    code, files, said = restart()
    return (code, files) == (0, [b"old ours"] * 3 + [b"\1\0\0"] * 2), f"without the other's bytes: code {code}, {files}: {said[-200:]}"


main(test)
