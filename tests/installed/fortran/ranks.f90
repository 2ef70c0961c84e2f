! Under mpirun, with the integer communicators of `use mpi`.
program ranks
  use mpi
  use cairn_mpi
  use checks
  implicit none
  type(cairn_participant) :: me, alone
  type(cairn_array) :: array
  integer :: error, all_ranks(3), group, both, copy
  logical :: found

  call cairn_mpi_participant(MPI_COMM_WORLD, me, stat, message)
  call failed(cairn_invalid, 'MPI_Init')
  call MPI_Init(error)
  if (command_argument_count() > 0) then
    call MPI_Comm_dup(MPI_COMM_WORLD, copy, error)
    call cairn_mpi_participant(copy, me, stat, message)
    call failed(cairn_invalid, 'MPI_COMM_WORLD has one rank')
    call MPI_Finalize(error)
    stop
  end if
  call cairn_mpi_participant(MPI_COMM_WORLD, me)
  call cairn_mpi_participant(MPI_COMM_SELF, alone)
  call check(me%ranks == 3 .and. alone%ranks == 1 .and. me%job == alone%job, 'one token for the launch')
  call MPI_Comm_split(MPI_COMM_WORLD, min(me%rank, 1), 0, group, error)
  call MPI_Intercomm_create(group, 0, MPI_COMM_WORLD, 1 - min(me%rank, 1), 0, both, error)
  call cairn_mpi_participant(both, alone, stat, message)
  call failed(cairn_invalid, 'intercommunicator')
  call start('fortran-ranks')
  if (me%rank == 1) call cairn_restart(run, version, found, cairn_participant(0, 1))
  call MPI_Finalize(error)

  call cairn_begin(run, 1, tx, stat=stat, errmsg=message)
  call failed(cairn_invalid, 'rank 0 of 1')
  call cairn_begin(run, 1, tx, cairn_participant(job='job'), stat=stat, errmsg=message)
  call failed(cairn_invalid, 'rank 0 of 1')
  call cairn_begin(run, 1, tx, me)
  call cairn_put_box(tx, 'rank', [me%rank], [me%rank])
  call cairn_commit(tx)
  call cairn_restart(run, version, found, me)
  call cairn_open_array(version, 'rank', array)
  call cairn_read(array, all_ranks, [0])
  call check(all(all_ranks == [0, 1, 2]), 'every rank''s cell')
end program
