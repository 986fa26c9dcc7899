! gfortran collects such commands in a handler of SIGCHLD.
program starts_in_background
    implicit none
    integer :: error
    logical :: is_there
    call mpi_init(error)
    call execute_command_line('echo first >> ran', wait=.false.)
    call execute_command_line('until test -s ran; do sleep 0.02; done; sleep 2')
    call execute_command_line('touch holding')
    do
        inquire (file='hold', exist=is_there)
        if (.not. is_there) exit
        call execute_command_line('sleep 0.05')
    end do
    call execute_command_line('sleep 1; echo last > log', wait=.false.)
    call mpi_finalize(error)
end program
