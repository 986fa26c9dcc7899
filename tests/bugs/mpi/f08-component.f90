program component
  use mpi_f08
  implicit none
  type cell
    real(8) :: depth = 0
    integer :: id = 0
  end type
  type(cell), asynchronous :: cells(4)
  type(MPI_Request) :: request
  call MPI_Init()
  call MPI_Irecv(cells%id, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  print '(a)', merge('right', 'WRONG', all(cells%id == [1, 2, 3, 4]))
  call MPI_Finalize()
end program
