! As sum.c, with one call through each of Fortran's three bindings.
integer function own_rank()
  include 'mpif.h'
  integer :: error
  call MPI_Comm_rank(MPI_COMM_WORLD, own_rank, error)
end function

subroutine add_up(value)
  use mpi
  integer :: value, error
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
end subroutine

program sum
  use mpi_f08
  integer, external :: own_rank
  integer :: total, length
  type(MPI_Comm) :: graph
  character(MPI_MAX_LIBRARY_VERSION_STRING) :: library
  call MPI_Init()
  total = own_rank()
  call add_up(total)
  ! MPI_UNWEIGHTED reaches the library through a variable that MPI_Init must set.
  call MPI_Dist_graph_create_adjacent(MPI_COMM_SELF, 1, [0], MPI_UNWEIGHTED, 1, [0], MPI_UNWEIGHTED, MPI_INFO_NULL, &
                                      .false., graph)
  call MPI_Get_library_version(library, length)
  if (own_rank() == 0) print '(a, 1x, i0)', library(1:8), total
  call MPI_Finalize()
end program
