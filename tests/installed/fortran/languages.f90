! Writes a version, has c/for_fortran.c read it and write the next, and reads that.
program languages
  use checks
  implicit none
  integer, parameter :: a(3, 2) = reshape([11, 21, 31, 12, 22, 32], [3, 2])
  type(cairn_array) :: array
  integer :: unsigned(3, 2), untyped(3, 2), cells(3, 2)
  integer(int64) :: id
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

  call cairn_newest(run, id)
  call check(id == -huge(id) + 4, 'the ID 2**63 + 5 comes back less 2**64')
  call cairn_open_version(run, id, version, stat, message)
  call failed(cairn_invalid, 'must not be negative')
  call cairn_restart(run, version, found, cairn_participant(job='heir', take_over=.true.))
  call cairn_get(version, 'untyped', untyped)
  call check(found .and. version%info%id == id .and. all(untyped == a), 'a restart from that ID')
  call cairn_begin(run, huge(id), tx, cairn_participant(job='heir'), stat=stat, errmsg=message)
  call failed(cairn_refused, '9223372036854775813')
end program
