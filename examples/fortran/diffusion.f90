! A small model that needs only a Fortran compiler: it prints, writes files and reads the clock.
!
!     mpifort -O2 -o diffusion diffusion.f90
!     holdfast check -n 4 ./diffusion
program diffusion
  use mpi
  implicit none
  integer, parameter :: n = 100000
  integer :: rank, ranks, error, step, history
  real(8) :: field(0:n), total
  character(16) :: name

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  write (name, '(a, i0)') 'history.', rank
  open (newunit=history, file=name, form='unformatted', status='replace')
  field = rank
  do step = 1, 3000
    call MPI_Sendrecv(field(n), 1, MPI_DOUBLE_PRECISION, mod(rank + 1, ranks), 0, field(0), 1, MPI_DOUBLE_PRECISION, &
                      mod(rank + ranks - 1, ranks), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    field(1:) = (field(1:) + field(:n - 1))/2 + 1d-6*step
    if (mod(step, 100) /= 0) cycle
    write (history) field(::100)
    flush (history)
    call MPI_Allreduce(sum(field), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
    if (rank == 0) print *, step, total, MPI_Wtime()
  end do
  call MPI_Finalize(error)
end program
