! Room: which versions a run keeps, and whether the next would have to wait.
module cairn_pruning
  use cairn_values
  implicit none
  private
  public :: cairn_prune, cairn_set_retention, cairn_get_retention, cairn_advise
  public :: cairn_set_drain_rule, cairn_get_drain_rule

  type, public :: cairn_prune_report
    integer(int64), allocatable :: pruned(:)
    integer(int64), allocatable :: spared(:)  !< Kept although the rule does not keep them.
    type(cairn_text), allocatable :: spared_reasons(:)
  end type

  type, public :: cairn_advice
    logical :: fits = .false., must_wait = .false.
    integer(int64) :: wait_ms = -1  !< -1 if it does not fit, or nothing has drained lately.
    integer(int64) :: free_bytes = 0  !< The largest version that would not wait.
  end type

contains

  type(c_retention) function rule_from(keep_last, keep_every, keep_within_ms, code) result(rule)
    class(*), intent(in), optional :: keep_last, keep_every, keep_within_ms
    integer, intent(out) :: code

    code = cairn_ok
    rule%struct_size = c_sizeof(rule)
    rule%keep_last = natural_from(keep_last, 'keep_last', code)
    rule%keep_every = natural_from(keep_every, 'keep_every', code)
    rule%keep_within_ms = natural_from(keep_within_ms, 'keep_within_ms', code)
  end function

  subroutine cairn_prune(run, keep_last, keep_every, dry_run, report, stat, errmsg, keep_within_ms)
    type(cairn_run), intent(in) :: run
    class(*), intent(in), optional :: keep_last, keep_every, keep_within_ms
    logical, intent(in), optional :: dry_run
    type(cairn_prune_report), intent(out), optional :: report
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_retention) :: rule
    type(c_ptr) :: result
    type(c_prune_report), pointer :: theirs
    logical(c_bool) :: dry
    integer :: code

    rule = rule_from(keep_last, keep_every, keep_within_ms, code)
    dry = .false.
    if (present(dry_run)) dry = dry_run
    result = c_null_ptr
    if (code == cairn_ok) code = c_prune(run%handle, rule, dry, result)
    if (code == cairn_ok .and. present(report)) then
      call c_f_pointer(result, theirs)
      report%pruned = numbers_in(theirs%pruned)
      report%spared = numbers_in(theirs%spared)
      call read_texts(c_list(theirs%spared%count, theirs%spared_reasons), report%spared_reasons)
    end if
    call c_free(result)
    call finish(code, stat, errmsg)
  end subroutine

  !> Has the cluster prune the run by this rule from now on. Giving no number ends that.
  subroutine cairn_set_retention(run, keep_last, keep_every, stat, errmsg, keep_within_ms)
    type(cairn_run), intent(in) :: run
    class(*), intent(in), optional :: keep_last, keep_every, keep_within_ms
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_retention), allocatable :: rule
    integer :: code

    code = cairn_ok
    if (present(keep_last) .or. present(keep_every) .or. present(keep_within_ms)) &
      rule = rule_from(keep_last, keep_every, keep_within_ms, code)
    if (code == cairn_ok) code = c_set_retention(run%handle, rule)
    call finish(code, stat, errmsg)
  end subroutine

  !> All numbers are 0 if the run has no rule.
  subroutine cairn_get_retention(run, keep_last, keep_every, stat, errmsg, keep_within_ms)
    type(cairn_run), intent(in) :: run
    integer(int64), intent(out) :: keep_last, keep_every
    integer(int64), intent(out), optional :: keep_within_ms
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_retention) :: rule
    logical(c_bool) :: found
    integer :: code

    rule%struct_size = c_sizeof(rule)
    code = c_get_retention(run%handle, rule, found)
    keep_last = rule%keep_last
    keep_every = rule%keep_every
    if (present(keep_within_ms)) keep_within_ms = rule%keep_within_ms
    call finish(code, stat, errmsg)
  end subroutine

  !> If it `skips`, the drain may skip superseded versions, but for the multiples of `every`.
  subroutine cairn_set_drain_rule(run, skips, every, stat, errmsg)
    type(cairn_run), intent(in) :: run
    logical, intent(in) :: skips
    class(*), intent(in), optional :: every
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_drain_rule), allocatable :: rule
    integer :: code

    code = cairn_ok
    if (skips) then
      allocate(rule)
      rule%struct_size = c_sizeof(rule)
      rule%every = natural_from(every, 'every', code)
    end if
    if (code == cairn_ok) code = c_set_drain_rule(run%handle, rule)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_get_drain_rule(run, skips, every, stat, errmsg)
    type(cairn_run), intent(in) :: run
    logical, intent(out) :: skips
    integer(int64), intent(out), optional :: every
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_drain_rule) :: rule
    logical(c_bool) :: found
    integer :: code

    rule%struct_size = c_sizeof(rule)
    found = .false.
    code = c_get_drain_rule(run%handle, rule, found)
    skips = found
    if (present(every)) every = rule%every
    call finish(code, stat, errmsg)
  end subroutine

  !> Whether a version of this many bytes, from all ranks together, would now have to wait for room.
  subroutine cairn_advise(run, bytes, advice, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: bytes
    type(cairn_advice), intent(out) :: advice
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_advice) :: theirs
    integer(int64) :: wanted
    integer :: code

    code = cairn_ok
    wanted = natural_from(bytes, 'bytes', code)
    theirs%struct_size = c_sizeof(theirs)
    if (code == cairn_ok) code = c_advise(run%handle, wanted, theirs)
    if (code == cairn_ok) &
      advice = cairn_advice(logical(theirs%fits), logical(theirs%must_wait), theirs%wait_ms, &
        theirs%free_bytes)
    call finish(code, stat, errmsg)
  end subroutine

end module
