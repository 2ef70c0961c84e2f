! Writes a version, has c/for_fortran.c read it and write the next, and reads that.
program languages
  use checks
  implicit none
  integer, parameter :: a(3, 2) = reshape([11, 21, 31, 12, 22, 32], [3, 2])
  type(cairn_array) :: array
  type(cairn_sample), allocatable :: samples(:)
  type(cairn_series) :: series
  integer :: unsigned(3, 2), untyped(3, 2), cells(3, 2)
  integer(int64) :: id
  real(real128) :: wide
  logical :: found

  call start('fortran-and-c')
  call cairn_begin(run, 1, tx)
  call cairn_put(tx, 'block', a)
  call cairn_put_box(tx, 'array', a, lbound(a))
  call cairn_commit(tx)
  call execute_command_line('./for_fortran', exitstat=stat)
  call check(stat == 0, 'the C program')

  call cairn_open_version(run, 2, version)
  call cairn_get(version, 'unsigned', unsigned)
  call cairn_get(version, 'untyped', untyped(3:1:-1, :))
  call cairn_open_array(version, 'array', array)
  call cairn_read(array, cells, [1, 1])
  call check(all(unsigned == a) .and. all(untyped(3:1:-1, :) == a) .and. all(cells == a), 'from C')
  call cairn_open_array(version, 'high', array)
  call cairn_read(array, cells(1:1, 1), [1], stat=stat, errmsg=message)
  call failed(cairn_invalid, 'does not fit')
  call cairn_history(run, 'highest', [1], samples, stat=stat, errmsg=message)
  call failed(cairn_invalid, 'does not fit')
  call cairn_history_many(run, 'highest', reshape([1], [1, 1]), series, stat=stat, errmsg=message)
  call failed(cairn_invalid, 'does not fit')
  call cairn_get(version, 'unsigned', wide, first=1, stat=stat, errmsg=message)
  call failed(cairn_invalid, 'not 128-bit reals')

  call cairn_newest(run, id)
  call check(id == -huge(id) + 4, 'the ID 2**63 + 5 comes back less 2**64')
  call name_a_high_id()
  call mistake_a_negative_id()
  call cairn_restart(run, version, found, cairn_participant(job='heir', take_over=.true.))
  call cairn_get(version, 'untyped', untyped)
  call check(found .and. version%info%id == id .and. all(untyped == a), 'a restart from that ID')
  call cairn_begin(run, huge(id), tx, cairn_participant(job='heir'), stat=stat, errmsg=message)
  call failed(cairn_refused, '9223372036854775813')

contains

  subroutine name_a_high_id()
    type(cairn_version_info), allocatable :: versions(:)
    type(cairn_sample), allocatable :: samples(:)
    type(cairn_verify_report) :: report
    integer(int64) :: next

    call cairn_wait_next(run, next, after=2)
    call cairn_open_version(run, next, version)
    call cairn_get(version, 'untyped', untyped)
    call check(next == id .and. version%info%id == id .and. all(untyped == a), 'opening that ID')
    call cairn_mark(run, id, pinned=.true.)
    call cairn_persist(run, id)
    call cairn_evict(run, id)
    call cairn_stage(run, id)
    call cairn_verify(run, id, report)
    call cairn_list_versions(run, versions)
    call check(versions(3)%id == id .and. versions(3)%pinned .and. report%segments > 0, 'orders for that ID')

    call cairn_begin(run, id + 1, tx, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'ID must not be negative, nor stand for an ID of 2**63 or more')
    call cairn_begin(run, 3, tx, base=id, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'base must not be negative, nor')
    call cairn_wait_next(run, next, after=id, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'after must not be negative, nor')
    call cairn_history(run, 'array', [1, 1], samples, first=id, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'first must not be negative, nor')
    call cairn_history(run, 'array', [1, 1], samples, last=id, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'last must not be negative, nor')
  end subroutine

  subroutine mistake_a_negative_id()
    integer(int64), parameter :: mistake = -1
    character(*), parameter :: unsigned_id = '18446744073709551615'
    type(cairn_version_info) :: info
    type(cairn_verify_report) :: report

    call cairn_open_version(run, -1, version, stat, message)
    call failed(cairn_invalid, 'must not be negative')
    call cairn_open_version(run, mistake, version, stat, message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_outcome(run, mistake, info, stat=stat, errmsg=message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_abort_version(run, mistake, stat=stat, errmsg=message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_mark(run, mistake, unfit=.true., stat=stat, errmsg=message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_persist(run, mistake, stat=stat, errmsg=message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_evict(run, mistake, stat, message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_stage(run, mistake, stat, message)
    call failed(cairn_not_found, unsigned_id)
    call cairn_verify(run, mistake, report, stat, message)
    call failed(cairn_not_found, unsigned_id)
  end subroutine

end program
