program start_of_extended_type
  use mpi_f08
  implicit none
  type base
    integer :: i
  end type
  type, extends(base) :: wider
    integer :: j
  end type
  class(base), allocatable :: items(:)
  integer :: flat(2)
  call MPI_Init()
  allocate (items, source=[wider(1, 2), wider(3, 4)])
  call MPI_Sendrecv(items, 8, MPI_BYTE, 0, 0, flat, 8, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  print '(a)', merge('right', 'WRONG', all(flat == [1, 2]))
  call MPI_Finalize()
end program
