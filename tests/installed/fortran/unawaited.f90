! Starts a commit whose other rank never comes, and ends with output in its buffers.
program unawaited
  use checks
  implicit none
  integer :: unit

  call start('fortran-unawaited')
  open (newunit=unit, file='written')
  write (unit, *) 'buffered'
  print *, 'buffered'
  call cairn_begin(run, 1, tx, cairn_participant(rank=0, ranks=2, job='job'), deadline_ms=200)
  call cairn_commit_async(tx)
end program
