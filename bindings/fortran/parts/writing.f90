! One rank's part of an open version. kinds.F90 adds the calls that take arrays.
module cairn_writing
  use, intrinsic :: iso_fortran_env, only: int8
  use cairn_memory
  use cairn_values
  implicit none
  public

  type :: cairn_write_stats
    integer(int64) :: bytes = 0  !< What this rank put.
    integer(int64) :: stored_bytes = 0  !< The same after compression, without parity.
    integer(int64) :: room_wait_ns = 0  !< Time that this rank was held back for room.
    integer(int64) :: finished_ns = 0  !< When all of this rank's shards were durable, since 1970.
    integer(int64) :: spooled_bytes = 0  !< What passed through the spool's disk.
    integer(int64) :: blocked_ns = 0  !< After cairn_commit_async: for how long the begin and the puts had to wait.
    character(256) :: blocked_by = ''  !< The main reason, if they did.
    integer(int64) :: reused_bytes = 0  !< What this rank put and did not have to send.
  end type

  abstract interface
    !> Fills the start of `bytes`, and says how many. 0 ends the block; a negative number aborts the version.
    subroutine source_procedure(bytes, filled)
      import
      integer(int8), intent(out) :: bytes(:)
      integer, intent(out) :: filled
    end subroutine
  end interface

  type :: attribute_holder
    type(cairn_attribute), allocatable :: texts(:)
    type(c_attribute), allocatable :: pairs(:)
  end type

  type :: source_holder
    procedure(source_procedure), pointer, nopass :: source
  end type

contains

  !> Begins the job's next version, under an ID that the store gives to all its ranks.
  subroutine cairn_begin_next(run, transaction, me, step, time, base, attributes, agreed, deadline_ms, &
    room_wait_ms, refuse_when_full, stat, errmsg, history, allow_empty, reuse, from)
    type(cairn_run), intent(in) :: run
    type(cairn_transaction), intent(inout) :: transaction
    type(cairn_participant), intent(in), optional :: me
    class(*), intent(in), optional :: step, base, deadline_ms, room_wait_ms
    real(real64), intent(in), optional :: time
    type(cairn_attribute), intent(in), optional :: attributes(:), agreed(:)
    logical, intent(in), optional :: refuse_when_full
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer, intent(in), optional :: history  !< How it follows the run's restart point.
    logical, intent(in), optional :: allow_empty
    class(*), intent(in), optional :: reuse, from

    call cairn_begin(run, transaction=transaction, me=me, step=step, time=time, base=base, &
      attributes=attributes, deadline_ms=deadline_ms, room_wait_ms=room_wait_ms, &
      refuse_when_full=refuse_when_full, stat=stat, errmsg=errmsg, agreed=agreed, history=history, &
      allow_empty=allow_empty, reuse=reuse, from=from)
  end subroutine

  subroutine cairn_transaction_id(transaction, id, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    integer(int64), intent(out) :: id
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg

    call finish(c_transaction_id(transaction%handle, id), stat, errmsg)
  end subroutine

  !> Without an ID, this is cairn_begin_next.
  subroutine cairn_begin(run, id, transaction, me, step, time, base, attributes, deadline_ms, room_wait_ms, &
    refuse_when_full, stat, errmsg, agreed, history, allow_empty, reuse, from)
    type(cairn_run), intent(in) :: run
    class(*), intent(in), optional :: id
    type(cairn_transaction), intent(inout) :: transaction
    type(cairn_participant), intent(in), optional :: me
    class(*), intent(in), optional :: step, base, deadline_ms, room_wait_ms
    real(real64), intent(in), optional, target :: time
    type(cairn_attribute), intent(in), optional :: attributes(:)
    logical, intent(in), optional :: refuse_when_full
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    !> Two ranks that give one name different values abort the version. It is last, so that a call which
    !> gives `stat` by position keeps its meaning.
    type(cairn_attribute), intent(in), optional :: agreed(:)
    integer, intent(in), optional :: history
    logical, intent(in), optional :: allow_empty  !< A version with no bytes may follow one that has some.
    !> Unchanged blocks refer to the bytes of up to this many of the job's last versions.
    class(*), intent(in), optional :: reuse
    class(*), intent(in), optional :: from  !< The version that it continues, whatever the job has read.
    character(kind=c_char), allocatable, target :: job(:)
    type(attribute_holder), target :: held_attributes, held_agreed
    integer(int64), target :: version, step_number, base_id, from_id
    type(c_participant) :: participant
    type(c_write_options) :: options
    integer :: code

    call cairn_close(transaction)
    code = cairn_ok
    version = id_from(id, 'a new version''s ID', code)
    participant = c_participant_from(me, job, code)
    options%struct_size = c_sizeof(options)
    if (present(step)) then
      step_number = integer_from(step, 'step', code)
      options%step = c_loc(step_number)
    end if
    if (present(time)) options%time = c_loc(time)
    base_id = id_from(base, 'base', code)
    if (present(base)) options%base = c_loc(base_id)
    from_id = id_from(from, 'from', code)
    if (present(from)) options%from = c_loc(from_id)
    if (present(attributes)) &
      call hold_attributes(attributes, held_attributes, options%attribute_count, options%attributes)
    if (present(agreed)) call hold_attributes(agreed, held_agreed, options%agreed_count, options%agreed)
    options%deadline_ms = natural_from(deadline_ms, 'deadline_ms', code)
    options%room_wait_ms = natural_from(room_wait_ms, 'room_wait_ms', code)
    if (present(refuse_when_full)) options%refuse_when_full = merge(1, 0, refuse_when_full)
    if (present(history)) options%history = history
    if (present(allow_empty)) options%allow_empty = merge(1, 0, allow_empty)
    options%reuse = natural_from(reuse, 'reuse', code)
    if (code == cairn_ok .and. present(id)) then
      code = c_begin(run%handle, version, participant, options, transaction%handle)
    else if (code == cairn_ok) then
      code = c_begin_next(run%handle, participant, options, transaction%handle)
    end if
    call finish(code, stat, errmsg)
  end subroutine

  !> Gives C a list of attributes, which lasts as long as `holder`.
  subroutine hold_attributes(attributes, holder, count, list)
    type(cairn_attribute), intent(in) :: attributes(:)
    type(attribute_holder), target, intent(out) :: holder
    integer(c_size_t), intent(out) :: count
    type(c_ptr), intent(out) :: list
    integer :: i

    count = size(attributes)
    allocate (holder%texts(count), holder%pairs(count))
    do i = 1, size(attributes)
      holder%texts(i)%name = trim(attributes(i)%name)//c_null_char
      holder%texts(i)%value = trim(attributes(i)%value)//c_null_char
      holder%pairs(i) = c_attribute(c_loc(holder%texts(i)%name), c_loc(holder%texts(i)%value))
    end do
    list = c_null_ptr
    if (count > 0) list = c_loc(holder%pairs)
  end subroutine

  subroutine put_memory(transaction, key, place, borrow, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: key
    type(memory), intent(in) :: place
    logical, intent(in) :: borrow
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer(int64), target :: numbers(2 * most_ranks + 3)
    integer :: code

    call check_memory(place, code)
    if (code == cairn_ok) &
      code = c_put_section(transaction%handle, c_text(key), section_of(place, numbers), &
        logical(borrow, c_bool))
    call finish(code, stat, errmsg)
  end subroutine

  subroutine put_box_memory(transaction, array, place, lower, ghost, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    type(memory), intent(in), target :: place
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_box) :: box
    type(c_cells) :: cells
    integer :: code

    call locate_box(place, lower, ghost, box, cells, code)
    cells%strides = c_loc(place%strides)
    if (code == cairn_ok) code = c_put_box(transaction%handle, c_text(array), box, cells)
    call finish(code, stat, errmsg)
  end subroutine

  !> Puts a block of bytes of any size, which `source` gives piece by piece.
  subroutine cairn_put_stream(transaction, key, source, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: key
    procedure(source_procedure) :: source
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(source_holder), target :: holder

    holder%source => source
    call finish(c_put_stream(transaction%handle, c_text(key), c_funloc(pull), c_loc(holder), c_null_ptr), &
      stat, errmsg)
  end subroutine

  integer(c_int) function pull(into, capacity, filled, user) bind(c, name='')
    integer(c_size_t), value :: capacity
    integer(c_int8_t), intent(out) :: into(capacity)
    integer(c_size_t), intent(out) :: filled
    type(c_ptr), value :: user
    type(source_holder), pointer :: holder
    integer :: count

    call c_f_pointer(user, holder)
    call holder%source(into, count)
    filled = max(count, 0)
    pull = min(count, 0)
  end function

  subroutine cairn_erase(transaction, key, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: key
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call finish(c_erase(transaction%handle, c_text(key)), stat, errmsg)
  end subroutine

  subroutine cairn_erase_box(transaction, array, box, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    type(cairn_box), intent(in) :: box
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_box) :: theirs
    integer :: code

    code = cairn_ok
    theirs = c_box_from(box, code)
    if (code == cairn_ok) code = c_erase_box(transaction%handle, c_text(array), theirs)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_erase_array(transaction, array, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: array
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call finish(c_erase_array(transaction%handle, c_text(array)), stat, errmsg)
  end subroutine

  !> Counts as progress, for a rank that works for longer than the deadline without putting anything.
  subroutine cairn_advance(transaction, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg

    call finish(c_advance(transaction%handle), stat, errmsg)
  end subroutine

  !> Starts the commit and returns at once. cairn_commit then waits for it.
  subroutine cairn_commit_async(transaction, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call finish(c_commit_async(transaction%handle), stat, errmsg)
  end subroutine

  !> Whether cairn_commit would now return at once, after waiting up to `limit_ms` for that.
  subroutine cairn_commit_ready(transaction, ready, limit_ms, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    logical, intent(out) :: ready
    class(*), intent(in), optional :: limit_ms
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical(c_bool) :: answer
    integer(int64) :: limit
    integer :: code

    code = cairn_ok
    answer = .false.
    limit = natural_from(limit_ms, 'limit_ms', code)
    if (code == cairn_ok) code = c_commit_ready(transaction%handle, limit, answer)
    ready = answer
    call finish(code, stat, errmsg)
  end subroutine

  !> Returns when every rank has finished and the version is saved. Closes the transaction, even on failure.
  subroutine cairn_commit(transaction, stats, stat, errmsg)
    type(cairn_transaction), intent(inout) :: transaction
    type(cairn_write_stats), intent(out), optional :: stats
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer :: code

    code = c_commit(transaction%handle)
    if (code == cairn_ok .and. present(stats)) call cairn_stats(transaction, stats, code)
    call cairn_close(transaction)
    call finish(code, stat, errmsg)
  end subroutine

  !> Aborts the version for all ranks. Closes the transaction, even on failure.
  subroutine cairn_abort(transaction, reason, stat, errmsg)
    type(cairn_transaction), intent(inout) :: transaction
    character(*), intent(in), optional :: reason
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer :: code

    code = c_abort(transaction%handle, c_text(reason))
    call cairn_close(transaction)
    call finish(code, stat, errmsg)
  end subroutine

  subroutine cairn_stats(transaction, stats, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    type(cairn_write_stats), intent(out) :: stats
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_write_stats) :: theirs
    integer :: code

    theirs%struct_size = c_sizeof(theirs)
    code = c_stats(transaction%handle, theirs)
    stats = cairn_write_stats(theirs%bytes, theirs%stored_bytes, theirs%room_wait_ns, theirs%finished_ns, &
      theirs%spooled_bytes, theirs%blocked_ns, transfer(theirs%blocked_by, stats%blocked_by), theirs%reused_bytes)
    stats%blocked_by(index(stats%blocked_by, c_null_char):) = ''
    call finish(code, stat, errmsg)
  end subroutine

end module
