#!/usr/bin/env -S python3 -B
# Bug L24.
"""Logs that are opened at each step, and files that are made in a row, do not wait for the launcher. They must be those of one run
all the same: when another rank rotates a log, and after the loss of a rank or of the launcher, or a restart."""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import HOLDFAST, Job, Pool, fresh, main

SOURCE = """use mpi
integer :: rank, step, size, error, part
character(20) :: name
call MPI_Init(error); call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
do step = 0, 599
  call usleep(%val(5000))
  write(name, '("log", i0)') rank
  open(10, file=name, position='append'); size = ftell(10); write(10, '(i4, i5)') step, size; close(10)
  do part = 1, merge(6, 0, mod(step, 100) == 99)
    write(name, '("part", 3(i0, "-"))') rank, step, part
    open(10, file=name, status='replace', action='write'); write(10, '(a)') trim(name); close(10)
  end do
  call MPI_Barrier(MPI_COMM_WORLD, error)
  if (step == 19 .and. rank == 0) call rename('log1', 'rotated')
  call MPI_Barrier(MPI_COMM_WORLD, error)
end do
call MPI_Finalize(error)
end
"""
LOGS = {"log0": range(600), "rotated": range(20), "log1": range(20, 600)}
RIGHT = {name: "".join(f"{step:4}{10 * line:5}\n" for line, step in enumerate(steps)) for name, steps in LOGS.items()}
PARTS = [f"part{rank}-{step}-{part}-" for rank in (0, 1) for step in range(99, 600, 100) for part in range(1, 7)]
RIGHT |= {name: f"{name}\n" for name in PARTS}


def run(folder, pool, fault):
    cwd, archive = fresh(folder, fault), folder / "archive"
    options = {"rank": ["--machines", 3], "attach": [], "restart": ["--machines", 3, "--archive", archive, "--archive-every", "1s"]}[fault]
    job = Job(cwd, "-n", 2, "--checkpoint-every", "500ms", *options, folder / "program", pool=pool if fault == "attach" else None)
    if fault == "restart":
        job.until_event("archived")
    job.until("the log has grown", lambda: (cwd / "log0").exists() and (cwd / "log0").stat().st_size > 2200)
    if fault == "rank":
        job.kill_rank(1)
        code, said = job.wait(), job.last_words()
    else:
        job.process.kill(), job.process.wait()
        again = [HOLDFAST, "restart", archive]
        ended = pool.ask("attach", "1") if fault == "attach" else subprocess.run(again, cwd=cwd, capture_output=True, timeout=90, check=False)
        code, said = ended.returncode, ended.stderr
    wrong = [name for name, text in RIGHT.items() if not (cwd / name).exists() or (cwd / name).read_text() != text]
    return f"{fault}: code {code}, and wrong are {wrong[:4]}: {said[-400:]}" if code or wrong else None


def test(folder):
    (folder / "program.f90").write_text(SOURCE)
    subprocess.run(["mpif90.mpich", "program.f90", "-o", "program", "-x", "c", "-"], cwd=folder, check=True, text=True,
                   input="#include <unistd.h>\nvoid usleep_(int time) { usleep(time); }")
    pool = Pool(folder, machines=3, slots=1)
    with ThreadPoolExecutor(3) as threads:
        wrong = list(filter(None, threads.map(lambda fault: run(folder, pool, fault), ["rank", "attach", "restart"])))
    return not wrong, "\n".join(wrong)


main(test)
