#!/usr/bin/env -S python3 -B
# Bug L112.
"""No signal makes a look fail in a child or grandchild that was given an environment of its own, and each finds just that one."""
from harness import Job, fresh, main

PROGRAM = r'''
import ctypes, subprocess
mpi = ctypes.CDLL("libmpich.so.12")
mpi.MPI_Init(None, None)

SHELL = """n=0; i=0
while [ $((i += 1)) -le 150 ]; do
    : & : & : &
    j=0; while [ $((j += 1)) -le 20 ]; do [ -e /etc/passwd ] || n=$((n + 1)); done
done; wait; echo $n"""
TIMER = """import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)
print(sum(not (os.path.exists("/usr") and os.access("/usr", os.R_OK) and os.listdir("/usr")) for _ in range(500)))
signal.setitimer(signal.ITIMER_REAL, 0)"""
for command in ["sh", "-c", SHELL], ["/usr/bin/python3", "-c", TIMER], ["env"]:
    for before, env in ([], {"A": "1"}), (["env", "-i", "A=1"], None), (["env", "-i", "A=1"], {}):
        print(subprocess.run(before + command, env=env, stdout=subprocess.PIPE, text=True).stdout, end="")
mpi.MPI_Finalize()
'''


def test(folder):
    (fresh(folder, "run") / "program.py").write_text(PROGRAM)
    job = Job(folder / "run", "-n", 1, "/usr/bin/python3", "program.py")
    found = job.wait(120), job.stdout.split()
    return found == (0, ["0"] * 6 + ["A=1"] * 3), f"it gave {found}"


main(test)
