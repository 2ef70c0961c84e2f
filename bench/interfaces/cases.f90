! The cases of ratios.py in Fortran.
program cases
  use, intrinsic :: iso_fortran_env
  use cairn
  implicit none
  real(real64), allocatable, target :: ours(:, :, :, :), theirs(:, :, :, :)
  character(16), allocatable :: keys(:)
  character(4096) :: words(6)
  type(cairn_reads) :: reads
  type(cairn_regions) :: regions
  type(cairn_array) :: field
  type(cairn_store) :: store
  type(cairn_run) :: run
  type(cairn_transaction) :: tx
  type(cairn_version) :: version
  integer(int64) :: started
  integer :: unit, i, blocks, nz, ny, nx

  do i = 1, size(words)
    call get_command_argument(i, words(i))
  end do
  read (words(3), *) blocks
  read (words(4), *) nz
  read (words(5), *) ny
  read (words(6), *) nx
  allocate (ours(nx, ny, nz, blocks), keys(blocks))
  open (newunit=unit, file=words(2), access='stream', action='read')
  read (unit) ours
  close (unit)
  allocate (theirs, source=-ours)
  write (keys, '("block/", i7)') (1000000 + i, i=0, blocks - 1)
  call cairn_connect(store)
  call cairn_open_run(store, trim(words(1)), run)
  call cairn_begin(run, 1, tx)
  call cairn_commit(tx)

  call dense()
  call ghosted()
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
    if (index(name, 'put') > 0) call cairn_commit(tx)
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

  subroutine dense()
    call start_writing(2)
    do i = 1, blocks
      call cairn_put(tx, keys(i), ours(:, :, :, i))
    end do
    call finish('put')
    call start_reading(2)
    do i = 1, blocks
      call cairn_add(reads, keys(i), theirs(:, :, :, i))
    end do
    call cairn_get_many(version, reads)
    call finish('get_many')
    call check(ours, theirs)
    call start_reading(2)
    do i = 1, blocks
      call cairn_get(version, keys(i), theirs(:, :, :, i))
    end do
    call finish('get')
    call check(ours, theirs)
  end subroutine

  subroutine ghosted()
    call start_writing(3)
    do i = 1, blocks
      call cairn_put(tx, keys(i), ours(2:nx - 1, 2:ny - 1, 2:nz - 1, i))
    end do
    call finish('put_section')
    call start_reading(3)
    do i = 1, blocks
      call cairn_add(reads, keys(i), theirs(2:nx - 1, 2:ny - 1, 2:nz - 1, i))
    end do
    call cairn_get_many(version, reads)
    call finish('get_sections')
    call check(ours(2:nx - 1, 2:ny - 1, 2:nz - 1, :), theirs(2:nx - 1, 2:ny - 1, 2:nz - 1, :))

    call start_writing(4)
    do i = 1, blocks
      call cairn_put_box(tx, 'field', ours(:, :, :, i), [0, 0, (i - 1) * (nz - 2)], ghost=1)
    end do
    call finish('put_box')
    call start_reading(4)
    do i = 1, blocks
      call cairn_add(regions, theirs(:, :, :, i), [0, 0, (i - 1) * (nz - 2)], ghost=1)
    end do
    call cairn_open_array(version, 'field', field)
    call cairn_read_many(field, regions)
    call cairn_close(field)
    call finish('read_boxes')
    call check(ours(2:nx - 1, 2:ny - 1, 2:nz - 1, :), theirs(2:nx - 1, 2:ny - 1, 2:nz - 1, :))
  end subroutine

end program
