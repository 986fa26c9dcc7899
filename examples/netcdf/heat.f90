! Heat spreading over a ring-shaped plate, in Fortran 2008, with its history in a netCDF file.
!
!     mpifort -O2 $(nf-config --fflags) -o heat heat.f90 -lnetcdff
!     holdfast run -n 8 ./heat 2000
!
! The file stays open for the whole run, and netCDF rewrites its header in place for every record.
program heat
  use mpi_f08
  use netcdf
  implicit none
  integer, parameter :: columns = 96, rows = 24, record_every = 50
  real(8) :: field(columns, 0:rows + 1), warmest, mine
  real(8), allocatable :: whole(:, :)
  integer :: rank, ranks, steps, step, i, j, file, variable
  character(16) :: argument

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  steps = 2000
  call get_command_argument(1, argument)
  if (argument /= '') read (argument, *) steps

  field = 0
  do concurrent(i=1:columns, j=1:rows)
    field(i, j) = modulo(i*7 + (rank*rows + j)*13, 101)
  end do
  allocate (whole(columns, merge(rows*ranks, 0, rank == 0)))
  if (rank == 0) call create_history()

  do step = 1, steps
    call exchange_halos()
    field(:, 1:rows) = 0.6d0*field(:, 1:rows) + 0.1d0*(field(:, 0:rows - 1) + field(:, 2:rows + 1) &
                       + cshift(field(:, 1:rows), 1) + cshift(field(:, 1:rows), -1))
    field(1 + modulo(step, columns), 1 + modulo(rank, rows)) = 100
    if (modulo(step, record_every) == 0) call record(step/record_every)
  end do

  if (rank == 0) call check(nf90_close(file))
  call MPI_Finalize()

contains

  subroutine exchange_halos()
    integer :: below, above
    below = modulo(rank - 1, ranks)
    above = modulo(rank + 1, ranks)
    call MPI_Sendrecv(field(:, rows), columns, MPI_REAL8, above, 0, field(:, 0), columns, MPI_REAL8, below, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(field(:, 1), columns, MPI_REAL8, below, 1, field(:, rows + 1), columns, MPI_REAL8, above, 1, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

  subroutine create_history()
    integer :: x, y, time
    call check(nf90_create('heat.nc', NF90_64BIT_OFFSET, file))
    call check(nf90_def_dim(file, 'x', columns, x))
    call check(nf90_def_dim(file, 'y', rows*ranks, y))
    call check(nf90_def_dim(file, 'time', NF90_UNLIMITED, time))
    call check(nf90_def_var(file, 'temperature', NF90_DOUBLE, [x, y, time], variable))
    call check(nf90_enddef(file))
  end subroutine

  subroutine record(number)
    integer, intent(in) :: number
    call MPI_Gather(field(:, 1:rows), columns*rows, MPI_REAL8, whole, columns*rows, MPI_REAL8, 0, MPI_COMM_WORLD)
    mine = maxval(field(:, 2:rows - 1), mask=field(:, 2:rows - 1) < 100)
    call MPI_Reduce(mine, warmest, 1, MPI_REAL8, MPI_MAX, 0, MPI_COMM_WORLD)
    if (rank /= 0) return
    call check(nf90_put_var(file, variable, whole, start=[1, 1, number]))
    call check(nf90_sync(file))
    print '(a, i7, 2(a, es23.16))', 'step', step, '  heat', sum(whole), '  warmest', warmest
    flush (6)
  end subroutine

  subroutine check(status)
    integer, intent(in) :: status
    if (status == NF90_NOERR) return
    write (0, *) trim(nf90_strerror(status))
    call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine
end program
