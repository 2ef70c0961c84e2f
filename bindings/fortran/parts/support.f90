! Errors, strings and numbers on their way between Fortran and C.
module cairn_support
  use, intrinsic :: iso_fortran_env, only: error_unit, int8, int16, int32, int64
  use cairn_c_functions
  use cairn_constants
  implicit none
  private
  public :: finish, failure, c_text, copy_text, text_at, integer_from, natural_from, id_from, read_id, ask, tell
  public :: pointers_in, numbers_in, tell_dropped

contains

  !> Ends every public subroutine.
  subroutine finish(code, stat, errmsg)
    integer, intent(in) :: code
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    character(:), allocatable :: message

    if (present(stat)) stat = code
    if (code == cairn_ok) return
    message = text_at(c_error())
    if (present(errmsg)) errmsg = message
    if (.not. present(stat)) error stop 'cairn: '//message
  end subroutine

  subroutine tell_dropped(reads)
    integer(int64), intent(in) :: reads
    if (reads > 0) write (error_unit, '(a,i0,a)') 'cairn: nobody waited for ', reads, &
      ' queued gets, so they were not read'
  end subroutine

  integer function failure(code, message)
    integer, intent(in) :: code
    character(*), intent(in) :: message
    failure = c_fail(code, c_text(message))
  end function

  !> Without trailing blanks. An absent text is empty.
  !> No function here gives a character(:), as gfortran keeps its length in a variable that all threads share.
  function c_text(text)
    character(*), intent(in), optional :: text
    character(kind=c_char), allocatable :: c_text(:)

    if (present(text)) then
      c_text = transfer(trim(text)//c_null_char, [c_null_char])
    else
      c_text = [c_null_char]
    end if
  end function

  !> The same, into a string that is long enough.
  subroutine copy_text(text, into)
    character(*), intent(in) :: text
    character(*), intent(out) :: into
    integer :: length

    length = len_trim(text)
    into(:length) = text(:length)
    into(length + 1:length + 1) = c_null_char
  end subroutine

  function text_at(address) result(text)
    type(c_ptr), intent(in) :: address
    character(c_strlen(address)) :: text
    character(kind=c_char), pointer :: letters(:)
    integer :: i

    call c_f_pointer(address, letters, [len(text)])
    do i = 1, size(letters)
      text(i:i) = letters(i)
    end do
  end function

  !> The value of an integer of any kind. Anything else sets `code`.
  integer(int64) function integer_from(argument, name, code) result(number)
    class(*), intent(in) :: argument
    character(*), intent(in) :: name
    integer, intent(inout) :: code

    select type (argument)
    type is (integer(int32)); number = argument
    type is (integer(int64)); number = argument
    type is (integer(int16)); number = argument
    type is (integer(int8)); number = argument
    class default
      number = 0
      code = failure(cairn_invalid, name//' must be an integer')
    end select
  end function

  !> The same for one that C takes as unsigned. If it is absent, `default` or else 0.
  integer(int64) function natural_from(argument, name, code, default) result(number)
    class(*), intent(in), optional :: argument
    character(*), intent(in) :: name
    integer, intent(inout) :: code
    integer, intent(in), optional :: default

    number = 0
    if (present(default)) number = default
    if (.not. present(argument)) return
    number = integer_from(argument, name, code)
    if (number < 0) code = failure(cairn_invalid, name//' must not be negative')
  end function

  !> A new ID, or a bound on IDs.
  integer(int64) function id_from(argument, name, code, default) result(id)
    class(*), intent(in), optional :: argument
    character(*), intent(in) :: name
    integer, intent(inout) :: code
    integer, intent(in), optional :: default

    id = natural_from(argument, name, code, default)
    if (present(argument) .and. id < 0) &
      code = failure(cairn_invalid, name//' must not be negative, nor stand for an ID of 2**63 or more')
  end function

  !> The ID of a version that should exist. One of 2**63 or more is the int64 with the same bits. A mistaken
  !> negative one is then just not found, whereas as a new ID it would end the run, and as a bound hide it.
  subroutine read_id(argument, id, code)
    class(*), intent(in) :: argument
    integer(int64), intent(out) :: id
    integer, intent(out) :: code

    code = cairn_ok
    select type (argument)
    type is (integer(int64)); id = argument
    class default; id = id_from(argument, 'a version''s ID', code)
    end select
  end subroutine

  !> Stands in for an optional `found`. C sees a null pointer where the caller did not ask.
  subroutine ask(found, answer)
    logical, intent(out), optional :: found
    logical(c_bool), allocatable, intent(out) :: answer
    if (present(found)) answer = .false._c_bool
  end subroutine

  subroutine tell(found, answer)
    logical, intent(out), optional :: found
    logical(c_bool), allocatable, intent(in) :: answer
    if (present(found)) found = answer
  end subroutine

  function pointers_in(list) result(items)
    type(c_list), intent(in) :: list
    type(c_ptr) :: items(list%count)
    type(c_ptr), pointer :: theirs(:)

    if (list%count == 0) return
    call c_f_pointer(list%items, theirs, [list%count])
    items = theirs
  end function

  function numbers_in(list) result(items)
    type(c_list), intent(in) :: list
    integer(int64) :: items(list%count)
    integer(int64), pointer :: theirs(:)

    if (list%count == 0) return
    call c_f_pointer(list%items, theirs, [list%count])
    items = theirs
  end function

end module
