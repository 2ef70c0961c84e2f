! Native arrays of every kind, rank and stride as blocks.
module streams
  use checks
  implicit none
  integer :: sent = 0, seen = 0
  character(:), allocatable :: keys
contains
  subroutine count_up(bytes, filled)
    integer(int8), intent(out) :: bytes(:)
    integer, intent(out) :: filled
    integer :: i
    filled = min(size(bytes), 300000 - sent)
    bytes(:filled) = [(int(mod(sent + i, 101), int8), i=1, filled)]
    sent = sent + filled
  end subroutine

  subroutine expect_count(bytes)
    integer(int8), intent(in) :: bytes(:)
    integer :: i
    call check(all(bytes == [(mod(seen + i, 101), i=1, size(bytes))]), 'streamed bytes')
    seen = seen + size(bytes)
  end subroutine

  subroutine note_key(block)
    type(cairn_block_info), intent(in) :: block
    keys = keys//block%key//' '
  end subroutine
end module

program blocks
  use streams
  implicit none

  call start('fortran-blocks')
  call kinds()
  call ranks()
  call sections()
  call components()
  call strings()
  call many()
  call streaming()

contains

  subroutine expect_layout(key, type, shape)
    character(*), intent(in) :: key
    integer, intent(in) :: type, shape(:)
    type(cairn_block_info) :: block
    call cairn_stat(version, key, block)
    call check(block%type == type .and. size(block%shape) == size(shape), 'the type and rank of '//key)
    call check(all(block%shape == shape), 'the shape of '//key)
  end subroutine

  subroutine kinds()
    integer(int8) :: i1(2)
    integer(int16) :: i2(2)
    integer(int32) :: i4
    integer(int64) :: i8(2)
    real(real32) :: r4(2)
    real(real64) :: r8(2)
    complex(real32) :: c4
    complex(real64) :: c8(3)
    logical :: flags(2)
    logical(1) :: bools(2)
    complex(real32) :: pairs(2, 3)

    call cairn_begin(run, 1, tx)
    call cairn_put(tx, 'i1', [-1_int8, 2_int8])
    call cairn_put(tx, 'i2', [-1_int16, 2_int16])
    call cairn_put(tx, 'i4', 6 * 7)
    call cairn_put(tx, 'i8', [huge(i8), 2_int64])
    call cairn_put(tx, 'r4', [0.5, 2.0])
    call cairn_put(tx, 'r8', [0.1d0, 2d0])
    call cairn_put(tx, 'c4', (1.0, 2.0))
    call cairn_put(tx, 'c8', [(1d0, 2d0), (3d0, 4d0), (5d0, 6d0)])
    call cairn_put(tx, 'flags', [.true., .false.])
    call cairn_put(tx, 'bools', [.true._1, .false._1])
    call cairn_put(tx, 'pairs', reshape([(real(i4), i4 = 1, 12)], [2, 2, 3]))
    call cairn_put(tx, 'empty', r8(2:1))
#ifdef __GFC_REAL_16__
    call cairn_put(tx, 'r16', [0.1_real128, 2.0_real128])
#endif
#ifdef __GFC_REAL_10__
    call cairn_put(tx, 'r10', [0.1_10, 2.0_10])
    call cairn_put_box(tx, 'r10', [0.1_10, 2.0_10], [1])
#endif
    call commit_and_open()

    call cairn_get(version, 'i1', i1)
    call cairn_get(version, 'i2', i2)
    call cairn_get(version, 'i4', i4)
    call cairn_get(version, 'i8', i8)
    call check(all(i1 == [-1, 2]) .and. all(i2 == [-1, 2]) .and. i4 == 42 .and. i8(1) == huge(i8), 'integers')
    call cairn_get(version, 'r4', r4)
    call cairn_get(version, 'r8', r8)
    call cairn_get(version, 'empty', r8(2:1))
    call check(all(r4 == [0.5, 2.0]) .and. all(r8 == [0.1d0, 2d0]), 'reals')
    call cairn_get(version, 'c4', c4)
    call cairn_get(version, 'c8', c8(3:1:-1))
    call check(c4 == (1.0, 2.0) .and. all(c8 == [(5d0, 6d0), (3d0, 4d0), (1d0, 2d0)]), 'complex numbers')
    call cairn_get(version, 'c8', c8(1), first=2)
    call check(c8(1) == (3d0, 4d0), 'one complex element')
    call cairn_get(version, 'flags', flags)
    call check(flags(1) .and. .not. flags(2), 'logicals')
    call cairn_get(version, 'bools', bools)
    call check(logical(bools(1) .and. .not. bools(2)), 'logicals of a byte')
    call cairn_get(version, 'pairs', pairs)
    call check(pairs(2, 3) == (11.0, 12.0), 'complex numbers that were saved as pairs')
    call expect_layout('i1', cairn_i8, [2])
    call expect_layout('i2', cairn_i16, [2])
    call expect_layout('i4', cairn_i32, [integer ::])
    call expect_layout('i8', cairn_i64, [2])
    call expect_layout('r4', cairn_f32, [2])
    call expect_layout('c8', cairn_c128, [3])
    call expect_layout('bools', cairn_bool, [2])
    call expect_layout('empty', cairn_f64, [0])
#ifdef __GFC_REAL_16__
    block
      real(real128) :: r16(2)
#ifdef __GFC_REAL_10__
      real(10) :: r10(2)
      type(cairn_array) :: array
#endif
      call cairn_get(version, 'r16', r16)
      call check(all(r16 == [0.1_real128, 2.0_real128]), 'real128')
      call expect_layout('r16', cairn_f128_bytes, [16, 2])
      call cairn_get(version, 'r16', r8, first=1, stat=stat, errmsg=message)
      call failed(cairn_invalid, 'holds 128-bit reals, not 64-bit reals')
#ifdef __GFC_REAL_10__
      call cairn_get(version, 'r10', r16, stat=stat, errmsg=message)
      call failed(cairn_invalid, 'holds 80-bit reals, not 128-bit reals')
      call cairn_get(version, 'r10', r10(2:1:-1))
      call check(all(r10 == [2.0_10, 0.1_10]), 'real(10)')
      call cairn_open_array(version, 'r10', array)
      call cairn_read(array, r16, [1], stat=stat, errmsg=message)
      call failed(cairn_invalid, 'f80_bytes, not f128_bytes')
      call cairn_read(array, r10, [1])
      call check(all(r10 == [0.1_10, 2.0_10]), 'an array of real(10)')
#endif
    end block
#endif
  end subroutine

  subroutine ranks()
    integer :: eight(2, 1, 2, 1, 2, 1, 2, 3), fifteen(3, 1, 1, 1, 1, 1, 1, 2, 1, 1, 1, 1, 1, 1, 0:3), &
      flat(48), i

    eight = reshape([(i, i=1, 48)], shape(eight))
    fifteen = reshape([(i, i=1, 24)], shape(fifteen))
    call cairn_begin(run, 2_int8, tx)
    call cairn_put(tx, 'eight', eight)
    call cairn_put(tx, 'fifteen', fifteen(::2, :, :, :, :, :, :, :, :, :, :, :, :, :, 1::2))
    call commit_and_open()
    call expect_layout('eight', cairn_i32, shape(eight))
    call expect_layout('fifteen', cairn_i32, [integer ::])
    call cairn_get(version, 'eight', flat)
    call check(all(flat == [(i, i=1, 48)]), 'rank 8')
    call cairn_get(version, 'fifteen', flat(:8))
    call check(all(flat(:8) == [7, 9, 10, 12, 19, 21, 22, 24]), 'rank 15')
  end subroutine

  subroutine sections()
    real(real64), allocatable, target :: u(:, :, :), back(:, :, :)
    real(real64) :: plane(14, 7), turned(7, 14)
    real(real64), pointer :: view(:, :)
    integer :: i

    allocate (u(-1:12, 0:6, 5:9), back(-1:12, 0:6, 5:9))
    u = reshape([(i, i=1, size(u))], shape(u))
    view(100:, -100:) => u(::3, 3, :)
    call cairn_begin(run, 3_int64, tx)
    call cairn_put_borrowed(tx, 'whole', u)
    call cairn_put(tx, 'inside', u(1:10, 1:5, 6:8))
    call cairn_put_borrowed(tx, 'backwards', u(12:-1:-2, :, 9:5:-1))
    call cairn_put(tx, 'turned', transpose(u(:, :, 7)))
    call cairn_put(tx, 'view', view)
    call cairn_put(tx, 'picked', u([3, -1], 0, 5))
    call put_through_dummy(u(:, ::2, 6))
    call commit_and_open()

    call expect_layout('inside', cairn_f64, [10, 5, 3])
    back = 0
    call cairn_get(version, 'inside', back(1:10, 1:5, 6:8))
    call check(all(back(1:10, 1:5, 6:8) == u(1:10, 1:5, 6:8)) .and. count(back /= 0) == 150, 'an interior')
    call cairn_get(version, 'backwards', back(:5, :, :))
    call check(all(back(:5, :, :) == u(12:-1:-2, :, 9:5:-1)), 'negative strides')
    call cairn_get(version, 'turned', turned)
    call check(all(turned == transpose(u(:, :, 7))), 'a transpose')
    call cairn_get(version, 'view', plane(:5, :5))
    call check(all(plane(:5, :5) == view), 'a pointer')
    call cairn_get(version, 'picked', plane(1, :2))
    call check(all(plane(1, :2) == [5, 1]), 'a vector subscript')
    call cairn_get(version, 'dummy', plane(:, :4))
    call check(all(plane(:, :4) == u(:, ::2, 6)), 'an assumed shape')
    call cairn_get(version, 'whole', plane, first=99)
    call check(all(plane == u(:, :, 6)), 'a part of a block')
    call cairn_get(version, 'whole', back)
    call check(all(back == u), 'lower bounds')
  end subroutine

  subroutine put_through_dummy(values)
    real(real64), intent(in) :: values(5:, 7:)
    call cairn_put(tx, 'dummy', values)
  end subroutine

  !> Compilers are apt to copy one component of an array of structures, or to lose its stride.
  subroutine components()
    type :: particle
      integer :: tag
      real(real64) :: x
      character(3) :: name
    end type
    type(particle), target :: ours(4), back(4)
    real(real64), pointer :: xs(:)
    real(real64) :: plain(4)
    type(cairn_reads) :: reads
    integer :: i

    ours = [(particle(i, 0.5d0 * i, 'p'//achar(48 + i)), i=1, 4)]
    xs => ours%x
    call cairn_begin(run, 4, tx)
    call cairn_put(tx, 'tag', ours%tag)
    call cairn_put(tx, 'name', ours%name)
    call cairn_put(tx, 'x', xs)
    call put_through_pointer(xs)
    call commit_and_open()

    back = particle(0, 0, '')
    call cairn_get(version, 'tag', back%tag)
    call cairn_get(version, 'name', back%name)
    call cairn_get(version, 'x', plain)
    call check(all(back%tag == ours%tag .and. back%name == ours%name .and. plain == ours%x), 'components')
    call cairn_add(reads, 'x', back%x, stat=stat, errmsg=message)
#ifdef __GFORTRAN__
    call failed(cairn_invalid, 'gfortran cannot pass a component')
#else
    call cairn_get_many(version, reads)
    call cairn_get(version, 'pointer', plain)
    call check(all(back%x == ours%x .and. plain == ours%x), 'pointers to components')
#endif
  end subroutine

  subroutine put_through_pointer(values)
    real(real64), pointer, intent(in) :: values(:)
    call cairn_put(tx, 'pointer', values, stat, message)
#ifdef __GFORTRAN__
    call failed(cairn_invalid, 'gfortran cannot pass a component')
#endif
  end subroutine

  subroutine strings()
    character(20) :: padded = 'a key'
    character(3), target :: names(3) = ['abc', 'de ', 'f  '], back(2)
    character(:), allocatable :: text

    call cairn_begin(run, 5, tx)
    call cairn_put(tx, padded, trim(padded)//'''s text ')
    call cairn_put_borrowed(tx, 'names', names(::2))
    call cairn_put(tx, 'nothing', '')
    call commit_and_open()
    call cairn_get_text(version, 'a key', text)
    call check(text == 'a key''s text' .and. len(text) == 13, 'a text')
    call cairn_get_text(version, 'nothing', text)
    call check(len(text) == 0, 'an empty text')
    call cairn_get(version, 'names', back)
    call check(all(back == ['abc', 'f  ']), 'strings')
  end subroutine

  subroutine many()
    integer, parameter :: n = 700
    integer, allocatable, target :: boxes(:, :, :)
    type(cairn_block_info), allocatable :: listed(:)
    type(cairn_reads) :: reads
    character(30) :: key
    integer :: i

    allocate (boxes(0:65, 0:65, n))
    call cairn_begin(run, 6, tx)
    call cairn_put(tx, 'other', 1)
    do i = 1, n
      write (key, '(a, i4.4, a)') 'box/', i, repeat('x', mod(i, 17))
      boxes(:, :, i) = i
      call cairn_put(tx, key, boxes(1:64, 1:64, i))
    end do
    call commit_and_open()

    boxes = 0
    call cairn_list_blocks(version, listed, 'box/')
    call check(size(listed) == n .and. all(listed%size == 4 * 64 * 64), 'the listing')
    do i = 1, n
      call cairn_add(reads, listed(i)%key, boxes(1:64, 1:64, i))
    end do
    call cairn_get_many(version, reads)
    call check(all([(all(boxes(1:64, 1:64, i) == i), i=1, n)]) .and. count(boxes /= 0) == n * 64 * 64, 'many')
    boxes = 0
    call cairn_get_many(version, reads)
    call check(all(boxes == 0), 'the reads are done once')
    call cairn_list_blocks(version, listed, 'none')
    call check(size(listed) == 0, 'an empty listing')
  end subroutine

  subroutine streaming()
    call cairn_begin(run, 7, tx, base=5)
    call cairn_erase(tx, 'names')
    call cairn_put_stream(tx, 'stream', count_up)
    call commit_and_open()
    call cairn_stream(version, 'stream', expect_count, size=1000)
    call cairn_stream(version, 'stream', expect_count, offset=1000)
    call check(seen == 300000, 'the whole stream')
    keys = ''
    call cairn_visit_blocks(version, note_key)
    call check(keys == 'a key nothing stream' .and. version%info%base == 5, 'a version on a base')
  end subroutine

end program
