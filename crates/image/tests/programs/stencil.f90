program stencil
  use iso_c_binding
  implicit none
  interface
    integer(c_int) function checkpoint() bind(c)
      import
    end function
  end interface
  integer, parameter :: n = 600
  real(8), allocatable :: old(:, :), new(:, :)
  integer :: step, i, j, restored, record
  real(8) :: saved

  allocate (old(n, n), new(n, n))
  call random_init(.true., .true.)
  call random_number(old)
  new = old
  open (newunit=record, status='scratch', form='unformatted')
  do step = 1, 4
    !$omp parallel private(i)
    !$omp do schedule(dynamic)
    do j = 2, n - 1
      do i = 2, n - 1
        new(i, j) = sin(old(i - 1, j) + old(i + 1, j)) + exp(-abs(old(i, j - 1) - old(i, j + 1)))
      end do
      if (j == n / 2) restored = checkpoint()
    end do
    !$omp end parallel
    old = new
    call random_number(old(step, 2))
    write (record) sum(old)
    restored = checkpoint()
  end do
  rewind (record)
  do step = 1, 4
    read (record) saved
    print '(z16)', saved
  end do
end program
