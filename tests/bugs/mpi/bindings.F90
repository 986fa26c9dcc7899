! Uses each kind of argument that Fortran passes, and says which came out wrong. With -DF08 it does so through mpi_f08.
! With -DOPEN_MPI it has Open MPI's values built in, as if from that mpif.h, so that no Open MPI need be installed.
#ifdef F08
#define BINDINGS mpi_f08
#define HANDLE(kind) type(kind)
#define STATUSES(name, count) type(MPI_Status) :: name(count)
#define STATUS(name, at) name(at)
#define FIELD(name, at, field) name(at)%field
#else
#define BINDINGS mpi
#define HANDLE(kind) integer
#define STATUSES(name, count) integer :: name(MPI_STATUS_SIZE, count)
#define STATUS(name, at) name(:, at)
#define FIELD(name, at, field) name(field, at)
#endif

#ifdef OPEN_MPI
module mpi
  integer, parameter :: MPI_COMM_WORLD = 0, MPI_COMM_NULL = 2, MPI_INTEGER = 7, MPI_DOUBLE_PRECISION = 17, MPI_SUM = 3
  integer, parameter :: MPI_REQUEST_NULL = 0, MPI_INFO_NULL = 0, MPI_FILE_NULL = 0, MPI_STATUS_SIZE = 6, MPI_SOURCE = 1, MPI_TAG = 2
  integer, parameter :: MPI_ANY_SOURCE = -1, MPI_ANY_TAG = -1, MPI_PROC_NULL = -2, MPI_UNDEFINED = -32766, MPI_TAG_UB = 0
  integer, parameter :: MPI_ORDER_FORTRAN = 1, MPI_MODE_CREATE = 1, MPI_MODE_RDWR = 8, MPI_ERR_RANK = 6, MPI_THREAD_FUNNELED = 1
  integer, parameter :: MPI_WIN_CREATE_FLAVOR = 10, MPI_WIN_FLAVOR_ALLOCATE = 2, MPI_MAX_ERROR_STRING = 255, MPI_MAX_OBJECT_NAME = 63
  integer :: MPI_BOTTOM, MPI_IN_PLACE, MPI_STATUS_IGNORE(6), MPI_STATUSES_IGNORE(6, 1), MPI_UNWEIGHTED(1)
  common /mpi_fortran_bottom/ MPI_BOTTOM /mpi_fortran_in_place/ MPI_IN_PLACE /mpi_fortran_unweighted/ MPI_UNWEIGHTED
  common /mpi_fortran_status_ignore/ MPI_STATUS_IGNORE /mpi_fortran_statuses_ignore/ MPI_STATUSES_IGNORE
  double precision, external :: MPI_Wtick
  external MPI_COMM_DUP_FN
end module
#endif

module checks
  use BINDINGS
  use iso_c_binding
  implicit none
  integer :: me, ranks, next, previous, e, wrong = 0, handled = 0
  integer(8) :: deleted = 0
contains
  subroutine expect(holds, what)
    logical :: holds
    character(*) :: what
    if (.not. holds) print '(a)', 'wrong: ' // what
    if (.not. holds) wrong = wrong + 1
  end subroutine

  subroutine requests
    HANDLE(MPI_Request) :: pending(3)
    STATUSES(statuses, 3)
    integer, asynchronous :: got
    integer :: index, count, indices(3), way
    logical :: flag
    do way = 1, 4
      pending = MPI_REQUEST_NULL
      call MPI_Irecv(got, 1, MPI_INTEGER, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, pending(2), e)
      call MPI_Send(me, 1, MPI_INTEGER, next, way, MPI_COMM_WORLD, e)
      count = 0
      flag = .false.
      do while (count == 0 .and. .not. flag)
        if (way == 1) call MPI_Waitany(3, pending, indices(1), STATUS(statuses, 1), e)
        if (way == 1) exit
        if (way == 2) call MPI_Testany(3, pending, indices(1), flag, STATUS(statuses, 1), e)
        if (way == 3) call MPI_Waitsome(3, pending, count, indices, statuses, e)
        if (way == 4) call MPI_Testsome(3, pending, count, indices, statuses, e)
      end do
      call expect(indices(1) == 2, 'the index of a request, way ' // achar(48 + way))
      call MPI_Get_count(STATUS(statuses, 1), MPI_INTEGER, count, e)
      call expect(FIELD(statuses, 1, MPI_SOURCE) == previous .and. FIELD(statuses, 1, MPI_TAG) == way .and. count == 1, 'a status')
      call expect(got == previous .and. pending(2) == MPI_REQUEST_NULL, 'a message')
    end do
    call MPI_Waitany(3, pending, index, MPI_STATUS_IGNORE, e)
    call expect(index == MPI_UNDEFINED, 'the index of no request')
    call MPI_Waitall(3, pending, MPI_STATUSES_IGNORE, e)
    call MPI_Recv(got, 1, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, STATUS(statuses, 1), e)
    call expect(FIELD(statuses, 1, MPI_SOURCE) == MPI_PROC_NULL, 'the null rank')
  end subroutine

  subroutine add(from, to, count, datatype)
    integer :: count
    HANDLE(MPI_Datatype) :: datatype
#ifdef F08
    type(c_ptr), value :: from, to
    integer, pointer :: a, b
    call c_f_pointer(from, a)
    call c_f_pointer(to, b)
    b = a + b
#else
    integer :: from, to
    to = from + to
#endif
    call expect(datatype == MPI_INTEGER .and. count == 1, 'the arguments of an operation')
  end subroutine

  subroutine collectives
    HANDLE(MPI_Op) :: operation
    HANDLE(MPI_Datatype) :: types(ranks), absolute
    HANDLE(MPI_Comm) :: ring
    integer :: total, at, ones(ranks), places(ranks), got(ranks), sources, destinations
    integer, volatile :: cell
    integer(8) :: address(1)
    double precision :: x(2)
    logical :: weighted
    x = me + 1
    call MPI_Allreduce(MPI_IN_PLACE, x, 2, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, e)
    call expect(all(x == ranks * (ranks + 1) / 2), 'in place')
    call MPI_Op_create(add, .true., operation, e)
    call MPI_Allreduce(1, total, 1, MPI_INTEGER, operation, MPI_COMM_WORLD, e)
    call expect(total == ranks, 'an operation')
    types = MPI_INTEGER
    ones = 1
    places = [(4 * at, at = 0, ranks - 1)]
    call MPI_Alltoallw(places, ones, places, types, got, ones, places, types, MPI_COMM_WORLD, e)
    call expect(all(got == 4 * me), 'an array of datatypes')
    cell = me + 7
    call MPI_Get_address(cell, address(1), e)
    call MPI_Type_create_struct(1, ones, address, types, absolute, e)
    call MPI_Type_commit(absolute, e)
    call MPI_Bcast(MPI_BOTTOM, 1, absolute, 0, MPI_COMM_WORLD, e)
    call expect(cell == 7, 'the bottom')
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [previous], MPI_UNWEIGHTED, 1, [next], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., ring, e)
    call MPI_Dist_graph_neighbors_count(ring, sources, destinations, weighted, e)
    call expect(sources == 1 .and. .not. weighted, 'no weights')
#ifdef OPEN_MPI
    call MPI_Allreduce_f08(2, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, %val(0_8))
    call expect(total == 2 * ranks, 'no ierror')
    call MPI_Type_hindexed(2, [1, 1], [-4, 8], MPI_INTEGER, absolute, e)
    call MPI_Type_extent(absolute, total, e)
    call expect(total == 16, 'the narrow addresses of MPI-1')
#endif
  end subroutine

  subroutine texts
    HANDLE(MPI_Info) :: info
    character(MPI_MAX_OBJECT_NAME) :: name
    integer :: length
    logical :: found
    call MPI_Comm_set_name(MPI_COMM_WORLD, 'all of us  ', e)
    call MPI_Comm_get_name(MPI_COMM_WORLD, name, length, e)
    call expect(name == 'all of us' .and. length == 9, 'a name')
    call MPI_Info_create(info, e)
    call MPI_Info_set(info, 'key ', 'value ', e)
    call MPI_Info_get(info, 'key', 20, name, found, e)
    call expect(found .and. name == 'value', 'an info')
  end subroutine

  subroutine forget(comm, key, value, state, ierror)
    HANDLE(MPI_Comm) :: comm
    integer :: key, ierror
    integer(8) :: value, state
    deleted = value + state
    ierror = 0
  end subroutine

  subroutine on_error(comm, code)
    HANDLE(MPI_Comm) :: comm
    integer :: code
    if (comm == MPI_COMM_WORLD) call MPI_Error_class(code, handled, e)
  end subroutine

  subroutine callbacks
    HANDLE(MPI_Comm) :: copy
    HANDLE(MPI_Errhandler) :: handler
    character(MPI_MAX_ERROR_STRING) :: text
    integer(8), parameter :: large = 2_8**40
    integer(8) :: value
    integer :: key, code, length
    logical :: found
    call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, value, found, e)
    call expect(found .and. value >= 32767 .and. value <= huge(0), 'a predefined attribute')
    call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, forget, key, 5_8, e)
    call MPI_Comm_set_attr(MPI_COMM_WORLD, key, large, e)
    call MPI_Comm_dup(MPI_COMM_WORLD, copy, e)
    call MPI_Comm_get_attr(copy, key, value, found, e)
    call MPI_Comm_free(copy, e)
    call expect(found .and. value == large .and. deleted == large + 5 .and. copy == MPI_COMM_NULL, 'an attribute')
    call MPI_Comm_create_errhandler(on_error, handler, e)
    call MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler, e)
    call MPI_Send(me, 1, MPI_INTEGER, ranks, 0, MPI_COMM_WORLD, code)
    call MPI_Error_string(code, text, length, e)
    call expect(handled == MPI_ERR_RANK .and. length == len_trim(text), 'an error')
  end subroutine

  subroutine files_and_windows
    HANDLE(MPI_File) :: file
    HANDLE(MPI_Datatype) :: row
    HANDLE(MPI_Win) :: window
    type(c_ptr) :: base
    integer, pointer, volatile :: cell
    integer :: pair(2)
    integer(8) :: flavor
    logical :: found
    call MPI_Type_create_subarray(2, [ranks, 2], [1, 2], [me, 0], MPI_ORDER_FORTRAN, MPI_INTEGER, row, e)
    call MPI_Type_commit(row, e)
    call MPI_File_open(MPI_COMM_WORLD, 'rows ', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file, e)
    call MPI_File_set_view(file, 0_8, MPI_INTEGER, row, 'native', MPI_INFO_NULL, e)
    call MPI_File_write_all(file, [me, -1], 2, MPI_INTEGER, MPI_STATUS_IGNORE, e)
    call MPI_File_close(file, e)
    call MPI_Barrier(MPI_COMM_WORLD, e)
    call MPI_File_open(MPI_COMM_WORLD, 'rows', MPI_MODE_RDWR, MPI_INFO_NULL, file, e)
    call MPI_File_read_at(file, 4_8 * (ranks - 1), pair, 2, MPI_INTEGER, MPI_STATUS_IGNORE, e)
    call MPI_File_close(file, e)
    call expect(all(pair == [ranks - 1, -1]) .and. file == MPI_FILE_NULL, 'a file')
    call MPI_Win_allocate(4_8, 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, window, e)
    call c_f_pointer(base, cell)
    call MPI_Win_fence(0, window, e)
    call MPI_Put(me, 1, MPI_INTEGER, next, 0_8, 1, MPI_INTEGER, window, e)
    call MPI_Win_fence(0, window, e)
    call MPI_Win_get_attr(window, MPI_WIN_CREATE_FLAVOR, flavor, found, e)
    call expect(cell == previous .and. flavor == MPI_WIN_FLAVOR_ALLOCATE, 'a window')
    call MPI_Win_free(window, e)
  end subroutine

  subroutine check_all() bind(c)
    integer :: provided
    call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, e)
    call MPI_Comm_rank(MPI_COMM_WORLD, me, e)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks, e)
    next = modulo(me + 1, ranks)
    previous = modulo(me - 1, ranks)
    call expect(provided >= MPI_THREAD_FUNNELED .and. MPI_Wtick() > 0 .and. MPI_Wtick() < 1, 'the environment')
    call requests
    call collectives
    call texts
    call files_and_windows
    call callbacks
    call MPI_Finalize(e)
    if (wrong > 0) stop 1
    if (me == 0) print '(a)', 'all is right'
  end subroutine
end module

program bindings
  use checks
  call check_all
end program
