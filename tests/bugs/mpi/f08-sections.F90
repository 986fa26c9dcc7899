! Makes each kind of call on random array sections, and again on contiguous copies that plain assignment fills and empties.
! Nothing may differ, inside the sections or around them. The arguments are a seed and a number of rounds.
module calls
  use mpi_f08
  implicit none
  integer, parameter :: kinds = 41
  integer :: me, n, left, right, exposed(2000)
  type(MPI_Comm) :: world, ring
  type(MPI_Win) :: window
  type(MPI_File) :: file
  type(MPI_Op) :: own_op
  ! The third integer and then the first, of three.
  type(MPI_Datatype) :: holed
contains
  subroutine combine(from, into, items, datatype)
    use iso_c_binding
    type(c_ptr), value :: from, into
    integer :: items
    type(MPI_Datatype) :: datatype
    integer, pointer :: a(:, :), b(:, :)
    call c_f_pointer(from, a, [3, items])
    call c_f_pointer(into, b, [3, items])
    b(::2, :) = 2 * a(::2, :) - b(::2, :)
  end subroutine

#define FORMS(blocking, immediate, persistent) \
  if (form == 0) call blocking(ARGUMENTS); \
  if (form == 1) call immediate(ARGUMENTS, q(1)); \
  if (form == 2) call persistent(ARGUMENTS, MPI_INFO_NULL, p(1))

  ! `s` and `r` have at least `room` integers.
  subroutine perform(kind, form, is_holed, room, s, r)
    integer, intent(in) :: kind, form, room
    logical, intent(in) :: is_holed
    integer, asynchronous :: s(..), r(..)
    integer, asynchronous :: counts(n), places(n), bytes(n), eaches(n)
    integer(MPI_ADDRESS_KIND), asynchronous :: wide(n)
    integer(MPI_ADDRESS_KIND) :: at, size
    integer :: c, each, i, position
    type(MPI_Datatype), asynchronous :: t, types(n)
    type(MPI_Request) :: q(2), p(2)
    type(MPI_Message) :: message
    type(MPI_Op) :: op
    t = merge(holed, MPI_INTEGER, is_holed)
    op = merge(own_op, MPI_SUM, is_holed)
    c = room / merge(3, 1, is_holed)
    each = c / n
    counts = [(max(each - mod(i, 2), 0), i = 1, n)]
    places = [((n - i) * each, i = 1, n)]
    bytes = places * merge(12, 4, is_holed)
    wide = bytes; eaches = each; types = t; q = MPI_REQUEST_NULL; p = q; position = 0; at = 0; size = 4 * room
    select case (kind)
    case (1)
      call MPI_Sendrecv(s, c, t, right, 0, r, c, t, left, 0, world, MPI_STATUS_IGNORE)
    case (2)
      call MPI_Irecv(r, int(c, MPI_COUNT_KIND), t, left, 0, world, q(1))
      call MPI_Issend(s, int(each, MPI_COUNT_KIND), t, right, 0, world, q(2))
    case (3)
      call MPI_Recv_init(r, c, t, left, 0, world, p(1))
      call MPI_Send_init(s, c, t, right, 0, world, p(2))
    case (4)
      call MPI_Sendrecv_replace(r, c, t, right, 0, left, 0, world, MPI_STATUS_IGNORE)
    case (5)
      call MPI_Isend(s, max(4 * room - form, 0), MPI_BYTE, right, 0, world, q(1))
      call MPI_Mprobe(left, 0, world, message, MPI_STATUS_IGNORE)
      call MPI_Imrecv(r, 4 * room, MPI_BYTE, message, q(2))
    case (6)
      call MPI_Precv_init(r, n, int(each, MPI_COUNT_KIND), t, left, 0, world, MPI_INFO_NULL, p(1))
      call MPI_Psend_init(s, n, int(each, MPI_COUNT_KIND), t, right, 0, world, MPI_INFO_NULL, p(2))
    case (7)
#define ARGUMENTS r, c, t, 1, world
      FORMS(MPI_Bcast, MPI_Ibcast, MPI_Bcast_init)
    case (8)
#define ARGUMENTS s, each, t, r, each, t, 1, world
      FORMS(MPI_Gather, MPI_Igather, MPI_Gather_init)
    case (9)
      FORMS(MPI_Scatter, MPI_Iscatter, MPI_Scatter_init)
    case (10)
#define ARGUMENTS s, counts(me + 1), t, r, counts, places, t, 0, world
      FORMS(MPI_Gatherv, MPI_Igatherv, MPI_Gatherv_init)
    case (11)
#define ARGUMENTS s, counts, places, t, r, counts(me + 1), t, 0, world
      FORMS(MPI_Scatterv, MPI_Iscatterv, MPI_Scatterv_init)
    case (12)
#define ARGUMENTS s, each, t, r, each, t, ring
      FORMS(MPI_Allgather, MPI_Iallgather, MPI_Allgather_init)
    case (13)
      FORMS(MPI_Alltoall, MPI_Ialltoall, MPI_Alltoall_init)
    case (14)
      FORMS(MPI_Neighbor_allgather, MPI_Ineighbor_allgather, MPI_Neighbor_allgather_init)
    case (15)
      FORMS(MPI_Neighbor_alltoall, MPI_Ineighbor_alltoall, MPI_Neighbor_alltoall_init)
    case (16)
#define ARGUMENTS MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, r, each, t, world
      FORMS(MPI_Allgather, MPI_Iallgather, MPI_Allgather_init)
    case (17)
      FORMS(MPI_Alltoall, MPI_Ialltoall, MPI_Alltoall_init)
    case (18)
#define ARGUMENTS s, counts(me + 1), t, r, counts, places, t, world
      FORMS(MPI_Allgatherv, MPI_Iallgatherv, MPI_Allgatherv_init)
    case (19)
#define ARGUMENTS s, eaches, places, t, r, eaches, places, t, ring
      FORMS(MPI_Alltoallv, MPI_Ialltoallv, MPI_Alltoallv_init)
    case (20)
      FORMS(MPI_Neighbor_alltoallv, MPI_Ineighbor_alltoallv, MPI_Neighbor_alltoallv_init)
    case (21)
#define ARGUMENTS s, eaches, bytes, types, r, eaches, bytes, types, world
      FORMS(MPI_Alltoallw, MPI_Ialltoallw, MPI_Alltoallw_init)
    case (22)
#define ARGUMENTS s, eaches, wide, types, r, eaches, wide, types, ring
      FORMS(MPI_Neighbor_alltoallw, MPI_Ineighbor_alltoallw, MPI_Neighbor_alltoallw_init)
    case (23)
#define ARGUMENTS s, r, c, t, op, 1, world
      FORMS(MPI_Reduce, MPI_Ireduce, MPI_Reduce_init)
    case (24)
#define ARGUMENTS s, r, c, t, op, world
      FORMS(MPI_Allreduce, MPI_Iallreduce, MPI_Allreduce_init)
    case (25)
      FORMS(MPI_Exscan, MPI_Iexscan, MPI_Exscan_init)
    case (26)
#define ARGUMENTS MPI_IN_PLACE, r, c, t, op, world
      FORMS(MPI_Allreduce, MPI_Iallreduce, MPI_Allreduce_init)
    case (27)
      FORMS(MPI_Scan, MPI_Iscan, MPI_Scan_init)
    case (28)
#define ARGUMENTS s, r, counts, t, op, world
      FORMS(MPI_Reduce_scatter, MPI_Ireduce_scatter, MPI_Reduce_scatter_init)
    case (29)
#define ARGUMENTS MPI_IN_PLACE, r, each, t, op, world
      FORMS(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, MPI_Reduce_scatter_block_init)
    case (30)
      call MPI_Reduce_local(s, r, c, t, op)
    case (31)
      call MPI_Pack(s, each, t, r, 4 * room, position, world)
      call MPI_Pack(s, each, t, r, 4 * room, position, world)
    case (32)
      call MPI_Unpack(s, 4 * room, position, r, c, t, world)
    case (33)
      call MPI_Pack_external('external32 ', s, room / 2, MPI_INTEGER8, r, size, at)
    case (34)
      call MPI_Unpack_external('external32', s, size, at, r, room / 2, MPI_INTEGER8)
    case (35:38)
      c = min(c, 600)
      exposed = [(i, i = 1, 2000)]
      call MPI_Win_fence(0, window)
      if (kind == 35) call MPI_Put(s, c, t, right, at, c, t, window)
      if (kind == 36) call MPI_Accumulate(s, c, t, right, at, c, t, MPI_SUM, window)
      call MPI_Win_fence(0, window)
      if (kind <= 36) call MPI_Get(r, c, t, left, at, c, t, window)
      if (kind == 37) call MPI_Get_accumulate(s, c, t, r, c, t, right, at, c, t, MPI_SUM, window)
      if (kind == 38 .and. room > 1) call MPI_Fetch_and_op(s, r, MPI_INTEGER8, right, at, MPI_SUM, window)
      call MPI_Win_fence(0, window)
    case (39)
      call MPI_File_write_at(file, 0_MPI_OFFSET_KIND, s, c, t, MPI_STATUS_IGNORE)
      call MPI_File_iread_at_all(file, 0_MPI_OFFSET_KIND, r, c, t, q(1))
    case (40)
      call MPI_File_write_at_all_begin(file, 0_MPI_OFFSET_KIND, s, c, t)
      call MPI_File_write_at_all_end(file, s, MPI_STATUS_IGNORE)
      call MPI_File_read_at(file, 0_MPI_OFFSET_KIND, r, c, t, MPI_STATUS_IGNORE)
    case (41)
      call MPI_Isendrecv(s, c, t, me, 0, r, c, t, me, 0, world, q(1))
    end select
    call MPI_Waitall(2, q, MPI_STATUSES_IGNORE)
    c = count(p%MPI_VAL /= MPI_REQUEST_NULL%MPI_VAL)
    do i = 1, merge(2, 0, c > 0)
      call MPI_Startall(c, p)
      if (kind == 6) call MPI_Pready_range(0, n - 1, p(2))
      call MPI_Waitall(c, p, MPI_STATUSES_IGNORE)
    end do
    do i = 1, c
      call MPI_Request_free(p(i))
    end do
  end subroutine
end module

program sections
  use calls
  implicit none
  integer(8) :: state
  integer :: rounds, round, kind
  character(len=20) :: word
  call get_command_argument(1, word); read (word, *) state
  call get_command_argument(2, word); read (word, *) rounds
  call MPI_Init()
  world = MPI_COMM_WORLD
  call MPI_Comm_rank(world, me)
  call MPI_Comm_size(world, n)
  call MPI_Cart_create(world, 1, [n], [.true.], .false., ring)
  call MPI_Cart_shift(ring, 0, 1, left, right)
  call MPI_Type_indexed(2, [1, 1], [2, 0], MPI_INTEGER, holed)
  call MPI_Type_commit(holed)
  call MPI_Op_create(combine, .false., own_op)
  call MPI_Win_create(exposed, 8000_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, world, window)
  call MPI_File_open(MPI_COMM_SELF, 'data-' // achar(97 + me), MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file)
  call as_they_are_written()
  do round = 1, rounds
    do kind = 1, kinds
      ! Long vectors take other algorithms.
      call compare(kind, merge(2000, 7, round == 1))
    end do
  end do
  call refusals()
  call MPI_File_close(file)
  call MPI_Win_free(window)
  if (me == 0) print '(a)', 'all is right'
  call MPI_Finalize()
contains
  ! From 0 to `limit` - 1, and alike on all ranks.
  integer function random(limit)
    integer, intent(in) :: limit
    state = mod(48271 * state, 2147483647_8)
    random = int(mod(state, int(limit, 8)))
  end function

  subroutine require(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print '(2a)', 'WRONG: ', what
    flush (6)
    call MPI_Abort(world, 1)
  end subroutine

  function section(array)
    integer, target :: array(:, :, :, :)
    integer, pointer :: section(:, :, :, :)
    integer :: d, t(3, 4)
    do d = 1, 4
      t(:, d) = [1, size(array, d), 1]
      if (random(3) > 0) t(:, d) = t(:, d) + [random(3), -random(3), random(3)]
      if (random(4) == 0) t(:, d) = [t(2, d), t(1, d), -t(3, d)]
    end do
    section => array(t(1, 1):t(2, 1):t(3, 1), t(1, 2):t(2, 2):t(3, 2), t(1, 3):t(2, 3):t(3, 3), t(1, 4):t(2, 4):t(3, 4))
  end function

  subroutine compare(kind, rows)
    integer, intent(in) :: kind, rows
    integer, allocatable, target, asynchronous :: a(:, :, :, :), b(:, :, :, :), got(:, :, :, :), s_copy(:), r_copy(:)
    integer, pointer, asynchronous :: s(:, :, :, :), r(:, :, :, :)
    integer :: i, form, room
    logical :: is_holed
    character(len=100) :: what
    a = reshape([(i + 1000000 * me, i = 1, rows * 120)], [rows, 6, 5, 4])
    b = -a
    s => section(a)
    r => section(b)
    s_copy = [s]
    r_copy = [r]
    form = random(3)
    is_holed = random(3) == 0
    room = max(min(size(s), size(r)) - random(3), 0)
    call perform(kind, form, is_holed, room, s, r)
    got = b
    b = -a
    call perform(kind, form, is_holed, room, s_copy, r_copy)
    r = reshape(r_copy, shape(r))
    write (what, '(*(g0, 1x))') 'round', round, 'kind', kind, 'form', form, is_holed, shape(s), 'into', shape(r)
    call require(all(got == b), trim(what))
  end subroutine

#define SHIFT(from, to, items, t) call MPI_Sendrecv(from, items, t, me, 0, to, items, t, me, 0, world, MPI_STATUS_IGNORE)

  subroutine of_assumed_size(from, to)
    integer :: from(2, *), to(*)
    SHIFT(from, to, 6, MPI_INTEGER)
  end subroutine

  ! The compiler describes each of these in its own way.
  subroutine as_they_are_written()
    type cell
      real(8) :: depth
      integer :: id, tags(2)
    end type
    type(cell), target :: cells(4)
    integer, pointer :: ids(:)
    integer :: i, u(4, 4, 4), v(4, 4, 4), deep(3, 2, 2, 2, 2, 2, 2, 2), flat(256)
    character(len=5) :: names(3), letters(3)
    u = reshape([(i, i = 1, 64)], shape(u)); v = u
    SHIFT(u(3, :, :), u(1, :, :), 16, MPI_INTEGER)
    v(1, :, :) = v(3, :, :)
    call require(all(u == v), 'a plane')
    call MPI_Allreduce(MPI_IN_PLACE, u(2, :, 1), 4, MPI_INTEGER, MPI_SUM, world)
    v(2, :, 1) = n * v(2, :, 1)
    call require(all(u == v), 'a row in place')
    SHIFT(transpose(u(:, :, 2)), u(:, 1, :), 16, MPI_INTEGER)
    v(:, 1, :) = transpose(v(:, :, 2))
    call require(all(u == v), 'a transpose')
    SHIFT(u(1, [4, 1], 1) + 1, flat, 2, MPI_INTEGER)
    call require(all(flat(:2) == u(1, [4, 1], 1) + 1), 'an expression')
    SHIFT(cshift(u, me + 1), flat, 64, MPI_INTEGER)
    call require(all(flat(:64) == [cshift(u, me + 1)]), 'the result of a function')
    call of_assumed_size(u, flat)
    call require(all(flat(:6) == [u(:, 1, 1), u(:2, 2, 1)]), 'an assumed size')
    deep = reshape([(i, i = 1, 384)], shape(deep))
    SHIFT(deep(::2, 2:1:-1, :, :, 2:1:-1, :, :, 2:1:-1), flat, 256, MPI_INTEGER)
    call require(all(flat == [deep(::2, 2:1:-1, :, :, 2:1:-1, :, :, 2:1:-1)]), 'eight dimensions')
    cells = [(cell(i, 10 * i, [-i, i]), i = 1, 4)]
    ids => cells%id
    SHIFT(ids, flat, 4, MPI_INTEGER)
    call require(all(flat(:4) == [10, 20, 30, 40]), 'a pointer to a component')
    SHIFT(cells(4:1:-1)%id, cells%tags(2), 4, MPI_INTEGER)
    call require(all(cells%tags(2) == [40, 30, 20, 10]) .and. all(cells%tags(1) == -cells%depth), 'a component')
    names = ['abcde', 'fghij', 'klmno']; letters = '.....'
    SHIFT(names(::2), letters(3:1:-2), 10, MPI_CHARACTER)
    call require(all(letters == ['klmno', '.....', 'abcde']), 'strings')
    SHIFT(names(:)(2:3), letters(:)(4:5), 6, MPI_CHARACTER)
    call require(all(letters == ['klmbc', '...gh', 'abclm']), 'substrings')
  end subroutine

  subroutine refusals()
    integer :: m(4, 4), code
    type(MPI_Win) :: none
    m = 7
    call MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN)
    call MPI_Allgather([1, 2, 3], 3, MPI_INTEGER, m(1, :), 3, MPI_INTEGER, world, code)
    call require(code == MPI_ERR_COUNT .and. all(m == 7), 'a section that is too short')
    call MPI_Win_create(m(1, :), 16_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, world, none, code)
    call require(code == MPI_ERR_BUFFER, 'a window with gaps')
  end subroutine
end program
