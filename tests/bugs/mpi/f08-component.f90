program component
  use mpi_f08
  implicit none
  type cell
    real(8) :: depth = 0
    integer :: id = 0
  end type
  type(cell), asynchronous :: cells(4)
  type(MPI_Datatype) :: ids
  type(MPI_Request) :: request
  call MPI_Init()
  call MPI_Irecv(cells%id, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
  call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  print '(a)', merge('right', 'WRONG', all(cells%id == [1, 2, 3, 4]))
  call MPI_Type_create_hvector(4, 1, int(storage_size(cells) / 8, MPI_ADDRESS_KIND), MPI_INTEGER, ids)
  call MPI_Type_commit(ids)
  call MPI_Irecv(cells(1)%id, 1, ids, 0, 0, MPI_COMM_SELF, request)
  call MPI_Send([5, 6, 7, 8], 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  print '(a)', merge('right', 'WRONG', all(cells%id == [5, 6, 7, 8]))
  call MPI_Finalize()
end program
