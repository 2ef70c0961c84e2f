! Saves a version every 10 steps. Run it again, and it goes on from the newest that is not marked unfit.
program minimal
  use cairn
  implicit none
  type(cairn_store) :: store
  type(cairn_run) :: run
  type(cairn_version) :: saved
  type(cairn_transaction) :: transaction
  double precision :: heat(64, 64) = 1000
  integer :: step, last = 0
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
    call cairn_begin_next(run, transaction, step=step)  ! The store chooses the ID.
    call cairn_put(transaction, 'heat', heat)
    call cairn_commit(transaction)
    print '(a, i0, a, f0.3, a)', 'saved step ', step, ' at ', heat(1, 1), ' K'
  end do
  call cairn_close(run)
  call cairn_close(store)
end program
