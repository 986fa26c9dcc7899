! solver [STEPS [EDGE [LOG]]]: conjugate gradients as models write them, on EDGE x EDGE cells a rank.
! Each iteration has a halo and two small reductions, all under timers. Each step of 50 adds a line to a log, which
! is `kept` open, `reopened` every time, or `none`.
program solver
  use mpi
  implicit none
  integer, parameter :: dp = kind(1d0), iterations = 50
  integer :: steps = 400, n = 128, grid, rank, ranks, error, dims(2) = 0, near(4), step, iteration, i, j, log
  character(16) :: word, logging = 'kept'
  real(dp), allocatable :: x(:, :), r(:, :), p(:, :), q(:, :), outgoing(:, :), incoming(:, :)
  real(dp) :: squares, next, curvature, began, in_halos = 0, in_sums = 0, in_log = 0, at

  call MPI_Init(error)
  if (command_argument_count() >= 1) then; call get_command_argument(1, word); read (word, *) steps; end if
  if (command_argument_count() >= 2) then; call get_command_argument(2, word); read (word, *) n; end if
  if (command_argument_count() >= 3) call get_command_argument(3, logging)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call MPI_Dims_create(ranks, 2, dims, error)
  call MPI_Cart_create(MPI_COMM_WORLD, 2, dims, [.false., .false.], .false., grid, error)
  call MPI_Comm_rank(grid, rank, error)
  call MPI_Cart_shift(grid, 0, 1, near(1), near(2), error)
  call MPI_Cart_shift(grid, 1, 1, near(3), near(4), error)
  allocate (x(n, n), r(n, n), q(n, n), p(0:n + 1, 0:n + 1), outgoing(n, 4), incoming(n, 4), source=0._dp)
  if (rank == 0 .and. logging == 'kept') open (newunit=log, file='solver.log', position='append')

  began = MPI_Wtime()
  do step = 1, steps
    r = reshape([((mod(7*i + 13*j + rank + step, 29) - 14._dp, i=1, n), j=1, n)], [n, n])
    p(1:n, 1:n) = r
    squares = total(sum(r*r))
    do iteration = 1, iterations
      call exchange()
      q = 4*p(1:n, 1:n) - p(0:n - 1, 1:n) - p(2:n + 1, 1:n) - p(1:n, 0:n - 1) - p(1:n, 2:n + 1)
      curvature = total(sum(p(1:n, 1:n)*q))
      x = x + squares/curvature*p(1:n, 1:n)
      r = r - squares/curvature*q
      next = total(sum(r*r))
      p(1:n, 1:n) = r + next/squares*p(1:n, 1:n)
      squares = next
    end do
    if (rank == 0 .and. logging /= 'none') call write_line()
  end do
  next = total(sum(x*x))
  if (rank == 0) print '(a, es24.16, 4(a, f8.3))', 'norm', next, ' seconds', MPI_Wtime() - began, &
    ' halos', in_halos, ' sums', in_sums, ' log', in_log
  flush (6)
  call MPI_Finalize(error)

contains

  real(dp) function total(part)
    real(dp), intent(in) :: part
    at = MPI_Wtime()
    call MPI_Allreduce(part, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, grid, error)
    in_sums = in_sums + (MPI_Wtime() - at)
  end function

  subroutine exchange()
    integer :: requests(8), side
    at = MPI_Wtime()
    outgoing = reshape([p(1, 1:n), p(n, 1:n), p(1:n, 1), p(1:n, n)], [n, 4])
    do side = 1, 4
      call MPI_Irecv(incoming(1, side), n, MPI_DOUBLE_PRECISION, near(side), 0, grid, requests(side), error)
    end do
    do side = 1, 4
      call MPI_Isend(outgoing(1, side), n, MPI_DOUBLE_PRECISION, near(side), 0, grid, requests(4 + side), error)
    end do
    call MPI_Waitall(8, requests, MPI_STATUSES_IGNORE, error)
    p(0, 1:n) = incoming(:, 1)
    p(n + 1, 1:n) = incoming(:, 2)
    p(1:n, 0) = incoming(:, 3)
    p(1:n, n + 1) = incoming(:, 4)
    in_halos = in_halos + (MPI_Wtime() - at)
  end subroutine

  subroutine write_line()
    at = MPI_Wtime()
    if (logging == 'reopened') open (newunit=log, file='solver.log', position='append')
    write (log, '(i8, es24.16)') step, squares
    flush (log)
    if (logging == 'reopened') close (log)
    in_log = in_log + (MPI_Wtime() - at)
  end subroutine
end program
