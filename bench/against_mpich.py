#!/usr/bin/env python3
"""Times whole programs and single calls on local pools against stock MPICH in shared memory, with a core for each rank.

It measures the dist/ and builds the programs of the current directory, so it can be run from another commit's checkout.
A program's time lasts from the launch to the end, and its result must be MPICH's. Disks lie in TMPDIR.
"""
import argparse
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

SOURCES = ("bench/empty.c", "bench/matrix.c", "bench/solver.f90", "examples/cartesian/cartesian.c", "examples/deep/deep.c",
           "examples/transposes/transposes.c")
PROGRAMS = ("empty", "cartesian --steps 15", "deep --steps 60", "transposes --steps 30", "solver 150 128 kept",
            "solver 150 128 reopened")
# The first has the ranks connected.
CALLS = ("solver_timed:8", "allreduce:8", "halo:8", "fifty:8", "fifty_logged:8", "halo:64", "allreduce:65536")
SECONDS_A_CALL = 0.2
TIME_MAX = 120


def build(folder: Path) -> None:
    for source in map(Path, SOURCES):
        compiler = "mpif90.mpich" if source.suffix == ".f90" else "mpicc.mpich"
        subprocess.run([compiler, "-O2", source.resolve(), "-o", source.stem, "-lm"], cwd=folder, check=True)


def run(launcher: list[str], command: str, programs: Path) -> tuple[float, str]:
    """The seconds that a job takes in an empty directory, and what it prints."""
    with tempfile.TemporaryDirectory() as folder:
        name, *arguments = command.split()
        shutil.copy(programs / name, folder)
        began = time.monotonic()
        job = subprocess.run([*launcher, f"./{name}", *arguments], cwd=folder, capture_output=True, text=True,
                             stdin=subprocess.DEVNULL, timeout=TIME_MAX, check=False)
        seconds = time.monotonic() - began
    if job.returncode:
        sys.exit(f"{' '.join(launcher)} {command} has failed:\n{job.stderr}")
    return seconds, job.stdout


def result(printed: str) -> list[str]:
    """Without the times, and the last digits of a sum, which each MPI brackets in its own way."""
    norms = [f"{float(norm):.6e}" for norm in re.findall(r"norm +(\S+)", printed)]
    return norms + re.findall(r"trajectory (\w+)", printed)


def measure(launchers: dict[str, list[str]], job: str, repeats: int, programs: Path) -> None:
    """Prints the job's row, or one for each of the calls that it times."""
    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    expected = None
    for who, launcher in list(launchers.items()) * repeats:
        seconds, printed = run(launcher, job, programs)
        expected = result(printed) if expected is None else expected
        if result(printed) != expected:
            sys.exit(f"{job} has printed another result on {who}")
        for call, micros in re.findall(r"RESULT (\S+) (\S+)", printed):
            times[f"{call}, us"][who].append(float(micros))
        if not job.startswith("matrix"):
            times[f"{job}, s"][who].append(seconds)
    for name, runs in times.items():
        stock, *others = (statistics.median(runs[who]) for who in launchers)
        print(f"| {name} | {stock:.2f} |", *(f"{other:.2f} ({other / stock:.2f}x) |" for other in others), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", "--ranks", type=int, default=max(2, len(os.sched_getaffinity(0)) * 3 // 8 * 2),
                        help="an even number; by default three quarters of the cores")
    parser.add_argument("--machines", type=int, default=3, help="of the pool over which the ranks are spread")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each, in turn")
    parser.add_argument("jobs", nargs="*", default=[*PROGRAMS, f"matrix {SECONDS_A_CALL} {' '.join(CALLS)}"],
                        help="each in one word, such as 'solver 100 64 none'")
    options = parser.parse_args()
    ours = [str(Path("dist/bin/holdfast").resolve()), "run", "-n", str(options.ranks)]
    spread = [*ours, "--machines", str(options.machines)]
    launchers = {"MPICH": ["mpiexec.mpich", "-n", str(options.ranks)], "1 machine": ours,
                 f"{options.machines} machines": spread, "those, unprotected": [*spread, "--protect", "none"]}
    print(f"| {options.ranks} ranks, medians of {options.repeats} | {' | '.join(launchers)} |")
    print("|" + " --- |" * (1 + len(launchers)))
    with tempfile.TemporaryDirectory() as programs:
        build(Path(programs))
        for job in options.jobs:
            measure(launchers, job, options.repeats, Path(programs))


if __name__ == "__main__":
    main()
