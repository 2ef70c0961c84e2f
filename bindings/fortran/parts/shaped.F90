! What the bodies of gfortran's calls on boxes need. See ranks.F90.
module cairn_shaped
#ifdef __GFORTRAN__
  use, intrinsic :: iso_fortran_env
  use, intrinsic :: iso_c_binding
  use cairn_memory
  implicit none
  private
  public :: as_shaped

contains

  !> For values that were passed as of assumed shape. Their extent of -1 means none. And an allocatable array
  !> comes with its own descriptor, whose span is whatever the stack held if the array is the result of an
  !> intrinsic such as `pack`.
  type(memory) function as_shaped(place) result(shaped)
    type(memory), intent(in) :: place
    integer(int64), parameter :: beyond_any_structure = 2_int64**40
    integer(int64) :: bytes

    shaped = place
    associate (shape => shaped%shape(:place%dimensions))
      shape = max(shape, 0_int64)
      bytes = product(shape(place%added + 1:)) * place%element_bytes
    end associate
    if (place%span <= place%element_bytes) return
    if (bytes == place%element_bytes .or. place%span >= beyond_any_structure) then
      shaped%span = 0
    else if (is_block(place%data, bytes)) then
      shaped%span = 0
    end if
  end function

  !> Whether glibc's malloc has made a block of just that size there, by the word before it. Structures that
  !> held such values as a component would need a larger one.
  logical function is_block(data, bytes)
    type(c_ptr), intent(in) :: data
    integer(int64), intent(in) :: bytes
    integer(int64), parameter :: mapped = 2, flags = 7, most_padding = 40, page = 4096, largest_page = 65536
    integer(int64), target, volatile :: word
    integer(int64) :: padding
    interface
      integer(c_int) function getpid() bind(c)
        import
      end function
      !> Fails, and does not crash, where nothing can be read.
      integer(c_long) function process_vm_readv(process, to, to_count, from, from_count, flags) bind(c)
        import
        integer(c_int), value :: process
        integer(c_intptr_t), intent(in) :: to(2), from(2)
        integer(c_long), value :: to_count, from_count, flags
      end function
    end interface

    is_block = process_vm_readv(getpid(), [transfer(c_loc(word), 0_c_intptr_t), 8_c_intptr_t], 1_c_long, &
      [transfer(data, 0_c_intptr_t) - 8, 8_c_intptr_t], 1_c_long, 0_c_long) == 8
    if (.not. is_block) return
    padding = iand(word, not(flags)) - bytes
    if (iand(word, flags) == mapped) then
      is_block = mod(word - mapped, page) == 0 .and. padding >= 16 .and. padding <= min(largest_page + 32, bytes)
    else
      is_block = mod(iand(word, not(flags)), 16_int64) == 0 .and. padding >= 8 .and. padding <= most_padding
    end if
  end function

#endif
end module
