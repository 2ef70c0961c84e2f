! A file of Fortran records for each rank, and then one that says that they are whole. See program.h.
program units
  use MPI_MODULE
  implicit none
  integer, parameter :: count = 120000
  integer :: rank, ranks, step, last, old_ranks, first, final, unit, i, error
  double precision :: cells(count)
  character(32) :: word, due

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call get_command_argument(1, word)
  read (word, *) last
  call get_environment_variable('DIE_AT', due)
  cells = [(i, i=1, count)]
  step = 0
  if (command_argument_count() > 1) then
    call get_command_argument(2, word)
    open (newunit=unit, file=word, status='old')
    read (unit, *) step, old_ranks
    close (unit)
    do i = 0, old_ranks - 1
      open (newunit=unit, file=part(i), form='unformatted', status='old')
      read (unit) first, final
      read (unit) cells(first:final)
      close (unit)
    end do
  end if

  first = count*rank/ranks + 1
  final = count*(rank + 1)/ranks
  do while (step < last)
    step = step + 1
    cells = cells*1.5d0 + step
    open (newunit=unit, file=part(rank), form='unformatted')
    write (unit) first, final
    write (unit) cells(first:final)
    close (unit)
    write (word, '(i0)') step
    if (word == due .and. rank == ranks - 1) call kill(getpid(), 9)
    call MPI_Barrier(MPI_COMM_WORLD, error)
    if (rank == 0) then
      open (newunit=unit, file='chk'//trim(word)//'.info')
      write (unit, *) step, ranks
      close (unit)
    end if
    call MPI_Barrier(MPI_COMM_WORLD, error)
  end do
  call MPI_Finalize(error)

contains

  function part(which)
    integer, intent(in) :: which
    character(32) :: part
    write (part, '(a, i0, a, i0)') 'chk', step, '.', which
  end function

end program
