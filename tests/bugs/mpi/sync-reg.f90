program sync_reg
  implicit none
  include 'mpif.h'
  integer :: buffer, bystander, code
  call MPI_Init(code)
  bystander = 5
  ! The call has one argument. The second stands for what an earlier call has left in that register.
  call MPI_F_sync_reg(buffer, bystander)
  print '(a)', merge('right', 'WRONG', bystander == 5)
  call MPI_Finalize(code)
end program
