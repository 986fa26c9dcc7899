#!/usr/bin/env -S python3 -B
# Bug I50. Expected to fail.
"""A rank that has run commands amid asynchronous READs must replay. With --control it waits for each READ first."""
import os
import signal
import sys

from harness import CannotRun, Job, build, fresh, main

SOURCE = """
use mpi
real(8), asynchronous :: field(20000)
logical :: ends = .false.
call mpi_init(i)
open(10, file='field', asynchronous='yes', action='read')
do i = 1, 20
  read(10, '(f9.1)', asynchronous='yes') field
  if (command_argument_count() > 0) wait(10)
  call execute_command_line('true')
  wait(10)
  print *, nint(sum(field))
end do
print *, 'read'
flush(6)
do while (.not. ends)
  call sleep(1)
  inquire(file='end', exist=ends)
end do
call mpi_finalize(i)
end
"""


def test(folder):
    (folder / "model.f90").write_text(SOURCE)
    ((cwd := fresh(folder, "job")) / "field").write_text("      1.0\n" * 400000)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "1h", build(folder, folder / "model.f90"), *sys.argv[1:])
    job.until("the last READ", lambda: "read" in job.stdout, 20)
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    (cwd / "end").touch()
    if (code := job.wait(20)) != 0 and "not deterministic" not in job.stderr:
        raise CannotRun(f"the code is {code}: {job.last_words()}")
    return (code, job.stdout.split()) == (0, ["20000"] * 20 + ["read"]), f"the code is {code}: {job.last_words()}"


main(test)
