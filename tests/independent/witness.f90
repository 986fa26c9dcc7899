! A smaller witness in Fortran, with the same record as witness.c.
!
!     witness-fortran ROUNDS PAUSE_MS
program witness
  use mpi_f08
  use iso_fortran_env, only: int64, real64, output_unit
  use iso_c_binding, only: c_int
  implicit none
  interface
    subroutine usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  integer(int64), parameter :: ones = 4294967295_int64, polynomial = 3988292384_int64
  integer(int64) :: chain = 0, ticks
  integer :: rank, ranks, record, rounds, pause_ms, round, k, field
  real(real64) :: state, total
  logical :: stopping
  character(200) :: line

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, line); read (line, *) rounds
  call get_command_argument(2, line); read (line, *) pause_ms
  write (line, '("record.",i0)') rank
  open (newunit=record, file=trim(line), status='replace')
  write (line, '("field.",i0)') rank
  open (newunit=field, file=trim(line), status='replace', access='direct', recl=8)
  write (line, '("B ",i0)') ranks; call note()
  state = 1.0_real64/(rank + 3)

  round = 0
  do while (round < rounds)
    write (line, '("N ",i0)') round; call note()
    call usleep(pause_ms*1000)
    call system_clock(ticks)
    write (line, '("T ",i0,1x,i0)') int(MPI_Wtime()*1d6, int64), ticks; call note()
    do k = 1, 2
      call post(mod(rank + k*(round + 1), ranks))
    end do
    call take(); call take()
    call MPI_Allreduce(state, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
    write (line, '("A ",z0,1x,z0)') transfer(state, ticks), transfer(total, ticks); call note()
    state = scale(fraction(total*(rank + 1.7_real64)), mod(rank*7 + round, 30))
    if (rank == 0) print '("result ",i0,1x,z0)', round, transfer(total, ticks)
    if (mod(round + rank, 16) == 0) then
      write (line, '("P ",i0)') round; call note()
      print '("say ",i0,1x,i0,1x,z8.8)', rank, round, chain
      flush (output_unit)
      write (field, rec=mod(round, 7) + 1) state
    end if
    round = round + 1
    if (mod(round, 20) == 0) then
      if (rank == 0) inquire (file='stop', exist=stopping)
      call MPI_Bcast(stopping, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD)
      if (stopping) exit
    end if
  end do
  write (line, '("E ",i0)') round; call note()
  close (record); close (field)
  call MPI_Finalize()

contains

  subroutine note()
    integer :: at, bit
    chain = ieor(chain, ones)
    do at = 1, len_trim(line)
      chain = ieor(chain, int(iachar(line(at:at)), int64))
      do bit = 1, 8
        chain = ieor(shiftr(chain, 1), merge(polynomial, 0_int64, btest(chain, 0)))
      end do
    end do
    chain = ieor(chain, ones)
    write (record, '(z8.8,1x,a)') chain, trim(line)
  end subroutine

  subroutine post(to)
    integer, intent(in) :: to
    integer(int64) :: words(40)
    integer :: length, tag
    length = int(mod(chain, 41_int64))
    tag = int(mod(chain, 3_int64))
    words = chain
    write (line, '("S ",3(i0,1x),z0)') to, tag, length, sum(words(:length)); call note()
    call MPI_Send(words, length, MPI_INTEGER8, to, tag, MPI_COMM_WORLD)
  end subroutine

  subroutine take()
    integer(int64) :: words(40)
    integer :: length
    type(MPI_Status) :: status
    call MPI_Recv(words, 40, MPI_INTEGER8, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, status)
    call MPI_Get_count(status, MPI_INTEGER8, length)
    write (line, '("R ",3(i0,1x),z0)') status%MPI_SOURCE, status%MPI_TAG, length, sum(words(:length)); call note()
  end subroutine
end program
