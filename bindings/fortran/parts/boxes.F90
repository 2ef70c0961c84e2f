! The calls on boxes. NAMED makes their names, and SHAPE is that of their values. VALUES says where those lie.

  subroutine NAMED(put_box_32)(transaction, array, values, lower, ghost, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    ELEMENT, intent(in), target :: values SHAPE
    integer(int32), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call put_box_memory(transaction, array, VALUES, int(lower, int64), ghost, stat, errmsg)
  end subroutine

  subroutine NAMED(put_box_64)(transaction, array, values, lower, ghost, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    ELEMENT, intent(in), target :: values SHAPE
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call put_box_memory(transaction, array, VALUES, lower, ghost, stat, errmsg)
  end subroutine

  subroutine NAMED(read_32)(array, values, lower, ghost, gaps, stat, errmsg)
    type(cairn_array), intent(in) :: array
    ELEMENT, intent(inout), target :: values SHAPE
    integer(int32), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    type(cairn_box), allocatable, intent(out), optional :: gaps(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call read_memory(array, VALUES, int(lower, int64), ghost, gaps, stat, errmsg)
  end subroutine

  subroutine NAMED(read_64)(array, values, lower, ghost, gaps, stat, errmsg)
    type(cairn_array), intent(in) :: array
    ELEMENT, intent(inout), target :: values SHAPE
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    type(cairn_box), allocatable, intent(out), optional :: gaps(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call read_memory(array, VALUES, lower, ghost, gaps, stat, errmsg)
  end subroutine

#undef SHAPE
#undef NAMED
#undef VALUES
