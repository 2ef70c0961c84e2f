! What the tests of the Fortran module share. A failed check ends the program.
module checks
  use, intrinsic :: iso_fortran_env
  use cairn
  implicit none
  public

  type(cairn_store) :: store
  type(cairn_run) :: run
  type(cairn_transaction) :: tx
  type(cairn_version) :: version
  integer :: stat = 0
  character(300) :: message = ''

contains

  subroutine check(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop 'failed: '//what
  end subroutine

  !> The call before this one set `stat` to the code, with these words in `message`.
  subroutine failed(code, words)
    integer, intent(in) :: code
    character(*), intent(in) :: words
    call check(stat == code .and. index(message, words) > 0, &
      'expected "'//words//'", got "'//trim(message)//'"')
    message = ''
  end subroutine

  subroutine start(name)
    character(*), intent(in) :: name
    character(200) :: suffix

    call get_command_argument(1, suffix)
    call cairn_connect(store)
    call cairn_open_run(store, name//suffix, run)
  end subroutine

  !> Commits `tx`, and opens its version as `version`.
  subroutine commit_and_open()
    integer(int64) :: id
    call cairn_commit(tx)
    call cairn_newest(run, id)
    call cairn_open_version(run, id, version)
  end subroutine

end module
