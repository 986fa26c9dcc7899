#!/usr/bin/env -S python3 -B
# Bug I90.
"""As I50, for an asynchronous WRITE that has an ID."""
from harness import Job, build, fresh, main

SOURCE = """
use mpi
real(8), asynchronous :: field(20000) = 1
logical :: is_pending
call mpi_init(i)
open(10, file='field', asynchronous='yes')
do i = 1, 3
  write(10, '(f9.1)', asynchronous='yes', id=id) field
  call execute_command_line('wc -l <field')
  wait(10)
end do
id = 1000
do i = 1, 3
  write(10, '(f9.1)', asynchronous='yes', id=id) field
  call execute_command_line('wc -l <field')
  inquire(10, id=id, pending=is_pending)
  wait(10, id=id)
end do
call mpi_finalize(i)
end
"""


def test(folder):
    (folder / "model.f90").write_text(SOURCE)
    job = Job(fresh(folder, "job"), "-n", 1, build(folder, folder / "model.f90"))
    found = job.wait(), job.stdout.split()
    return found == (0, [str(20000 * it) for it in range(1, 7)]), f"the code, and the lines at each command: {found}"


main(test)
