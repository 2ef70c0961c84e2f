! Opening a version and reading its blocks. kinds.F90 adds the calls that take arrays.
module cairn_reading
  use, intrinsic :: iso_fortran_env, only: int8
  use cairn_memory
  use cairn_values
  implicit none
  public

  !> Reads that cairn_add has gathered for cairn_get_many.
  type :: cairn_reads
    private
    integer(int64) :: count = 0, used = 0
    logical :: failed = .false.  !< It is kept for another try, unless cairn_add starts a new list.
    type(c_section_request), allocatable :: requests(:)
    !> Each request's shape, strides and key. This moves as it grows, so the requests point into it only when
    !> they are all there.
    integer(int64), allocatable :: words(:)
    integer(int64), allocatable :: starts(:)
  contains
    final :: drop_reads
  end type

  abstract interface
    subroutine sink_procedure(bytes)
      import
      integer(int8), intent(in) :: bytes(:)
    end subroutine
  end interface

  type :: sink_holder
    procedure(sink_procedure), pointer, nopass :: sink
  end type

contains

  impure elemental subroutine drop_reads(reads)
    type(cairn_reads), intent(inout) :: reads
    if (.not. reads%failed) call tell_dropped(reads%count)
  end subroutine

  !> Claims the run and opens its restart point, the same for all ranks. Not found only if there surely
  !> is none. All ranks must call it at once.
  subroutine cairn_restart(run, version, found, me, stat, errmsg)
    type(cairn_run), intent(in) :: run
    type(cairn_version), intent(inout) :: version
    logical, intent(out) :: found
    type(cairn_participant), intent(in), optional :: me
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call meet(c_restart, run, version, found, me, stat, errmsg)
  end subroutine

  !> The same, but it claims and aborts nothing. Prunes spare the version while it is open.
  subroutine cairn_peek(run, version, found, me, stat, errmsg)
    type(cairn_run), intent(in) :: run
    type(cairn_version), intent(inout) :: version
    logical, intent(out) :: found
    type(cairn_participant), intent(in), optional :: me
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call meet(c_peek, run, version, found, me, stat, errmsg)
  end subroutine

  subroutine meet(c_call, run, version, found, me, stat, errmsg)
    procedure(c_restart) :: c_call
    type(cairn_run), intent(in) :: run
    type(cairn_version), intent(inout) :: version
    logical, intent(out) :: found
    type(cairn_participant), intent(in), optional :: me
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    character(kind=c_char), allocatable, target :: job(:)
    type(c_participant) :: participant
    integer :: code

    call cairn_close(version)
    code = cairn_ok
    participant = c_participant_from(me, job, code)
    if (code == cairn_ok) code = c_call(run%handle, participant, version%handle)
    found = c_associated(version%handle)
    if (found) call read_version_info(c_describe_version(version%handle), version%info)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_open_version(run, id, version, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    type(cairn_version), intent(inout) :: version
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64) :: number
    integer :: code

    call read_id(id, number, code)
    call cairn_close(version)
    if (code == cairn_ok) code = c_open_version(run%handle, number, version%handle)
    if (code == cairn_ok) call read_version_info(c_describe_version(version%handle), version%info)
    call finish(code, stat, errmsg)
  end subroutine

  !> The whole block, or from its element `first`. The request still needs its key.
  type(c_section_request) function request_for(place, first, numbers, code) result(request)
    type(memory), intent(in) :: place
    class(*), intent(in), optional :: first
    integer(int64), target, intent(out) :: numbers(*)
    integer, intent(out) :: code
    integer(int64) :: skipped

    call check_memory(place, code)
    request = c_section_request(c_null_ptr, 0, section_of(place, numbers), .not. present(first))
    if (.not. present(first)) return
    skipped = max(integer_from(first, 'first', code), 0_int64) - 1
    if (skipped >= 0 .and. skipped <= huge(skipped) / max(place%element_bytes, 1_int64)) then
      request%offset = skipped * place%element_bytes
    else if (code == cairn_ok) then
      code = failure(cairn_invalid, 'first must be the number of an element, counting from 1')
    end if
  end function

  subroutine get_memory(version, key, place, first, stat, errmsg)
    type(cairn_version), intent(in) :: version
    character(*), intent(in) :: key
    type(memory), intent(in) :: place
    class(*), intent(in), optional :: first
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64), target :: numbers(2 * most_ranks + 3)
    character(len(key) + 1), target :: text
    type(c_section_request) :: requests(1)
    integer :: code

    requests(1) = request_for(place, first, numbers, code)
    call copy_text(key, text)
    requests(1)%key = c_loc(text)
    if (code == cairn_ok) code = c_get_sections(version%handle, requests, 1_c_size_t)
    call finish(code, stat, errmsg)
  end subroutine

  !> Reads a whole block as a string of its length.
  subroutine cairn_get_text(version, key, text, stat, errmsg)
    type(cairn_version), intent(in) :: version
    character(*), intent(in) :: key
    character(:), allocatable, target, intent(out) :: text
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_layout) :: layout
    type(memory) :: place
    integer(int64) :: bytes
    integer :: code

    code = c_stat(version%handle, c_text(key), bytes, layout)
    if (code == cairn_ok) then
      allocate (character(bytes) :: text)
      call set_element(place, of_bytes, bytes)
      if (bytes > 0) place%data = c_loc(text)
      call get_memory(version, key, place, stat=code)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  subroutine add_read(reads, key, place, first, stat, errmsg)
    type(cairn_reads), intent(inout), target :: reads
    character(*), intent(in) :: key
    type(memory), intent(in) :: place
    class(*), intent(in), optional :: first
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    character(len_trim(key) + 1), pointer :: text
    integer(int64) :: start, words
    integer :: code

    if (reads%failed) reads = cairn_reads()
    start = reads%used + 1
    words = 2 * place%dimensions + len_trim(key) / 8 + 1
    call make_room(reads, words)
    reads%requests(reads%count + 1) = request_for(place, first, reads%words(start), code)
    if (code == cairn_ok) then
      call c_f_pointer(c_loc(reads%words(start + 2 * place%dimensions)), text)
      call copy_text(key, text)
      reads%count = reads%count + 1
      reads%used = reads%used + words
      reads%starts(reads%count) = start
    end if
    call finish(code, stat, errmsg)
  end subroutine

  subroutine make_room(reads, words)
    type(cairn_reads), intent(inout) :: reads
    integer(int64), intent(in) :: words
    type(c_section_request), allocatable :: requests(:)

    if (.not. allocated(reads%requests)) allocate (reads%requests(0), reads%starts(0), reads%words(0))
    if (reads%count == size(reads%requests, kind=int64)) then
      allocate (requests(2 * reads%count + 1))
      requests(:reads%count) = reads%requests
      call move_alloc(requests, reads%requests)
      call lengthen(reads%starts, 2 * reads%count + 1)
    end if
    if (reads%used + words > size(reads%words, kind=int64)) &
      call lengthen(reads%words, 2 * (reads%used + words))
  end subroutine

  subroutine lengthen(numbers, length)
    integer(int64), allocatable, intent(inout) :: numbers(:)
    integer(int64), intent(in) :: length
    integer(int64), allocatable :: longer(:)

    allocate (longer(length))
    longer(:size(numbers, kind=int64)) = numbers
    call move_alloc(longer, numbers)
  end subroutine

  !> Does all the reads at once, fetching each frame one time, and empties `reads` if that succeeds.
  subroutine cairn_get_many(version, reads, stat, errmsg)
    type(cairn_version), intent(in) :: version
    type(cairn_reads), intent(inout), target :: reads
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64) :: i
    integer :: code

    if (.not. allocated(reads%requests)) call make_room(reads, 0_int64)
    do i = 1, reads%count
      associate (request => reads%requests(i), start => reads%starts(i))
        request%into%shape = c_loc(reads%words(start))
        request%into%strides = c_loc(reads%words(start + request%into%dimensions))
        request%key = c_loc(reads%words(start + 2 * request%into%dimensions))
      end associate
    end do
    code = c_get_sections(version%handle, reads%requests, reads%count)
    reads%failed = code /= cairn_ok
    if (code == cairn_ok) then
      reads%count = 0  ! The assignment finalizes it.
      reads = cairn_reads()
    end if
    call finish(code, stat, errmsg)
  end subroutine

  !> Passes a block's bytes to `sink` in order, in bounded memory: all, or `size` of them after `offset`.
  subroutine cairn_stream(version, key, sink, offset, size, stat, errmsg)
    type(cairn_version), intent(in) :: version
    character(*), intent(in) :: key
    procedure(sink_procedure) :: sink
    class(*), intent(in), optional :: offset, size
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(sink_holder), target :: holder
    integer(int64), allocatable :: bytes
    integer(int64) :: skipped
    integer :: code

    code = cairn_ok
    holder%sink => sink
    skipped = natural_from(offset, 'offset', code)
    if (present(size)) bytes = natural_from(size, 'size', code)
    if (code == cairn_ok) &
      code = c_stream(version%handle, c_text(key), skipped, bytes, c_funloc(pour), c_loc(holder))
    call finish(code, stat, errmsg)
  end subroutine

  integer(c_int) function pour(bytes, count, user) bind(c, name='')
    integer(c_size_t), value :: count
    integer(c_int8_t), intent(in) :: bytes(count)
    type(c_ptr), value :: user
    type(sink_holder), pointer :: holder

    call c_f_pointer(user, holder)
    call holder%sink(bytes)
    pour = 0
  end function

end module
