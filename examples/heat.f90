! Heat spreads through a plate whose columns are shared among MPI ranks. The field is saved as one global
! array, so a later job goes on from it with any number of ranks.
!
!   mpirun -n 4 heat RUN LAST_STEP
program heat
  use, intrinsic :: iso_fortran_env, only: error_unit, real64
  use mpi_f08
  use cairn
  use cairn_mpi
  implicit none
  integer, parameter :: n = 96
  type(cairn_participant) :: me
  type(cairn_store) :: store
  type(cairn_run) :: run
  type(cairn_version) :: saved
  type(cairn_array) :: field
  type(cairn_transaction) :: transaction
  real(real64), allocatable :: t(:, :)
  character(255) :: name, argument, why
  integer :: low, high, step, done, last, stat
  logical :: found

  if (command_argument_count() /= 2) error stop 'usage: heat RUN LAST_STEP'
  call get_command_argument(1, name)
  call get_command_argument(2, argument)
  read (argument, *) last
  call MPI_Init()
  call cairn_mpi_participant(MPI_COMM_WORLD, me)
  call cairn_connect(store)
  call cairn_open_run(store, name, run)

  low = me%rank * n / me%ranks + 1
  high = (me%rank + 1) * n / me%ranks
  allocate (t(0:n + 1, low - 1:high + 1), source=0.0_real64)  ! With one ghost cell on each side.
  t(0, :) = 1000

  done = 0
  call cairn_restart(run, saved, found, me)
  if (found) then
    call cairn_open_array(saved, 'temperature', field)
    call cairn_read(field, t, lbound(t), ghost=1)
    done = int(saved%info%step)
    if (me%rank == 0) print '(a, i0, a, i0, a)', 'restarted from step ', done, ' on ', me%ranks, ' ranks'
    call cairn_close(field)
    call cairn_close(saved)
  end if

  do step = done + 1, last
    call exchange_ghosts()
    t(1:n, low:high) = (t(0:n - 1, low:high) + t(2:n + 1, low:high) + t(1:n, low - 1:high - 1) + &
      t(1:n, low + 1:high + 1)) / 4
    if (mod(step, 50) /= 0) cycle
    call cairn_begin_next(run, transaction, me, step=step, time=0.25_real64 * step, stat=stat, errmsg=why)
    if (stat == 0) call cairn_put_box(transaction, 'temperature', t, lbound(t), ghost=1, stat=stat, errmsg=why)
    if (stat == 0) call cairn_commit(transaction, stat=stat, errmsg=why)
    if (stat == 0) then
      if (me%rank == 0) print '(a, i0, a, es24.17)', 'saved step ', step, ' with t(5, 5) =', t(5, 5)
    else  ! The next checkpoint makes up for this one, unless there is none or another job has taken the run.
      write (error_unit, '(2a)') 'not saved: ', trim(why)
      if (step + 50 > last .or. stat == cairn_refused) error stop
    end if
  end do

  call cairn_close(run)
  call cairn_close(store)
  call MPI_Finalize()

contains

  subroutine exchange_ghosts()
    integer :: left, right

    left = merge(me%rank - 1, MPI_PROC_NULL, me%rank > 0)
    right = merge(me%rank + 1, MPI_PROC_NULL, me%rank < me%ranks - 1)
    call MPI_Sendrecv(t(:, high), n + 2, MPI_REAL8, right, 0, t(:, low - 1), n + 2, MPI_REAL8, left, 0, &
      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(t(:, low), n + 2, MPI_REAL8, left, 0, t(:, high + 1), n + 2, MPI_REAL8, right, 0, &
      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

end program
