! Reading arrays in a global index space. kinds.F90 adds the calls that take Fortran arrays.
module cairn_region_reads
  use cairn_memory
  use cairn_values
  implicit none
  public

  type :: region
    type(c_region_request) :: request
    integer(int64) :: strides(cairn_dimensions)
  end type

  !> Regions that cairn_add has gathered for cairn_read_many.
  type :: cairn_regions
    private
    integer :: count = 0
    logical :: failed = .false.  !< It is kept for another try, unless cairn_add starts a new list.
    type(region), allocatable :: items(:)
  contains
    final :: drop_regions
  end type

  !> A cell in one version.
  type :: cairn_sample
    type(cairn_version_info) :: version
    logical :: covered = .false.  !< False if that version has no such array, or no box with the cell.
    integer :: type = cairn_bytes
    real(real64) :: value = 0
    integer(int64) :: exact = 0  !< The value again, if it is an integer: `value` has only 53 bits.
    real(real64) :: imaginary = 0  !< Of a complex number, whose real part is `value`.
  end type

  !> The cell at `at` in each committed version from `first` to `last`, in ID order.
  interface cairn_history
    module procedure history_32, history_64
  end interface

contains

  impure elemental subroutine drop_regions(regions)
    type(cairn_regions), intent(inout) :: regions
    if (.not. regions%failed) call tell_dropped(int(regions%count, int64))
  end subroutine

  subroutine cairn_open_array(version, name, array, stat, errmsg)
    type(cairn_version), intent(in) :: version
    character(*), intent(in) :: name
    type(cairn_array), intent(inout) :: array
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer :: code

    call cairn_close(array)
    code = c_open_array(version%handle, c_text(name), array%handle)
    if (code == cairn_ok) call read_array_info(c_describe_array(array%handle), array%info)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine add_region(regions, place, lower, ghost, stat, errmsg)
    type(cairn_regions), intent(inout) :: regions
    type(memory), intent(in) :: place
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(region) :: added
    integer :: code

    if (regions%failed) regions = cairn_regions()
    call locate_box(place, lower, ghost, added%request%region, added%request%into, code)
    if (code == cairn_ok) then
      added%strides = place%strides(:cairn_dimensions)
      if (.not. allocated(regions%items)) allocate (regions%items(1))
      if (regions%count == size(regions%items)) regions%items = [regions%items, regions%items]
      regions%count = regions%count + 1
      regions%items(regions%count) = added
    end if
    call finish(code, stat, errmsg)
  end subroutine

  subroutine read_memory(array, place, lower, ghost, gaps, stat, errmsg)
    type(cairn_array), intent(in) :: array
    type(memory), intent(in) :: place
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    type(cairn_box), allocatable, intent(out), optional :: gaps(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(cairn_regions) :: regions
    integer :: code

    call add_region(regions, place, lower, ghost, code)
    if (code == cairn_ok) call cairn_read_many(array, regions, gaps, code)
    call finish(code, stat, errmsg)
  end subroutine

  !> Reads all the regions at once, fetching each frame one time, and empties `regions` if that succeeds.
  subroutine cairn_read_many(array, regions, gaps, stat, errmsg)
    type(cairn_array), intent(in) :: array
    type(cairn_regions), intent(inout), target :: regions
    type(cairn_box), allocatable, intent(out), optional :: gaps(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_region_request), allocatable :: requests(:)
    type(c_ptr), target :: result
    type(c_list), pointer :: list
    type(c_box), pointer :: boxes(:)
    integer :: code, i

    allocate (requests(regions%count))
    do i = 1, regions%count
      requests(i) = regions%items(i)%request
      requests(i)%into%strides = c_loc(regions%items(i)%strides)
    end do
    code = c_read_many(array%handle, requests, size(requests, kind=c_size_t), &
      merge(c_loc(result), c_null_ptr, present(gaps)))
    regions%failed = code /= cairn_ok
    if (code == cairn_ok) regions%count = 0
    if (code == cairn_ok .and. present(gaps)) then
      call c_f_pointer(result, list)
      call c_f_pointer(list%items, boxes, [list%count])
      call read_boxes(boxes, gaps)
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  !> Fortran has no unsigned integers, so it reads them as signed ones.
  integer function signed(type)
    integer, intent(in) :: type
    signed = merge(type - 1, type, any(type == [cairn_u8, cairn_u16, cairn_u32, cairn_u64]))
  end function

  integer function too_large_to_sign() result(code)
    code = failure(cairn_invalid, 'an unsigned cell of 2^63 or more does not fit a signed integer')
  end function

  !> The library does it, as the program may trap a signalling NaN.
  subroutine widen_imaginary(type, cells, count, parts)
    integer, intent(in) :: type
    type(c_ptr), intent(in) :: cells
    integer(c_size_t), intent(in) :: count
    real(real64), intent(out) :: parts(*)
    integer(c_intptr_t) :: first

    first = transfer(cells, first) + merge(4, 8, type == cairn_c64)
    call finish(c_series_as_doubles(c_series(1, c_null_ptr, count, type, transfer(first, cells), c_null_ptr), parts))
  end subroutine

  subroutine history_32(run, array, at, samples, first, last, stat, errmsg)
    type(cairn_run), intent(in) :: run
    character(*), intent(in) :: array
    integer(int32), intent(in) :: at(:)
    type(cairn_sample), allocatable, intent(out) :: samples(:)
    class(*), intent(in), optional :: first, last
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call history_64(run, array, int(at, int64), samples, first, last, stat, errmsg)
  end subroutine

  subroutine history_64(run, array, at, samples, first, last, stat, errmsg)
    type(cairn_run), intent(in) :: run
    character(*), intent(in) :: array
    integer(int64), intent(in) :: at(:)
    type(cairn_sample), allocatable, intent(out) :: samples(:)
    class(*), intent(in), optional :: first, last
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer, parameter :: highest_id = -1  ! As C sees it.
    type(c_ptr) :: result
    type(c_list), pointer :: list
    integer(int64) :: from, to
    integer :: code

    code = cairn_ok
    from = id_from(first, 'first', code)
    to = id_from(last, 'last', code, highest_id)
    if (code == cairn_ok) code = c_history(run%handle, c_text(array), size(at), at, from, to, result)
    if (code == cairn_ok) then
      call c_f_pointer(result, list)
      allocate (samples(list%count))
      call read_sample(pointers_in(list), samples)
      call c_free(result)
      if (any(samples%type == cairn_u64 .and. samples%exact < 0)) code = too_large_to_sign()
    end if
    call finish(code, stat, errmsg)
  end subroutine

  impure elemental subroutine read_sample(address, sample)
    type(c_ptr), intent(in) :: address
    type(cairn_sample), intent(inout) :: sample
    type(c_sample), pointer :: theirs
    integer(int64), pointer :: long
    real(real64) :: imaginary(1)

    call c_f_pointer(address, theirs)
    call read_version_info(theirs%version, sample%version)
    sample%covered = theirs%covered
    sample%type = theirs%type
    sample%value = theirs%value
    if (signed(theirs%type) == cairn_i64) then
      call c_f_pointer(theirs%cell, long)
      sample%exact = long
    else if (any(theirs%type == [cairn_c64, cairn_c128])) then
      call widen_imaginary(theirs%type, theirs%cell, 1_c_size_t, imaginary)
      sample%imaginary = imaginary(1)
    else if (theirs%type < cairn_i64 .or. theirs%type == cairn_bool) then
      sample%exact = int(theirs%value, int64)
    end if
  end subroutine

end module
