! The cases of languages.py in Fortran.
program cases
  use, intrinsic :: iso_fortran_env
  use cairn
  implicit none
  integer, parameter :: total = 2**26, bulk_blocks = 8, small_blocks = 200000, small_values = 32
  integer, parameter :: boxes = 1024, side = 32
  real(real64), allocatable, target :: data(:), back(:)
  character(16), allocatable :: keys(:)
  character(4096) :: path
  type(cairn_store) :: store
  type(cairn_run) :: run
  type(cairn_transaction) :: tx
  type(cairn_version) :: version
  integer(int64) :: started
  integer :: unit, i

  allocate (data(total), keys(small_blocks))
  call get_command_argument(1, path)
  open (newunit=unit, file=path, access='stream', action='read')
  read (unit) data
  close (unit)
  allocate (back, source=-data)
  write (keys, '("block/", i7)') (1000000 + i, i=0, small_blocks - 1)
  call cairn_connect(store)
  call cairn_open_run(store, 'interfaces', run)
  call cairn_begin(run, 1, tx)
  call cairn_commit(tx)

  call bulk(data, back)
  call small(data, back)
  call ghosted(data, back)
  call cairn_close(run)
  call cairn_close(store)

contains

  subroutine start_writing(id)
    integer, intent(in) :: id
    call system_clock(started)
    call cairn_begin(run, id, tx)
  end subroutine

  subroutine start_reading(id)
    integer, intent(in) :: id
    call system_clock(started)
    call cairn_open_version(run, id, version)
  end subroutine

  subroutine finish(name)
    character(*), intent(in) :: name
    integer(int64) :: now, rate
    if (index(name, 'write') > 0) call cairn_commit(tx)
    call cairn_close(version)
    call system_clock(now, rate)
    print '(a, f10.6)', name, real(now - started, real64) / rate
  end subroutine

  !> Clears what it has checked.
  impure elemental subroutine check(saved, read)
    real(real64), intent(in) :: saved
    real(real64), intent(inout) :: read
    if (saved /= read) error stop 'wrong values'
    read = 0
  end subroutine

  subroutine bulk(ours, theirs)
    real(real64), dimension(256, 256, 128, bulk_blocks) :: ours, theirs

    call start_writing(2)
    do i = 1, bulk_blocks
      call cairn_put(tx, keys(i), ours(:, :, :, i))
    end do
    call finish('bulk_write')
    call start_reading(2)
    do i = 1, bulk_blocks
      call cairn_get(version, keys(i), theirs(:, :, :, i))
    end do
    call finish('bulk_read')
    call check(ours, theirs)
  end subroutine

  subroutine small(ours, theirs)
    real(real64), dimension(small_values, small_blocks), target :: ours, theirs
    type(cairn_reads) :: reads

    call start_writing(3)
    do i = 1, small_blocks
      call cairn_put(tx, keys(i), ours(:, i))
    end do
    call finish('small_write')
    call start_reading(3)
    do i = 1, small_blocks
      call cairn_add(reads, keys(i), theirs(:, i))
    end do
    call cairn_get_many(version, reads)
    call finish('small_read_many')
    call check(ours, theirs)
    call start_reading(3)
    do i = 1, small_blocks
      associate (j => 1 + mod(i * 7919, small_blocks))
        call cairn_add(reads, keys(j), theirs(:, j))
      end associate
    end do
    call cairn_get_many(version, reads)
    call finish('small_read_queued')
    call check(ours, theirs)
    call start_reading(3)
    do i = 1, small_blocks
      call cairn_get(version, keys(i), theirs(:, i))
    end do
    call finish('small_read_each')
    call check(ours, theirs)
  end subroutine

  subroutine ghosted(ours, theirs)
    real(real64), dimension(0:side + 1, 0:side + 1, 0:side + 1, boxes), target :: ours, theirs
    type(cairn_reads) :: reads
    type(cairn_regions) :: regions
    type(cairn_array) :: field

    call start_writing(4)
    do i = 1, boxes
      call cairn_put(tx, keys(i), ours(1:side, 1:side, 1:side, i))
    end do
    call finish('section_write')
    call start_reading(4)
    do i = 1, boxes
      call cairn_add(reads, keys(i), theirs(1:side, 1:side, 1:side, i))
    end do
    call cairn_get_many(version, reads)
    call finish('section_read')
    call check(ours(1:side, 1:side, 1:side, :), theirs(1:side, 1:side, 1:side, :))

    call start_writing(5)
    do i = 1, boxes
      call cairn_put_box(tx, 'field', ours(:, :, :, i), [0, 0, (i - 1) * side], ghost=1)
    end do
    call finish('box_write')
    call start_reading(5)
    do i = 1, boxes
      call cairn_add(regions, theirs(:, :, :, i), [0, 0, (i - 1) * side], ghost=1)
    end do
    call cairn_open_array(version, 'field', field)
    call cairn_read_many(field, regions)
    call cairn_close(field)
    call finish('box_read')
    call check(ours(1:side, 1:side, 1:side, :), theirs(1:side, 1:side, 1:side, :))
  end subroutine

end program
