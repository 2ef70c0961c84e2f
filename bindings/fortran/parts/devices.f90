! Arrays in memory that only a copy function can reach, such as a GPU's. See docs/guides/devices.md.
module cairn_devices
  use cairn_values
  implicit none
  private
  public :: cairn_device_copy, cairn_set_device, cairn_on_device

  integer, parameter, public :: cairn_to_host = 0, cairn_to_device = 1

  abstract interface
    !> Returns 0 once the bytes have been copied. `user` is null.
    integer(c_int) function cairn_device_copy(to, from, size, direction, user) bind(c)
      import
      type(c_ptr), value :: to, from, user
      integer(c_size_t), value :: size
      integer(c_int), value :: direction
    end function
  end interface

contains

  !> The values of the puts that follow are reached only through `copy`. Without it, they are the host's again.
  subroutine cairn_set_device(transaction, copy, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    procedure(cairn_device_copy), optional :: copy
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    type(c_funptr) :: address

    address = c_null_funptr
    if (present(copy)) address = c_funloc(copy)
    call finish(c_set_device(transaction%handle, address, c_null_ptr), stat, errmsg)
  end subroutine

  !> Opens the version again, for reads whose values are reached only through `copy`, as are its arrays'.
  subroutine cairn_on_device(version, copy, on_device, stat, errmsg)
    type(cairn_version), intent(in) :: version
    procedure(cairn_device_copy) :: copy
    type(cairn_version), intent(inout) :: on_device
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    integer :: code

    call cairn_close(on_device)
    code = c_on_device(version%handle, c_funloc(copy), c_null_ptr, on_device%handle)
    if (code == cairn_ok) on_device%info = version%info
    call finish(code, stat, errmsg)
  end subroutine

end module
