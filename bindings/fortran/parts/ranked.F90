! The calls on boxes, for one rank of array. typed.F90 includes this for each, with SHAPE and the names defined.
! An assumed-rank argument would do for all, but gfortran gives it an empty `u(11:9)` exactly as it gives `u(*)`.

  subroutine PUT_32(transaction, array, values, lower, ghost, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    ELEMENT, intent(in), target :: values SHAPE
    integer(int32), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call put_box_memory(transaction, array, of_known_size(memory_of(values)), int(lower, int64), ghost, stat, errmsg)
  end subroutine

  subroutine PUT_64(transaction, array, values, lower, ghost, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    ELEMENT, intent(in), target :: values SHAPE
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call put_box_memory(transaction, array, of_known_size(memory_of(values)), lower, ghost, stat, errmsg)
  end subroutine

  subroutine READ_32(array, values, lower, ghost, gaps, stat, errmsg)
    type(cairn_array), intent(in) :: array
    ELEMENT, intent(inout), target :: values SHAPE
    integer(int32), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    type(cairn_box), allocatable, intent(out), optional :: gaps(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call read_memory(array, of_known_size(memory_of(values)), int(lower, int64), ghost, gaps, stat, errmsg)
  end subroutine

  subroutine READ_64(array, values, lower, ghost, gaps, stat, errmsg)
    type(cairn_array), intent(in) :: array
    ELEMENT, intent(inout), target :: values SHAPE
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    type(cairn_box), allocatable, intent(out), optional :: gaps(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call read_memory(array, of_known_size(memory_of(values)), lower, ghost, gaps, stat, errmsg)
  end subroutine

#undef SHAPE
#undef PUT_32
#undef PUT_64
#undef READ_32
#undef READ_64
