#!/usr/bin/env python3
# Bug A55.
"""`holdfast check ./model > check.log 2>&1`, as under nohup or sbatch, must call a safe program safe (P50).
--control has the log outside the job's directory.
"""
import subprocess

from desk import CONTROL, HOLDFAST, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (int step = 0; step < 300; step++) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    say("done");
}
'''


def scenario(desk):
    path = (desk.root if CONTROL else desk.work) / "check.log"
    with open(path, "w") as log:
        code = subprocess.run([HOLDFAST, "check", "-n", "2", desk.build("model", SOURCE)], cwd=desk.work, env=desk.env,
                              stdin=subprocess.DEVNULL, stdout=log, stderr=log, timeout=300, check=False).returncode
    if code and "the file check.log" not in path.read_text():
        raise Missed(path.read_text())
    return code == 0, f"code {code}: {[line for line in path.read_text().splitlines() if not line.startswith('holdfast')][:2]}"


main(scenario)
