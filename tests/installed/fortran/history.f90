! A job that starts afresh on a run with checkpoints is stopped, unless it asks for that.
program history
  use checks
  implicit none
  type(cairn_version_info), allocatable :: infos(:)

  call start('fortran-history')
  call cairn_begin_next(run, tx, cairn_participant(job='real'), step=1000)
  call cairn_commit(tx)

  call cairn_begin_next(run, tx, heir('fresh'), step=10, stat=stat, errmsg=message)
  call failed(cairn_refused, 'second history')
  call cairn_begin_next(run, tx, heir('fresh'), step=2000, stat=stat, errmsg=message)
  call failed(cairn_refused, 'neither saved nor read')

  call cairn_begin_next(run, tx, heir('resumed'), step=2000, history=cairn_history_trust)
  call cairn_commit(tx)
  call cairn_begin_next(run, tx, heir('fresh'), step=10, history=cairn_history_branch, stat=stat, errmsg=message)
  call failed(cairn_refused, 'afresh')
  call cairn_begin_next(run, tx, heir('fresh'), step=10, history=cairn_history_afresh)
  call commit_and_open()
  call check(version%info%step == 10, 'the new history is the newest')
  call cairn_list_versions(run, infos)
  call check(all(infos%abandoned .eqv. [.true., .true., .false.]), 'the old line is abandoned')
  call check(infos(2)%parent == 1 .and. .not. allocated(infos(3)%parent), 'parents')

  call cairn_begin_next(run, tx, heir('back'), step=1500, history=cairn_history_branch, from=1)
  call commit_and_open()
  call check(version%info%parent == 1, 'a branch continues the version that it names')

contains

  type(cairn_participant) function heir(job)
    character(*), intent(in) :: job
    heir = cairn_participant(job=job, take_over=.true.)
  end function

end program
