! The life of versions, and errors.
program versions
  use checks
  implicit none
  type(cairn_version_info), allocatable :: listed(:)
  integer(int64) :: id
  logical :: found

  call start('fortran-versions')
  call two_ranks()
  call errors()
  call marks_and_tiers()
  call pruning()
  call unchanged_blocks()
  call agreed_facts()
  call cluster()

contains

  subroutine unchanged_blocks()
    type(cairn_run) :: other
    type(cairn_write_stats) :: stats
    character(200) :: suffix
    integer :: values(4), i

    call get_command_argument(1, suffix)
    call cairn_open_run(store, 'fortran-reuse'//suffix, other)
    do i = 1, 3
      values = [1, i, 2, i]
      call cairn_begin_next(other, tx, reuse=1)
      call cairn_put(tx, 'a', values(::2))
      call cairn_commit(tx, stats)
      call check(stats%reused_bytes == merge(8, 0, i == 2), 'unchanged blocks')
    end do
    call cairn_close(other)
  end subroutine

  subroutine two_ranks()
    type(cairn_transaction) :: second
    type(cairn_write_stats) :: stats
    character(10) :: solver = 'ppm'
    integer :: values(3)

    call cairn_newest(run, id, found)
    call check(.not. found, 'no version yet')
    call cairn_restart(run, version, found, cairn_participant(0, 1, 'job-1'))
    call check(.not. found, 'no restart yet')
    call cairn_begin(run, 1, tx, cairn_participant(0, 2, 'job-1'), step=-7, time=0.5d0, &
      attributes=[cairn_attribute('solver', solver), cairn_attribute('code', 'v2')])
    call cairn_begin(run, 1, second, cairn_participant(1, 2, 'job-1'))
    values = [1, 2, 3]
    call cairn_put(tx, 'values', values)
    call cairn_advance(tx)
    call cairn_commit_async(tx)
    call cairn_advance(tx, stat, message)
    call failed(cairn_invalid, 'after commit')
    values = 0
    call cairn_commit_ready(tx, found, limit_ms=20)
    call check(.not. found, 'the commit waits for the other rank')
    call cairn_commit(second)
    call cairn_commit(tx, stats)
    call check(stats%bytes == 12 .and. stats%stored_bytes > 0 .and. stats%finished_ns > 10_int64**18, 'stats')

    call cairn_peek(run, version, found, cairn_participant(0, 1, 'onlooker'))
    call check(found .and. version%info%id == 1, 'a peek at the run of another job')
    call cairn_restart(run, version, found, cairn_participant(take_over=.true.))
    associate (info => version%info)
      call check(found .and. info%id == 1 .and. info%ranks == 2 .and. info%job == 'job-1', 'the restart')
      call check(info%bytes == 12 .and. info%blocks == 1 .and. info%stored_bytes > 0, 'its sizes')
      call check(info%step == -7 .and. info%time == 0.5d0 .and. .not. allocated(info%base), &
        'its step and time')
      call check(size(info%attributes) == 2 .and. info%attributes(2)%name == 'solver', 'its attributes')
      call check(info%attributes(2)%value//'.' == 'ppm.', 'an attribute without its padding')
    end associate
    call cairn_get(version, 'values', values)
    call check(all(values == [1, 2, 3]), 'the values at the time of the put')
    call cairn_at_step(run, 7, id, found)
    call check(.not. found, 'no such step')
    call cairn_at_step(run, -7, id)
    call check(id == 1, 'a step''s version')
  end subroutine

  subroutine errors()
    type(cairn_store) :: other
    type(cairn_run) :: archived
    type(cairn_block_info) :: block
    type(cairn_version_info) :: info
    real :: reals(3)
    integer :: values(4)

    call cairn_connect(other, memory_bytes=1, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'memory')
    call cairn_connect(other, config='missing.toml', stat=stat, errmsg=message)
    call check(stat /= cairn_ok .and. index(message, 'missing.toml') > 0, 'a missing configuration')
    call cairn_connect(other, archive='.')
    call cairn_open_run(other, 'fortran-archive', archived)
    call cairn_begin(archived, 1, tx, stat=stat, errmsg=message)
    call failed(cairn_refused, 'archive')
    call cairn_get(version, 'absent', values, stat=stat, errmsg=message)
    call failed(cairn_not_found, 'absent')
    call cairn_stat(version, 'absent', block, found)
    call check(.not. found, 'an absent key')
    call cairn_get(version, 'values', reals, stat=stat, errmsg=message)
    call failed(cairn_invalid, '32-bit integers, not 32-bit reals')
    call cairn_get(version, 'values', values(:2), stat=stat, errmsg=message)
    call failed(cairn_invalid, 'has 12 bytes')
    call cairn_get(version, 'values', values, first=1, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'pass the end')
    call cairn_get(version, 'values', values(1), first=0, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'counting from 1')
    call cairn_put(tx, 'late', values, stat, message)
    call failed(cairn_invalid, 'transaction is not open')
    call cairn_begin(run, -1, tx, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'must not be negative')
    call cairn_begin(run, 2.0, tx, stat=stat, errmsg=message)
    call failed(cairn_invalid, 'must be an integer')
    call cairn_begin(run, 1, tx, stat=stat, errmsg=message)
    call failed(cairn_refused, '1')

    message = 'untouched'
    call cairn_begin(run, 2, tx, stat=stat, errmsg=message)
    call check(stat == cairn_ok .and. message == 'untouched', 'success')
    call put_assumed_size(values)
    call failed(cairn_invalid, 'extent of -1')
    call cairn_abort(tx, 'a bad step')
    call cairn_outcome(run, 2, info)
    call check(info%state == cairn_state_aborted .and. index(info%reason, 'a bad step') > 0, 'an abort')
    call cairn_begin(run, 2, tx, cairn_participant(attempt=1))
    call cairn_abort_version(run, 2, 'by the operator')
    call cairn_commit(tx, stat=stat, errmsg=message)
    call failed(cairn_aborted, 'by the operator')
    call cairn_begin(run, 2, tx, cairn_participant(attempt=2))
    call cairn_commit(tx, stat=stat, errmsg=message)
    call failed(cairn_aborted, 'no data')
    call cairn_begin(run, 2, tx, cairn_participant(attempt=3), allow_empty=.true.)
    call cairn_commit(tx)
    call cairn_outcome(run, 2, info, attempt=3)
    call check(info%attempt == 3 .and. info%blocks == 0, 'a fourth attempt, with nothing in it')
  end subroutine

  subroutine put_assumed_size(values)
    integer, intent(in) :: values(*)
    call cairn_put(tx, 'unknown', values, stat, message)
  end subroutine

  subroutine marks_and_tiers()
    type(cairn_verify_report) :: report

    call cairn_mark(run, 2, unfit=.true.)
    call cairn_mark(run, 1, pinned=.true.)
    call cairn_newest(run, id, fit=.true.)
    call check(id == 1, 'the newest fit version')
    call cairn_wait_next(run, id, after=1)
    call check(id == 2, 'the next version')
    call cairn_wait_next(run, id, found, after=2, limit_ms=10)
    call check(.not. found, 'no next version')

    call cairn_persist(run, 1, found)
    call cairn_evict(run, 1)
    call cairn_list_versions(run, listed)
    call check(found .and. listed(1)%state == cairn_state_persisted .and. .not. listed(1)%buffered, 'evicted')
    call check(all(listed%pinned .eqv. [.true., .false.]) .and. all(listed%unfit .neqv. listed%pinned), &
      'marks')
    associate (times => listed(1)%times)
      call check(times%opened_ms > 0 .and. times%persisted_ms >= times%decided_ms, 'its times')
    end associate
    call cairn_stage(run, 1)
    call cairn_list_versions(run, listed)
    call cairn_verify(run, 1, report)
    call check(listed(1)%buffered .and. report%segments > 0 .and. report%unreadable_segments == 0, 'staged')
  end subroutine

  subroutine pruning()
    type(cairn_prune_report) :: report
    type(cairn_advice) :: advice
    integer(int64) :: last, every, within

    call cairn_begin(run, 3, tx, allow_empty=.true.)
    call cairn_commit(tx)
    call cairn_persist(run, 2)
    call cairn_persist(run, 3)
    call cairn_prune(run, keep_last=1, dry_run=.true., report=report)
    call check(size(report%pruned) == 1 .and. size(report%spared) == 1, 'a dry run')
    call check(report%pruned(1) == 2 .and. index(report%spared_reasons(1)%text, 'pinned') > 0, 'its report')
    call cairn_open_version(run, 2, version)
    call cairn_prune(run, keep_last=1)
    call cairn_open_version(run, 2, version, stat, message)
    call failed(cairn_not_found, '2')

    call cairn_set_retention(run, keep_last=5, keep_every=100, keep_within_ms=9000)
    call cairn_get_retention(run, last, every, keep_within_ms=within)
    call check(last == 5 .and. every == 100 .and. within == 9000, 'a rule')
    call cairn_set_retention(run)
    call cairn_get_retention(run, last, every)
    call check(last == 0 .and. every == 0, 'no rule')
    block
      logical :: skips

      call cairn_set_drain_rule(run, .true., every=7)
      call cairn_get_drain_rule(run, skips, every)
      call check(skips .and. every == 7, 'a drain rule')
      call cairn_set_drain_rule(run, .false.)
      call cairn_get_drain_rule(run, skips)
      call check(.not. skips, 'no drain rule')
    end block
    call cairn_persist(run, 999, first=.true., stat=stat, errmsg=message)
    call failed(cairn_not_found, '999')
    call cairn_advise(run, 1000, advice)
    call check(advice%fits, 'a small version')
    call cairn_advise(run, 2_int64**50, advice)
    call check(.not. advice%fits .and. advice%wait_ms == -1, 'a version that cannot fit')
  end subroutine

  subroutine agreed_facts()
    type(cairn_transaction) :: second
    character(2), parameter :: grids(4:5) = ['64', '32']
    integer :: next

    do next = 4, 5
      call cairn_begin(run, next, tx, cairn_participant(0, 2, 'job-2', take_over=.true.), &
        attributes=[cairn_attribute('solver', 'ppm')], agreed=[cairn_attribute('grid', '64')])
      call cairn_commit_async(tx)
      call cairn_begin(run, next, second, cairn_participant(1, 2, 'job-2', take_over=.true.), &
        agreed=[cairn_attribute('grid', grids(next))], stat=stat, errmsg=message)
      if (stat == cairn_ok) call cairn_commit(second, stat=stat, errmsg=message)
    end do
    call failed(cairn_aborted, 'grid')
    call cairn_commit(tx, stat=stat, errmsg=message)
    call failed(cairn_aborted, 'grid')
    call cairn_open_version(run, 4, version)
    call check(size(version%info%attributes) == 1, 'agreed facts are not stored')
  end subroutine

  subroutine cluster()
    type(cairn_text), allocatable :: names(:)
    type(cairn_cluster_status) :: status
    type(cairn_recover_report) :: report
    integer :: i

    call cairn_list_runs(store, names)
    call check(any([(index(names(i)%text, 'fortran-versions') == 1, i=1, size(names))]), 'the runs')
    call cairn_status(store, status)
    call check(size(status%nodes) == 4 .and. status%nodes(4)%node == 3, 'the nodes')
    call check(index(status%nodes(4)%address, ':') > 0 .and. any(status%nodes%capacity_bytes > 0), 'a node')
    call check(status%survives == 'node' .and. size(status%changes) == 0, 'what it survives')
    call check(status%parity == 2, 'its parity')
    associate (node => status%nodes(4))
      call check(len(node%host) > 0 .and. len(node%rack) == 0, 'where a node is')
      call check(.not. node%leaving .and. size(node%lost_disks) == 0, 'a sound node')
      call check(.not. node%needs_recovery, 'a node with a catalog')
    end associate
    call cairn_recover(store, report)
    call check(.not. report%rebuilt_catalog .and. size(report%lost_versions) == 0, 'nothing to recover')
  end subroutine

end program
