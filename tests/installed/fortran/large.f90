! Two blocks of more than 2**31 elements from one rank, one of them a section. They are mostly zeros, which
! cost the cluster almost nothing. The process must never hold a second copy.
program large
  use checks
  implicit none
  integer, parameter :: rows = 65538, columns = 32771
  integer(int8), allocatable :: bytes(:, :)
  integer(int8) :: last

  allocate (bytes(rows, columns), source=0_int8)
  call start('fortran-large')
  call cairn_begin(run, 1, tx)
  call mark(1)
  call cairn_put(tx, 'whole', bytes)
  call mark(2)
  call cairn_put(tx, 'inside', bytes(2:, :))
  call commit_and_open()
  call check(version%info%bytes == (2_int64 * rows - 1) * columns, 'the size')

  call cairn_get(version, 'whole', bytes)
  call expect_marks(1)
  call cairn_get(version, 'inside', bytes(2:, :))
  call expect_marks(2)
  call cairn_get(version, 'whole', last, first=size(bytes, kind=int64))
  call check(last == marker(columns, 1), 'the last element')
  call check(peak_memory_kib() < 3 * 1024**2, 'no temporary')

contains

  integer(int8) function marker(column, seed)
    integer, intent(in) :: column, seed
    marker = int(1 + mod(column + seed, 127), int8)
  end function

  subroutine mark(seed)
    integer, intent(in) :: seed
    integer :: j
    do j = 1, columns
      bytes(rows - columns + j, j) = marker(j, seed)
    end do
  end subroutine

  !> Leaves the bytes all zero, as they must be but for the marks.
  subroutine expect_marks(seed)
    integer, intent(in) :: seed
    integer :: j
    do j = 1, columns
      call check(bytes(rows - columns + j, j) == marker(j, seed), 'a mark')
      bytes(rows - columns + j, j) = 0
      call check(iany(bytes(:, j)) == 0, 'zeros')
    end do
  end subroutine

  integer function peak_memory_kib() result(kib)
    character(100) :: line
    integer :: unit

    open (newunit=unit, file='/proc/self/status', action='read')
    line = ''
    do while (line(:6) /= 'VmHWM:')
      read (unit, '(a)') line
    end do
    read (line(8:), *) kib
    close (unit)
  end function

end program
