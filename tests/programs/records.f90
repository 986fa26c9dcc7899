! Fortran's kinds of file, and netCDF's, each written and read back at every step.
! Usage: records STEPS. With 0 it runs until a file called "stop" appears.
program records
  use mpi
  use netcdf
  implicit none
  integer, parameter :: n = 600
  integer :: rank, ranks, error, step, steps, direct, scratch, series, text, dataset, variable, dimensions(2), ticks
  real(8) :: field(n), other(n), noise(3)
  real :: used
  logical :: done
  character(32) :: word

  ! The run-time library seeds its generator from the system, here before MPI_Init.
  call random_number(noise)
  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  call mpi_comm_size(mpi_comm_world, ranks, error)
  call get_command_argument(1, word)
  read (word, *) steps
  write (word, '(i0)') rank
  field = [(rank + step / 7d0, step = 1, n)]

  open (newunit=direct, file='global.data', access='direct', recl=8 * n)
  open (newunit=scratch, status='scratch', form='unformatted')
  ! One rank in two writes HDF5 underneath, which reads its own metadata back as it goes.
  call check(nf90_create('history.'//trim(word)//'.nc', merge(nf90_netcdf4, nf90_clobber, mod(rank, 2) == 1), dataset))
  call check(nf90_def_dim(dataset, 'x', n, dimensions(1)))
  call check(nf90_def_dim(dataset, 'time', nf90_unlimited, dimensions(2)))
  call check(nf90_def_var(dataset, 'field', nf90_double, dimensions, variable))
  call check(nf90_enddef(dataset))

  step = 0
  done = .false.
  do while (.not. done)
    step = step + 1
    write (direct, rec=rank + 1) field
    flush (direct)
    call mpi_barrier(mpi_comm_world, error)
    ! The run-time library buffers what it reads, so the neighbour's record is read through a fresh unit.
    close (direct)
    open (newunit=direct, file='global.data', access='direct', recl=8 * n, status='old')
    read (direct, rec=mod(rank + 1, ranks) + 1) other
    close (direct)
    open (newunit=direct, file='global.data', access='direct', recl=8 * n, status='old')
    field = 0.75d0 * field + 0.25d0 * cshift(other, step)

    write (scratch) field
    backspace (scratch)
    read (scratch) other
    if (any(other /= field)) error stop 'the scratch file has changed'

    call check(nf90_put_var(dataset, variable, field, start=[1, step]))
    call check(nf90_sync(dataset))
    call check(nf90_get_var(dataset, variable, other, start=[1, (step + 1) / 2]))
    field = field + other / 1024

    open (newunit=series, file='series.'//trim(word), form='unformatted', position='append')
    write (series) step, sum(field)
    close (series)
    open (newunit=text, file='time.step.'//trim(word), status='replace')
    write (text, *) step
    close (text, status=merge('keep  ', 'delete', rank == 0))

    ! These are not printed, but the runtime stops a replay that sends other values.
    call system_clock(ticks)
    call cpu_time(used)
    call random_number(noise(1))
    noise(2:3) = noise(2:3) + [real(ticks, 8), real(used, 8)]
    call mpi_allreduce(noise, other, 3, mpi_double_precision, mpi_max, mpi_comm_world, error)

    call mpi_allreduce(field, other, 1, mpi_double_precision, mpi_max, mpi_comm_world, error)
    if (rank == 0) then
      print '(a, i0, a, z16)', 'step ', step, ': ', other(1)
      flush (6)
      inquire (file='stop', exist=done)
      done = merge(step == steps, done, steps > 0)
    end if
    call mpi_bcast(done, 1, mpi_logical, 0, mpi_comm_world, error)
  end do
  call check(nf90_close(dataset))
  call mpi_finalize(error)

contains

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop trim(nf90_strerror(status))
  end subroutine
end program
