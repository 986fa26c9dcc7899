program address_sum
  include 'mpif.h'
  integer(MPI_ADDRESS_KIND) :: far = 2_8**40, step = 8
  logical :: right
  call MPI_Init(ierror)
  right = MPI_Aint_add(far, step) == far + step .and. MPI_Aint_diff(far, step) == far - step
  print '(a)', merge('right', 'WRONG', right)
  call MPI_Finalize(ierror)
end program
