! Arrays that only a copy function can reach.
module gpu
  use, intrinsic :: iso_c_binding
  use cairn
  implicit none
  integer(c_int) :: status = 0

  interface
    type(c_ptr) function gpu_allocate() bind(c)
      import
    end function
    type(c_ptr) function gpu_inside(address) bind(c)
      import
      type(c_ptr), value :: address
    end function
    subroutine gpu_memcpy(to, from, size, to_device) bind(c)
      import
      type(c_ptr), value :: to, from
      integer(c_size_t), value :: size
      integer(c_int), value :: to_device
    end subroutine
  end interface

contains

  integer(c_int) function copy(to, from, size, direction, user) bind(c)
    type(c_ptr), value :: to, from, user
    integer(c_size_t), value :: size
    integer(c_int), value :: direction

    copy = merge(1, status, c_associated(user))
    if (copy == 0) call gpu_memcpy(to, from, size, merge(1, 0, direction == cairn_to_device))
  end function

end module

program devices
  use checks
  use gpu
  implicit none
  real(real64), pointer :: u(:, :, :), inside(:, :, :)
  real(real64) :: right(6, 5, 4), expected(6, 5, 4)
  type(cairn_version) :: on_device
  type(cairn_array) :: array
  type(cairn_reads) :: reads
  type(c_ptr) :: address
  integer :: i

  call start('fortran-devices')
  address = gpu_allocate()
  call c_f_pointer(address, u, shape(right))
  call c_f_pointer(gpu_inside(address), inside, shape(right))
  right = reshape([(i, i=1, size(right))], shape(right))
  inside = right

  call cairn_begin(run, 1, tx)
  call cairn_set_device(tx, copy)
  call cairn_put(tx, 'all', u)
  call cairn_put(tx, 'section', u(1:6:2, :, 4:1:-1))
  call cairn_put_box(tx, 'u', u, [0, 0, 0], ghost=1)
  call cairn_set_device(tx)
  call cairn_put(tx, 'step', 7)
  call commit_and_open()

  call cairn_on_device(version, copy, on_device)
  call cairn_open_array(on_device, 'u', array)
  inside = -1
  expected = -1
  call cairn_read(array, u, [0, 0, 0], ghost=1)
  expected(2:5, 2:4, 2:3) = right(2:5, 2:4, 2:3)
  call check(all(inside == expected), 'a box, and not its ghost cells')
  call cairn_get(on_device, 'section', u(1:6:2, :, 4:1:-1))
  expected(1:6:2, :, :) = right(1:6:2, :, :)
  call check(all(inside == expected), 'a section')
  call cairn_add(reads, 'all', u)
  call cairn_get_many(on_device, reads)
  call check(all(inside == right), 'a block')
  call cairn_get(version, 'step', i)
  call check(i == 7 .and. on_device%info%id == 1, 'the host''s memory')

  status = 700
  call cairn_begin(run, 2, tx)
  call cairn_set_device(tx, copy)
  call cairn_put(tx, 'all', u, stat, message)
  call failed(cairn_stopped, '700')
  call cairn_commit(tx, stat=stat, errmsg=message)
  call failed(cairn_aborted, '700')
end program
