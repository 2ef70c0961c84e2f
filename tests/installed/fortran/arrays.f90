! Arrays in a global index space.
program arrays
  use checks
  implicit none
  integer(int64), parameter :: far = 2_int64**40
  type(cairn_array) :: array
  type cell
    real(real64) :: density = -1, energy = -2, pressure = -3
  end type

  call start('fortran-arrays')
  call write_boxes()
  call read_regions()
  call other_kinds()
  call on_a_base()
  call empty_shares()
  call components()

contains

  subroutine fill(u, lower)
    integer, intent(in) :: lower(2)
    real(real64), intent(out) :: u(lower(1):, lower(2):)
    integer :: i, j
    do concurrent(i=lower(1):ubound(u, 1), j=lower(2):ubound(u, 2))
      u(i, j) = 100 * i + j
    end do
  end subroutine

  !> Three boxes make up (-2:5, 1:9).
  subroutine write_boxes()
    real(real64) :: left(-4:7, -1:5), middle(-3:6, 4:6), right(-3:6, 6:10)

    call fill(left, lbound(left))
    call fill(middle, lbound(middle))
    call fill(right, lbound(right))
    call cairn_begin(run, 1, tx)
    call cairn_put_box(tx, 'rho', left, lbound(left), ghost=2)
    call cairn_put_box(tx, 'rho', middle, lbound(middle, kind=int64), ghost=[1, 0])
    call cairn_put_box(tx, 'rho', right(-2:5, 7:9), [-2, 7])
    call cairn_put_box(tx, 'rho', right(1:0, :), [50, 50])
    call cairn_put_box(tx, 'ids', [huge(far), 7_int64], [far])
    call cairn_put_box(tx, 'psi', [(1.0, 2.0), (3.0, 4.0), (5.0, 6.0)], [0])
    call cairn_put_box(tx, 'split', reshape([1.0, 2.0, 3.0, 4.0], [2, 2]), [0, 0])

    call cairn_put_box(tx, 'bad', left, [1], stat=stat, errmsg=message)
    call failed(cairn_invalid, 'lower needs one number')
    call cairn_put_box(tx, 'bad', left, [1, 1], ghost=[1, 1, 1], stat=stat, errmsg=message)
    call failed(cairn_invalid, 'ghost needs one number')
    call cairn_put_box(tx, 'bad', left, [1, 1], ghost=4, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'that many ghost cells')
    call commit_and_open()
  end subroutine

  function component_of(cells, first) result(values)
    type(cell), target, intent(in) :: cells(:)
    logical, intent(in) :: first
    real(real64), pointer :: values(:)
    values => cells%energy
    if (first) values => cells%density
  end function

  !> Leaves what looks like the size of a structure where the next call has its variables.
  subroutine soil_the_stack()
    integer(int64), volatile :: words(500)
    words = 24
  end subroutine

  subroutine put_chosen(name, values)
    character(*), intent(in) :: name
    real(real64), intent(in) :: values(:)
    real(real64), allocatable :: chosen(:)
    chosen = pack(values, values > 0)
    call cairn_put_box(tx, name, chosen, [1])
  end subroutine

  !> A function's pointer to a component is taken rightly or refused. An allocatable array is always taken.
  subroutine components()
    integer, parameter :: counts(*) = [2, 2, 3, 3, 6, 6, 1000, 1000, 50000, 50000]
    type(cell), allocatable, target :: cells(:)
    real(real64), allocatable :: wanted(:), got(:)
    integer :: trial, i, put
    logical :: first

    do trial = 1, size(counts)
      first = mod(trial, 2) == 0
      wanted = [(10d0 * i, i=1, counts(trial))]
      got = wanted
      cells = [(cell(wanted(i), wanted(i)), i=1, size(wanted))]
      call cairn_begin(run, 200 + trial, tx)
      call soil_the_stack()
      call put_chosen('chosen', wanted)
      call cairn_put_box(tx, 'component', component_of(cells, first), [1], stat=put, errmsg=message)
      call check(put == cairn_ok .or. index(message, 'component') > 0, 'the refusal names its cause')
      call commit_and_open()
      if (put == cairn_ok) then
        call cairn_open_array(version, 'component', array)
        call cairn_read(array, got, [1])
        call check(all(got == wanted), 'a component was put')
      end if
      call cairn_open_array(version, 'chosen', array)
      got = 0
      call cairn_read(array, got, [1])
      call check(all(got == wanted), 'the result of an intrinsic')
      cells = cell()
      call cairn_read(array, component_of(cells, first), [1], stat=stat)
      if (stat /= cairn_ok) wanted = merge(-1, -2, first)
      call check(all(merge(cells%density, cells%energy, first) == wanted), 'a component was read')
      call check(all(cells%pressure == -3), 'the other components are untouched')
    end do
  end subroutine

  !> The ranks after the last that has rows.
  subroutine empty_shares()
    real(real64), allocatable, target :: u(:, :)
    type(cairn_regions) :: regions
    integer :: last

    call cairn_begin(run, 100, tx)
    call cairn_put_box(tx, 'u', reshape([7d0], [1, 1]), [1, 1])
    do last = 7, 10
      allocate (u(4, 11:last))
      call cairn_put_box(tx, 'u', u, [1, 11])
      call cairn_put_box(tx, 'u', u, [1_int64, 11_int64], ghost=1)
      deallocate (u)
    end do
    call commit_and_open()
    call cairn_open_array(version, 'u', array)
    call check(all(array%info%bounds%upper == 1), 'empty boxes add nothing')
    do last = 7, 10
      allocate (u(4, 11:last))
      call cairn_read(array, u, [1, 11])
      call cairn_add(regions, u, [1, 11])
      call cairn_read_many(array, regions)
      deallocate (u)
    end do
  end subroutine

  subroutine read_regions()
    real(real64), target :: u(-3:6, 0:10), expected(-3:6, 0:10)
    real(real32) :: single(1, 1)
    type(cairn_box), allocatable :: boxes(:)
    type(cairn_regions) :: regions
    integer :: i

    call cairn_open_array(version, 'rho', array)
    call check(array%info%name == 'rho' .and. array%info%type == cairn_f64, 'the name and type')
    call check(all(array%info%bounds%lower == [-2, 1]) .and. all(array%info%bounds%upper == [5, 9]), &
      'the bounds')
    call check(array%info%order == cairn_order_fortran, 'the order')
    expected = -1
    call fill(expected(-2:5, 1:9), [-2, 1])

    u = -1
    call cairn_read(array, u, lbound(u), ghost=1)
    call check(all(u == expected), 'an interior')
    u = -1
    call cairn_read(array, u, lbound(u), gaps=boxes)
    call check(all(u == expected), 'a region with gaps')
    call check(sum([(product(boxes(i)%upper - boxes(i)%lower + 1), i=1, size(boxes))]) == 110 - 72, &
      'the gaps')
    call cairn_read(array, u, lbound(u), stat=stat, errmsg=message)
    call failed(cairn_not_found, 'no box of the array')
    call cairn_read(array, single, [1, 1], stat=stat, errmsg=message)
    call failed(cairn_invalid, 'rho')

    u = -1
    do i = -2, 5
      call cairn_add(regions, u(i:i, 1:9), [i, 1])
    end do
    call cairn_read_many(array, regions, boxes)
    call check(all(u == expected) .and. size(boxes) == 0, 'many regions')

    call cairn_list_boxes(array, boxes)
    call check(size(boxes) == 3, 'all boxes')
    call cairn_list_boxes(array, boxes, cairn_box([0, 5], [0, 5]))
    call check(size(boxes) == 1, 'the boxes in a region')
    call check(all(boxes(1)%lower == [-2, 4]) .and. all(boxes(1)%upper == [5, 6]), 'a box')
  end subroutine

  subroutine other_kinds()
    type(cairn_array_info), allocatable :: listed(:)
    type(cairn_sample), allocatable :: samples(:)
    type(cairn_series) :: series
    complex :: psi(2)
    real :: parts(2, 2)

    call cairn_list_arrays(version, listed)
    call check(size(listed) == 4 .and. listed(1)%name == 'ids' .and. listed(3)%name == 'rho', 'the arrays')
    call check(all(listed(2)%bounds%upper == [2]) .and. listed(2)%type == cairn_c64, 'a complex array')
    call cairn_open_array(version, 'psi', array)
    call cairn_read(array, psi, [1])
    call check(all(psi == [(3.0, 4.0), (5.0, 6.0)]), 'complex cells')
    call cairn_read(array, parts, [0, 1])
    call check(all([parts] == [3, 4, 5, 6]), 'their parts')
    call cairn_history(run, 'psi', [1, 2], samples)
    call check(samples(1)%value == 6 .and. samples(1)%type == cairn_f32, 'a sample of one part')
    call cairn_history(run, 'psi', [2], samples)
    call check(samples(1)%value == 5 .and. samples(1)%imaginary == 6, 'a complex sample')
    call cairn_open_array(version, 'split', array)
    call cairn_read(array, psi, [0])
    call check(all(psi == [(1.0, 2.0), (3.0, 4.0)]), 'complex cells that were saved as pairs')
    call cairn_history(run, 'ids', [far], samples)
    call check(size(samples) == 1 .and. samples(1)%exact == huge(far), 'a 64-bit cell')
    call cairn_history_many(run, 'ids', reshape([far], [1, 1]), series)
    call check(series%exact(1, 1) == huge(far), 'a series of 64-bit cells')
  end subroutine

  subroutine on_a_base()
    type(cairn_series) :: series
    type(cairn_sample), allocatable :: samples(:)

    call cairn_begin(run, 2, tx, base=1, time=1.5d0)
    call cairn_erase_box(tx, 'rho', cairn_box([-2, 4], [5, 6]))
    call cairn_erase_array(tx, 'psi')
    call commit_and_open()
    call cairn_open_array(version, 'psi', array, stat, message)
    call failed(cairn_not_found, 'psi')
    call cairn_history(run, 'roh', [3, 5], samples, stat=stat, errmsg=message)
    call failed(cairn_not_found, 'roh')
    call cairn_history(run, 'rho', [3, 5], samples)
    call check(size(samples) == 2 .and. samples(1)%value == 305, 'a history')
    call check(samples(1)%covered .and. .not. samples(2)%covered, 'an erased box')
    call cairn_history(run, 'rho', [3, 7], samples, first=2)
    call check(size(samples) == 1 .and. samples(1)%value == 307 .and. samples(1)%version%time == 1.5d0, &
      'a base')
    call cairn_history_many(run, 'rho', [cairn_box([2, 6], [3, 7])], series)
    call check(all(series%values(:, 1) == [206, 306, 207, 307]), 'a series of a region')
    call check(all(series%covered(:, 2) .eqv. [.false., .false., .true., .true.]), 'its gap')
    call cairn_history_many(run, 'rho', reshape([3, 7, 2, 7], [2, 2]), series, first=2)
    call check(all(series%values(:, 1) == [307, 207]) .and. series%versions(1)%time == 1.5d0, 'a series of cells')
    call cairn_history_many(run, 'rho', reshape([3, 7], [2, 1]), series, first=9)
    call check(size(series%versions) == 0 .and. size(series%covered) == 0, 'a series of no versions')
  end subroutine

end program
