! What a version holds.
module cairn_listing
  use cairn_values
  implicit none
  private
  public :: cairn_stat, cairn_list_blocks, cairn_visit_blocks, cairn_list_arrays, cairn_list_boxes

  abstract interface
    subroutine block_visitor(block)
      import
      type(cairn_block_info), intent(in) :: block
    end subroutine
  end interface

  !> What a listing from C goes into: the visitor if there is one, or else one of the lists.
  type :: collector
    procedure(block_visitor), pointer, nopass :: visit => null()
    integer(int64) :: count = 0
    type(cairn_block_info), allocatable :: blocks(:)
    type(cairn_array_info), allocatable :: arrays(:)
    type(c_box), allocatable :: boxes(:)
  end type

contains

  subroutine cairn_stat(version, key, block, found, stat, errmsg)
    type(cairn_version), intent(in) :: version
    character(*), intent(in) :: key
    type(cairn_block_info), intent(out) :: block
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical(c_bool), allocatable :: answer
    type(c_layout) :: layout
    integer(int64) :: bytes
    integer :: code

    bytes = 0
    layout = c_layout(cairn_bytes, 0, 0)
    call ask(found, answer)
    code = c_stat(version%handle, c_text(key), bytes, layout, answer)
    call tell(found, answer)
    call read_block(trim(key), bytes, layout, block)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine read_block(key, bytes, layout, block)
    character(*), intent(in) :: key
    integer(int64), intent(in) :: bytes
    type(c_layout), intent(in) :: layout
    type(cairn_block_info), intent(out) :: block

    block%key = key
    block%size = bytes
    block%type = layout%type
    block%shape = layout%shape(layout%dimensions:1:-1)
  end subroutine

  !> The blocks whose keys start with `prefix`, in byte order.
  subroutine cairn_list_blocks(version, blocks, prefix, stat, errmsg)
    type(cairn_version), intent(in) :: version
    type(cairn_block_info), allocatable, intent(out) :: blocks(:)
    character(*), intent(in), optional :: prefix
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(collector), target :: found
    integer :: code

    allocate (found%blocks(1))
    code = c_list_blocks(version%handle, c_text(prefix), c_funloc(take_block), c_loc(found))
    if (code == cairn_ok) blocks = found%blocks(:found%count)
    call finish(code, stat, errmsg)
  end subroutine

  !> The same one at a time, in bounded memory.
  subroutine cairn_visit_blocks(version, visit, prefix, stat, errmsg)
    type(cairn_version), intent(in) :: version
    procedure(block_visitor) :: visit
    character(*), intent(in), optional :: prefix
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(collector), target :: found

    found%visit => visit
    call finish(c_list_blocks(version%handle, c_text(prefix), c_funloc(take_block), c_loc(found)), stat, &
      errmsg)
  end subroutine

  integer(c_int) function take_block(key, bytes, layout, user) bind(c, name='')
    type(c_ptr), value :: key, user
    integer(c_int64_t), value :: bytes
    type(c_layout), intent(in) :: layout
    type(collector), pointer :: found
    type(cairn_block_info), allocatable :: longer(:)
    type(cairn_block_info) :: block

    take_block = 0
    call c_f_pointer(user, found)
    if (associated(found%visit)) then
      call read_block(text_at(key), bytes, layout, block)
      call found%visit(block)
      return
    end if
    if (found%count == size(found%blocks, kind=int64)) then
      allocate (longer(2 * found%count))
      longer(:found%count) = found%blocks
      call move_alloc(longer, found%blocks)
    end if
    found%count = found%count + 1
    call read_block(text_at(key), bytes, layout, found%blocks(found%count))
  end function

  !> The arrays whose names start with `prefix`, in byte order.
  subroutine cairn_list_arrays(version, arrays, prefix, stat, errmsg)
    type(cairn_version), intent(in) :: version
    type(cairn_array_info), allocatable, intent(out) :: arrays(:)
    character(*), intent(in), optional :: prefix
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(collector), target :: found
    integer :: code

    allocate (found%arrays(1))
    code = c_list_arrays(version%handle, c_text(prefix), c_funloc(take_array), c_loc(found))
    if (code == cairn_ok) arrays = found%arrays(:found%count)
    call finish(code, stat, errmsg)
  end subroutine

  integer(c_int) function take_array(array, user) bind(c, name='')
    type(c_ptr), value :: array, user
    type(collector), pointer :: found
    type(cairn_array_info), allocatable :: longer(:)

    take_array = 0
    call c_f_pointer(user, found)
    if (found%count == size(found%arrays, kind=int64)) then
      allocate (longer(2 * found%count))
      longer(:found%count) = found%arrays
      call move_alloc(longer, found%arrays)
    end if
    found%count = found%count + 1
    call read_array_info(array, found%arrays(found%count))
  end function

  !> The boxes as they were put: all, or those that meet `region`.
  subroutine cairn_list_boxes(array, boxes, region, stat, errmsg)
    type(cairn_array), intent(in) :: array
    type(cairn_box), allocatable, intent(out) :: boxes(:)
    type(cairn_box), intent(in), optional :: region
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(collector), target :: found
    type(c_box), allocatable :: theirs
    integer :: code

    code = cairn_ok
    if (present(region)) theirs = c_box_from(region, code)
    allocate (found%boxes(1))
    if (code == cairn_ok) code = c_list_boxes(array%handle, theirs, c_funloc(take_box), c_loc(found))
    if (code == cairn_ok) call read_boxes(found%boxes(:found%count), boxes)
    call finish(code, stat, errmsg)
  end subroutine

  integer(c_int) function take_box(box, user) bind(c, name='')
    type(c_box), intent(in) :: box
    type(c_ptr), value :: user
    type(collector), pointer :: found

    take_box = 0
    call c_f_pointer(user, found)
    if (found%count == size(found%boxes, kind=int64)) found%boxes = [found%boxes, found%boxes]
    found%count = found%count + 1
    found%boxes(found%count) = box
  end function

end module
