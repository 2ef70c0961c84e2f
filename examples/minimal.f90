! Saves a version every 10 steps. Run it again, and it goes on from the newest that is not marked unfit.
program minimal
  use, intrinsic :: iso_fortran_env, only: error_unit
  use cairn
  implicit none
  type(cairn_store) :: store
  type(cairn_run) :: run
  type(cairn_version) :: saved
  type(cairn_transaction) :: transaction
  double precision :: heat(64, 64) = 1000
  integer :: step, stat, last = 0
  character(500) :: why
  logical :: found

  call cairn_connect(store)  ! $CAIRN_CONFIG names the cluster. Without stat=, a failure stops the program.
  call cairn_open_run(store, 'minimal-fortran', run)

  call cairn_restart(run, saved, found)
  if (found) then
    call cairn_get(saved, 'heat', heat)
    last = int(saved%info%id)
    if (allocated(saved%info%step)) last = int(saved%info%step)
    call cairn_close(saved)
  end if

  do step = last + 1, last + 30
    heat = 0.99d0 * heat
    if (mod(step, 10) /= 0) cycle
    call cairn_begin_next(run, transaction, step=step, stat=stat, errmsg=why)  ! The store chooses the ID.
    if (stat == 0) call cairn_put(transaction, 'heat', heat, stat, why)
    if (stat == 0) call cairn_commit(transaction, stat=stat, errmsg=why)
    if (stat == 0) then
      print '(a, i0, a, f0.3, a)', 'saved step ', step, ' at ', heat(1, 1), ' K'
    else  ! The next checkpoint makes up for this one, unless there is none or another job has taken the run.
      write (error_unit, '(2a)') 'not saved: ', trim(why)
      if (step == last + 30 .or. stat == cairn_refused) error stop
    end if
  end do
  call cairn_close(run)
  call cairn_close(store)
end program
