program process_sets
  use mpi
  implicit none
  integer :: session, length = 0, code
  character(len=40) :: name = repeat('?', 40)
  call MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, session, code)
  call MPI_Session_get_nth_pset(session, MPI_INFO_NULL, 0, length, name, code)
  call MPI_Session_get_nth_pset(session, MPI_INFO_NULL, 0, length, name, code)
  print '(a)', merge('right', 'WRONG', name == 'mpi://WORLD' .and. length == 11)
  call MPI_Session_finalize(session, code)
end program
