! The handles, and the plain values that several calls take or return.
module cairn_values
  use, intrinsic :: iso_fortran_env, only: int32, int64, real64
  use cairn_c_functions
  use cairn_constants
  use cairn_support
  implicit none
  public

  !> One rank of one job. The module cairn_mpi fills it in from a communicator.
  type :: cairn_participant
    integer :: rank = 0
    integer :: ranks = 0  !< Left at 0, it is 1, but invalid in one of several processes of a launcher.
    character(256) :: job = ''  !< Required with several ranks: the same in all, and new for each launch.
    integer :: attempt = 0  !< Raise it to write an aborted ID again.
    logical :: take_over = .false.  !< Claims the run even while another job has a live writer.
  end type

  type :: cairn_text
    character(:), allocatable :: text
  end type

  type :: cairn_attribute
    character(:), allocatable :: name, value
  end type

  !> The cells from `lower` to `upper`, both included.
  type :: cairn_box
    integer(int64), allocatable :: lower(:), upper(:)
  end type

  !> Moments are since 1970 on the coordinator's clock, and 0 until they come.
  type :: cairn_version_times
    integer(int64) :: opened_ms = 0, arrived_ms = 0, finished_ms = 0, decided_ms = 0, persisted_ms = 0
    integer(int64) :: room_wait_ms = 0  !< How long the version was held back for room, in all.
    integer(int64) :: last_rank = -1  !< To finish, if that is known.
    character(:), allocatable :: last_host
  end type

  type :: cairn_version_info
    integer(int64) :: id = 0
    integer :: state = cairn_state_open
    logical :: buffered = .false.  !< Wholly in the buffer. Filled in only by cairn_list_versions.
    logical :: unfit = .false., pinned = .false.
    integer(int64) :: bytes = 0, stored_bytes = 0, blocks = 0
    integer :: ranks = 0, attempt = 0
    character(:), allocatable :: job, reason
    type(cairn_attribute), allocatable :: attributes(:)  !< Sorted by name.
    integer(int64), allocatable :: step, base  !< Allocated if the version has one, as is `time`.
    real(real64), allocatable :: time
    type(cairn_version_times) :: times
    integer(int64), allocatable :: parent  !< The version that it continues, if any.
    logical :: abandoned = .false.  !< The run has gone back: the newest version does not descend from it.
  end type

  type :: cairn_block_info
    character(:), allocatable :: key
    integer(int64) :: size = 0  !< In bytes.
    integer :: type = cairn_bytes
    integer(int64), allocatable :: shape(:)  !< The first dimension varies fastest. Empty for a flat list.
  end type

  type :: cairn_array_info
    character(:), allocatable :: name
    integer :: type = cairn_bytes, order = cairn_order_c
    type(cairn_box) :: bounds
  end type

  ! A call that opens a handle first closes what the variable held. A copy of a variable is the same handle.
  type :: cairn_store
    type(c_ptr) :: handle = c_null_ptr
  end type

  type :: cairn_run
    type(c_ptr) :: handle = c_null_ptr
  end type

  type :: cairn_transaction
    type(c_ptr) :: handle = c_null_ptr
  end type

  type :: cairn_version
    type(c_ptr) :: handle = c_null_ptr
    type(cairn_version_info) :: info
  end type

  type :: cairn_array
    type(c_ptr) :: handle = c_null_ptr
    type(cairn_array_info) :: info
  end type

  !> Closes a handle, if it is open. Closing a transaction before its commit aborts the version.
  interface cairn_close
    module procedure close_store, close_run, close_transaction, close_version, close_array
  end interface

  ! These stand in for the structure constructors, which gfortran 12 gets wrong for some arguments.
  interface cairn_attribute
    module procedure new_attribute
  end interface

  interface cairn_box
    module procedure new_box_32, new_box_64
  end interface

contains

  subroutine close_store(store)
    type(cairn_store), intent(inout) :: store
    call c_close_store(store%handle)
    store%handle = c_null_ptr
  end subroutine

  subroutine close_run(run)
    type(cairn_run), intent(inout) :: run
    call c_close_run(run%handle)
    run%handle = c_null_ptr
  end subroutine

  subroutine close_transaction(transaction)
    type(cairn_transaction), intent(inout) :: transaction
    call c_close_transaction(transaction%handle)
    transaction%handle = c_null_ptr
  end subroutine

  subroutine close_version(version)
    type(cairn_version), intent(inout) :: version
    call c_close_version(version%handle)
    version = cairn_version(c_null_ptr, cairn_version_info())
  end subroutine

  subroutine close_array(array)
    type(cairn_array), intent(inout) :: array
    call c_close_array(array%handle)
    array%handle = c_null_ptr
  end subroutine

  type(cairn_attribute) function new_attribute(name, value) result(attribute)
    character(*), intent(in) :: name, value
    attribute%name = trim(name)
    attribute%value = trim(value)
  end function

  type(cairn_box) function new_box_32(lower, upper) result(box)
    integer(int32), intent(in) :: lower(:), upper(:)
    box = new_box_64(int(lower, int64), int(upper, int64))
  end function

  type(cairn_box) function new_box_64(lower, upper) result(box)
    integer(int64), intent(in) :: lower(:), upper(:)
    allocate (box%lower, source=lower)
    allocate (box%upper, source=upper)
  end function

  type(cairn_box) function box_from(theirs) result(box)
    type(c_box), intent(in) :: theirs
    associate (start => theirs%start(:theirs%dimensions), count => theirs%count(:theirs%dimensions))
      box = new_box_64(start, start + count - 1)
    end associate
  end function

  subroutine read_boxes(theirs, boxes)
    type(c_box), intent(in) :: theirs(:)
    type(cairn_box), allocatable, intent(out) :: boxes(:)
    integer :: i

    allocate (boxes(size(theirs)))
    do i = 1, size(theirs)
      boxes(i) = box_from(theirs(i))
    end do
  end subroutine

  type(c_box) function c_box_from(box, code) result(theirs)
    type(cairn_box), intent(in) :: box
    integer, intent(inout) :: code

    theirs = c_box(0, 0, 0)
    if (.not. (allocated(box%lower) .and. allocated(box%upper))) then
      code = failure(cairn_invalid, 'the box has no bounds')
    else if (size(box%lower) /= size(box%upper)) then
      code = failure(cairn_invalid, 'the box''s lower and upper bounds differ in length')
    else
      theirs%dimensions = size(box%lower)  ! The library refuses too many.
      if (size(box%lower) > cairn_dimensions) return
      theirs%start(:size(box%lower)) = box%lower
      theirs%count(:size(box%lower)) = max(box%upper - box%lower + 1, 0_int64)
    end if
  end function

  !> `job` holds the text that the result points to.
  type(c_participant) function c_participant_from(me, job, code) result(theirs)
    type(cairn_participant), intent(in), optional :: me
    character(kind=c_char), allocatable, target, intent(out) :: job(:)
    integer, intent(inout) :: code

    theirs%struct_size = c_sizeof(theirs)
    if (.not. present(me)) return
    if (me%rank < 0 .or. me%ranks < 0 .or. me%attempt < 0) &
      code = failure(cairn_invalid, 'a participant needs rank >= 0, ranks >= 0 and attempt >= 0')
    job = c_text(me%job)
    theirs = c_participant(c_sizeof(theirs), me%rank, me%ranks, c_loc(job), me%attempt, &
      merge(1, 0, me%take_over))
  end function

  subroutine read_texts(list, texts)
    type(c_list), intent(in) :: list
    type(cairn_text), allocatable, intent(out) :: texts(:)
    type(c_ptr) :: addresses(list%count)
    integer :: i

    addresses = pointers_in(list)
    allocate (texts(list%count))
    do i = 1, size(texts)
      texts(i)%text = text_at(addresses(i))
    end do
  end subroutine

  impure elemental subroutine read_version_info(address, info)
    type(c_ptr), intent(in) :: address
    type(cairn_version_info), intent(out) :: info
    type(c_version_info), pointer :: theirs
    type(c_attribute), pointer :: attributes(:)
    type(c_version_times), pointer :: times
    integer(int64), pointer :: step, base, parent
    real(real64), pointer :: time
    integer :: i

    call c_f_pointer(address, theirs)
    info%id = theirs%version
    info%state = theirs%state
    info%buffered = theirs%buffered
    info%unfit = theirs%unfit
    info%pinned = theirs%pinned
    info%abandoned = theirs%abandoned
    info%bytes = theirs%bytes
    info%stored_bytes = theirs%stored_bytes
    info%blocks = theirs%blocks
    info%ranks = theirs%ranks
    info%attempt = theirs%attempt
    info%job = text_at(theirs%job)
    info%reason = text_at(theirs%reason)
    allocate (info%attributes(theirs%attribute_count))
    call c_f_pointer(theirs%attributes, attributes, [theirs%attribute_count])
    do i = 1, size(info%attributes)
      info%attributes(i)%name = text_at(attributes(i)%name)
      info%attributes(i)%value = text_at(attributes(i)%value)
    end do
    call c_f_pointer(theirs%step, step)
    call c_f_pointer(theirs%time, time)
    call c_f_pointer(theirs%base, base)
    call c_f_pointer(theirs%parent, parent)
    if (c_associated(theirs%step)) info%step = step
    if (c_associated(theirs%time)) info%time = time
    if (c_associated(theirs%base)) info%base = base
    if (c_associated(theirs%parent)) info%parent = parent
    call c_f_pointer(theirs%times, times)
    info%times = cairn_version_times(times%opened_ms, times%arrived_ms, times%finished_ms, times%decided_ms, &
      times%persisted_ms, times%room_wait_ms, times%last_rank)
    info%times%last_host = text_at(times%last_host)
  end subroutine

  subroutine read_array_info(address, info)
    type(c_ptr), intent(in) :: address
    type(cairn_array_info), intent(out) :: info
    type(c_array_info), pointer :: theirs

    call c_f_pointer(address, theirs)
    info%name = text_at(theirs%name)
    info%type = theirs%type
    info%order = theirs%order
    info%bounds = box_from(theirs%bounds)
  end subroutine

end module
