program product
  real(8) :: a(200, 200)
  call random_number(a)
  print *, sum(matmul(a, a))
end program
