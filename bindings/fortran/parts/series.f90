! Many cells of an array, or regions of it, in each version.
module cairn_series_reads
  use cairn_values
  use cairn_region_reads, only: signed, too_large_to_sign, widen_imaginary
  implicit none
  private
  public :: cairn_series, cairn_history_many

  !> The arrays are indexed by cell, then version. The regions' cells follow each other, each in Fortran's order.
  type :: cairn_series
    type(cairn_version_info), allocatable :: versions(:)
    integer :: type = cairn_bytes
    logical, allocatable :: covered(:, :)  !< False if that version has no such array, or no box with the cell.
    real(real64), allocatable :: values(:, :)
    integer(int64), allocatable :: exact(:, :)  !< Only for integers, as `values` has only 53 bits.
    real(real64), allocatable :: imaginary(:, :)  !< Only for complex numbers, whose real parts are `values`.
  end type

  !> Takes a list of cairn_box, or a matrix with a cell's coordinates in each column.
  interface cairn_history_many
    module procedure of_regions, of_cells_32, of_cells_64
  end interface

contains

  subroutine of_cells_32(run, array, cells, series, first, last, stat, errmsg)
    type(cairn_run), intent(in) :: run
    character(*), intent(in) :: array
    integer(int32), intent(in) :: cells(:, :)
    type(cairn_series), intent(out) :: series
    class(*), intent(in), optional :: first, last
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call of_cells_64(run, array, int(cells, int64), series, first, last, stat, errmsg)
  end subroutine

  subroutine of_cells_64(run, array, cells, series, first, last, stat, errmsg)
    type(cairn_run), intent(in) :: run
    character(*), intent(in) :: array
    integer(int64), intent(in) :: cells(:, :)
    type(cairn_series), intent(out) :: series
    class(*), intent(in), optional :: first, last
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(cairn_box), allocatable :: regions(:)
    integer :: i

    allocate (regions(size(cells, 2)))
    do i = 1, size(regions)
      regions(i)%lower = cells(:, i)
      regions(i)%upper = cells(:, i)
    end do
    call of_regions(run, array, regions, series, first, last, stat, errmsg)
  end subroutine

  subroutine of_regions(run, array, regions, series, first, last, stat, errmsg)
    type(cairn_run), intent(in) :: run
    character(*), intent(in) :: array
    type(cairn_box), intent(in) :: regions(:)
    type(cairn_series), intent(out) :: series
    class(*), intent(in), optional :: first, last
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer, parameter :: highest_id = -1  ! As C sees it.
    type(c_box), allocatable :: boxes(:)
    type(c_ptr) :: result
    type(c_series), pointer :: theirs
    integer(int64) :: from, to
    integer :: code, i

    code = cairn_ok
    from = id_from(first, 'first', code)
    to = id_from(last, 'last', code, highest_id)
    allocate (boxes(size(regions)))
    do i = 1, size(regions)
      boxes(i) = c_box_from(regions(i), code)
    end do
    if (code == cairn_ok) code = c_history_many(run%handle, c_text(array), boxes, size(boxes, kind=c_size_t), &
      cairn_order_fortran, from, to, result)
    if (code == cairn_ok) then
      call c_f_pointer(result, theirs)
      call read_series(theirs, series, code)
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  subroutine read_series(theirs, series, code)
    type(c_series), intent(in) :: theirs
    type(cairn_series), intent(inout) :: series
    integer, intent(out) :: code
    type(c_ptr), pointer :: versions(:)
    logical(c_bool), pointer :: covered(:, :)
    integer(int64), pointer :: long(:, :)
    integer(c_size_t) :: extents(2)

    extents = [theirs%cells, theirs%count]
    allocate (series%versions(theirs%count), series%values(theirs%cells, theirs%count))
    if (theirs%count > 0) then
      call c_f_pointer(theirs%versions, versions, [theirs%count])
      call read_version_info(versions, series%versions)
    end if
    series%type = theirs%type
    call c_f_pointer(theirs%covered, covered, extents)
    series%covered = logical(covered)
    code = c_series_as_doubles(theirs, series%values)
    if (signed(theirs%type) == cairn_i64) then
      call c_f_pointer(theirs%values, long, extents)
      series%exact = long
      if (theirs%type == cairn_u64 .and. any(long < 0)) code = too_large_to_sign()
    else if (any(theirs%type == [cairn_c64, cairn_c128])) then
      allocate (series%imaginary(theirs%cells, theirs%count))
      call widen_imaginary(theirs%type, theirs%values, product(extents), series%imaginary)
    else if (theirs%type < cairn_i64 .or. theirs%type == cairn_bool) then
      series%exact = int(series%values, int64)
    end if
  end subroutine

end module
