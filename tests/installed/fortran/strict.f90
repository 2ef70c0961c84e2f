! A program that traps invalid operations, and drops its queued reads.
program strict
  use checks
  implicit none
  integer(int32), volatile :: bits(2) = [0, int(z'7fa00000')]  ! The second is a signalling NaN.
  complex(real32), target :: field(1)
  type(cairn_sample), allocatable :: samples(:)
  type(cairn_series) :: series

  call start('fortran-strict')
  field = transfer(bits, field)
  call cairn_begin(run, 1, tx)
  call cairn_put_box(tx, 'field', field, [1])
  call commit_and_open()
  call cairn_history(run, 'field', [1], samples)
  call cairn_history_many(run, 'field', reshape([1], [1, 1]), series)
  call check(samples(1)%imaginary /= samples(1)%imaginary .and. all(series%imaginary /= series%imaginary), 'a NaN')
  call drop_reads()

contains

  subroutine drop_reads()
    type(cairn_reads) :: reads
    type(cairn_regions) :: regions

    call cairn_add(reads, 'field', field)
    call cairn_add(regions, field, [1])
  end subroutine

end program
