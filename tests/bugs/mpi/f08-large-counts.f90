program large
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Request) :: request
  type(MPI_Op) :: op
  procedure(MPI_User_function_c) :: add
  integer :: me, back(2, 4) = 0
  integer(MPI_COUNT_KIND) :: items = 4
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, me)
  call MPI_File_open(MPI_COMM_WORLD, 'state', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file)
  call MPI_File_write_ordered(file, [1, 2, 3, 4], items, MPI_INTEGER, MPI_STATUS_IGNORE)
  call PMPI_File_iread_at(file, 16_MPI_OFFSET_KIND * me, back(2, :), count=items, datatype=MPI_INTEGER, request=request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call MPI_File_close(file)
  call MPI_Op_create_c(add, .true., op)
  call MPI_Allreduce(MPI_IN_PLACE, back, 2 * items, MPI_INTEGER, op, MPI_COMM_WORLD)
  print '(a)', merge('right', 'WRONG', all([back] == [0, 2, 0, 4, 0, 6, 0, 8]))
  call MPI_Finalize()
end program

subroutine add(from, into, items, datatype)
  use iso_c_binding
  use mpi_f08
  type(c_ptr), value :: from, into
  integer(MPI_COUNT_KIND) :: items
  type(MPI_Datatype) :: datatype
  integer, pointer :: a(:), b(:)
  call c_f_pointer(from, a, [items])
  call c_f_pointer(into, b, [items])
  b = a + b
end subroutine
