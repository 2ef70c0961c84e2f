! Finding a run's versions, marking them, and moving them between the tiers.
module cairn_versions
  use cairn_values
  implicit none
  private
  public :: cairn_newest, cairn_wait_next, cairn_list_versions, cairn_outcome, cairn_abort_version, cairn_mark
  public :: cairn_at_step, cairn_persist, cairn_evict, cairn_stage, cairn_verify

  type, public :: cairn_verify_report
    integer(int64) :: segments = 0, bad_shards = 0, bad_archive_segments = 0, unreadable_segments = 0
  end type

  integer, parameter :: forever = -1

contains

  !> With `fit`, versions that are marked unfit do not count.
  subroutine cairn_newest(run, id, found, fit, stat, errmsg)
    type(cairn_run), intent(in) :: run
    integer(int64), intent(out) :: id
    logical, intent(out), optional :: found
    logical, intent(in), optional :: fit
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical(c_bool), allocatable :: answer
    logical :: only_fit
    integer :: code

    id = 0
    only_fit = .false.
    if (present(fit)) only_fit = fit
    call ask(found, answer)
    if (only_fit) then
      code = c_newest_fit(run%handle, id, answer)
    else
      code = c_newest(run%handle, id, answer)
    end if
    call tell(found, answer)
    call finish(code, stat, errmsg)
  end subroutine

  !> The newest fit version with that step that is not abandoned.
  subroutine cairn_at_step(run, step, id, found, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: step
    integer(int64), intent(out) :: id
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical(c_bool), allocatable :: answer
    integer(int64) :: number
    integer :: code

    id = 0
    code = cairn_ok
    number = integer_from(step, 'step', code)
    call ask(found, answer)
    if (code == cairn_ok) code = c_at_step(run%handle, number, id, answer)
    call tell(found, answer)
    call finish(code, stat, errmsg)
  end subroutine

  !> The lowest committed version above `after` (any, without it). Not found if `limit_ms` passed first.
  subroutine cairn_wait_next(run, id, found, after, limit_ms, stat, errmsg)
    type(cairn_run), intent(in) :: run
    integer(int64), intent(inout) :: id
    logical, intent(out), optional :: found
    class(*), intent(in), optional :: after, limit_ms
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical(c_bool), allocatable :: answer
    integer(int64), allocatable :: seen
    integer(int64) :: limit
    integer :: code

    code = cairn_ok
    if (present(after)) seen = id_from(after, 'after', code)
    limit = natural_from(limit_ms, 'limit_ms', code, forever)
    call ask(found, answer)
    if (code == cairn_ok) code = c_wait_next(run%handle, seen, limit, id, answer)
    call tell(found, answer)
    call finish(code, stat, errmsg)
  end subroutine

  !> Every ID's latest attempt, in ID order.
  subroutine cairn_list_versions(run, versions, stat, errmsg)
    type(cairn_run), intent(in) :: run
    type(cairn_version_info), allocatable, intent(out) :: versions(:)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_ptr) :: result
    type(c_list), pointer :: list
    integer :: code

    code = c_list_versions(run%handle, result)
    if (code == cairn_ok) then
      call c_f_pointer(result, list)
      allocate (versions(list%count))
      call read_version_info(pointers_in(list), versions)
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  !> How a job's attempt ended. By default, this store's own job and its latest attempt.
  subroutine cairn_outcome(run, id, info, job, attempt, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    type(cairn_version_info), intent(out) :: info
    character(*), intent(in), optional :: job
    integer, intent(in), optional :: attempt
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_ptr) :: result
    integer(int64) :: version
    integer :: code

    call read_id(id, version, code)
    if (code == cairn_ok) code = c_outcome(run%handle, version, c_text(job), attempt, result)
    if (code == cairn_ok) then
      call read_version_info(result, info)
      call c_free(result)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_abort_version(run, id, reason, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    character(*), intent(in), optional :: reason
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64) :: version
    integer :: code

    call read_id(id, version, code)
    if (code == cairn_ok) code = c_abort_version(run%handle, version, c_text(reason))
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_mark(run, id, unfit, pinned, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    logical, intent(in), optional :: unfit, pinned
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64) :: version
    integer :: code

    call read_id(id, version, code)
    if (.not. (present(unfit) .or. present(pinned))) &
      code = failure(cairn_invalid, 'give unfit, pinned or both')
    ! The pin goes first, so that no prune can come between the two.
    if (code == cairn_ok .and. present(pinned)) &
      code = c_mark_pinned(run%handle, version, logical(pinned, c_bool))
    if (code == cairn_ok .and. present(unfit)) &
      code = c_mark_unfit(run%handle, version, logical(unfit, c_bool))
    call finish(code, stat, errmsg)
  end subroutine

  !> Without `persisted`, running out of time is the error cairn_unavailable.
  subroutine cairn_persist(run, id, persisted, limit_ms, stat, errmsg, first)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    logical, intent(out), optional :: persisted
    logical, intent(in), optional :: first  !< It goes ahead of the run's older versions.
    class(*), intent(in), optional :: limit_ms
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical(c_bool), allocatable :: answer
    integer(int64) :: version, limit
    integer :: code
    logical :: ahead

    call read_id(id, version, code)
    limit = natural_from(limit_ms, 'limit_ms', code, forever)
    ahead = .false.
    if (present(first)) ahead = first
    call ask(persisted, answer)
    if (code == cairn_ok .and. ahead) then
      code = c_persist_first(run%handle, version, limit, answer)
    else if (code == cairn_ok) then
      code = c_persist(run%handle, version, limit, answer)
    end if
    call tell(persisted, answer)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_evict(run, id, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64) :: version
    integer :: code

    call read_id(id, version, code)
    if (code == cairn_ok) code = c_evict(run%handle, version)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_stage(run, id, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64) :: version
    integer :: code

    call read_id(id, version, code)
    if (code == cairn_ok) code = c_stage(run%handle, version)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_verify(run, id, report, stat, errmsg)
    type(cairn_run), intent(in) :: run
    class(*), intent(in) :: id
    type(cairn_verify_report), intent(out) :: report
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_verify_report) :: theirs
    integer(int64) :: version
    integer :: code

    call read_id(id, version, code)
    theirs%struct_size = c_sizeof(theirs)
    if (code == cairn_ok) code = c_verify(run%handle, version, theirs)
    report = cairn_verify_report(theirs%segments, theirs%bad_shards, theirs%bad_archive_segments, &
      theirs%unreadable_segments)
    call finish(code, stat, errmsg)
  end subroutine

end module
