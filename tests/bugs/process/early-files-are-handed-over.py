#!/usr/bin/env python3
# Bug M132.
"""However a file was opened before joining, it must keep its locks, and be updated once although its rank is lost."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, fcntl, os, socket, sqlite3, sys, time
open("reopened", "w").close()
files = [open(name, mode, 0) for name, mode in [("reopened", "r+b"), ("made", "a+b"), ("large", "w+b")]]
if "UNSAVED" not in os.environ: files += [open("old", "r+b", 0), open("../outside", "r+b", 0)]
files[2].write(b"-" * 3000000)
fcntl.flock(files[0], fcntl.LOCK_EX)
fcntl.lockf(files[1], fcntl.LOCK_EX, 5, 10)
# SQLite draws random bytes as it starts, which do not replay before joining (M46).
store = sqlite3.connect(":memory:" if "UNSAVED" in os.environ and "database" not in sys.argv else "store")
store.execute("create table results(x)")
with open("log", "w") as log: os.dup2(log.fileno(), 1)
print("early", flush=True)
bar = "UNSAVED" in os.environ and socket.socket(socket.AF_UNIX)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
for hold in "hold", "":
    for file in files: file.write(b"%d" % (file.seek(0, 2) % 10))
    with store: store.execute("insert into results select count(*) from results")
    print(store.execute("select x from results").fetchall(), flush=True)
    while os.path.exists(hold): time.sleep(0.02)
mpi.MPI_Finalize()
"""
TRY_LOCKS = ["fcntl.flock(open('reopened'), fcntl.LOCK_SH | fcntl.LOCK_NB)", "fcntl.lockf(open('made'), fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 14)"]


def test(folder):
    for case, env in {"restored": {}, "replayed": {"UNSAVED": "1"}}.items():
        cwd = fresh(folder, case)
        for name, text in {"hold": "", "old": "0", "../outside": "0", "log": "", "model.py": PROGRAM}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py", *sys.argv[1:], env=env)
        job.until("it holds", lambda: "[(0,)]" in (cwd / "log").read_text())
        for attempt in TRY_LOCKS:
            if b"BlockingIOError" not in subprocess.run([PYTHON, "-c", "import fcntl; " + attempt], cwd=cwd, capture_output=True).stderr:
                return False, f"{case}: nothing kept another program from {attempt}"
        job.kill_rank(0)
        (cwd / "hold").unlink()
        old = "0" if env else "012"
        right = {"reopened": "01", "made": "01", "large": "-" * 3000000 + "01", "old": old, "../outside": old, "log": "early\n[(0,)]\n[(0,), (1,)]\n"}
        if job.wait() != 0 or (wrong := [name for name in right if (cwd / name).read_text() != right[name]]):
            return False, f"{case}: exit code {job.wait(0)}: {job.last_words() if job.wait(0) else wrong}"
    return True, "each was updated once"


main(test)
