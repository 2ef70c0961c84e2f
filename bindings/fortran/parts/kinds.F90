! Makes the calls that take arrays generic over the intrinsic types and their kinds.
! Not every compiler has real128. If yours does and is not gfortran, define CAIRN_REAL128.
#if defined(__GFC_REAL_16__) && !defined(CAIRN_REAL128)
#define CAIRN_REAL128
#endif
! Lets gfortran's preprocessor join names.
#define SAME(text) text

module cairn_of_int8
#define ELEMENT integer(int8)
#define FAMILY of_integers
#include "typed.F90"
end module

module cairn_of_int16
#define ELEMENT integer(int16)
#define FAMILY of_integers
#include "typed.F90"
end module

module cairn_of_int32
#define ELEMENT integer(int32)
#define FAMILY of_integers
#include "typed.F90"
end module

module cairn_of_int64
#define ELEMENT integer(int64)
#define FAMILY of_integers
#include "typed.F90"
end module

module cairn_of_real32
#define ELEMENT real(real32)
#define FAMILY of_reals
#include "typed.F90"
end module

module cairn_of_real64
#define ELEMENT real(real64)
#define FAMILY of_reals
#include "typed.F90"
end module

module cairn_of_complex32
#define ELEMENT complex(real32)
#define FAMILY of_complex
#include "typed.F90"
end module

module cairn_of_complex64
#define ELEMENT complex(real64)
#define FAMILY of_complex
#include "typed.F90"
end module

module cairn_of_logical
#define ELEMENT logical
#define FAMILY of_integers
#include "typed.F90"
end module

module cairn_of_bool
#define ELEMENT logical(c_bool)
#define FAMILY of_booleans
#include "typed.F90"
end module

module cairn_of_character
#define ELEMENT character(*)
#define FAMILY of_bytes
#include "typed.F90"
end module

! These modules exist even where they are empty, as CMake's Makefiles expect each one that they see.
module cairn_of_real128
#ifdef CAIRN_REAL128
#define ELEMENT real(real128)
#define FAMILY of_reals
#include "typed.F90"
#endif
end module

module cairn_of_complex128
#ifdef CAIRN_REAL128
#define ELEMENT complex(real128)
#define FAMILY of_complex
#include "typed.F90"
#endif
end module

module cairn_of_real80
#ifdef __GFC_REAL_10__
#define ELEMENT real(10)
#define FAMILY of_extended
#include "typed.F90"
#endif
end module

module cairn_of_complex80
#ifdef __GFC_REAL_10__
#define ELEMENT complex(10)
#define FAMILY of_extended
#include "typed.F90"
#endif
end module

module cairn_of_int128
#ifdef __GFC_INT_16__
#define ELEMENT integer(16)
#define FAMILY of_integers
#include "typed.F90"
#endif
end module

module cairn_of_logical16
#ifdef __GFORTRAN__
#define ELEMENT logical(2)
#define FAMILY of_integers
#include "typed.F90"
#endif
end module

module cairn_of_logical64
#ifdef __GFORTRAN__
#define ELEMENT logical(8)
#define FAMILY of_integers
#include "typed.F90"
#endif
end module

module cairn_kinds
  use cairn_of_int8, for_int8 => prepare_boxes
  use cairn_of_int16, for_int16 => prepare_boxes
  use cairn_of_int32, for_int32 => prepare_boxes
  use cairn_of_int64, for_int64 => prepare_boxes
  use cairn_of_real32, for_real32 => prepare_boxes
  use cairn_of_real64, for_real64 => prepare_boxes
  use cairn_of_complex32, for_complex32 => prepare_boxes
  use cairn_of_complex64, for_complex64 => prepare_boxes
  use cairn_of_logical, for_logical => prepare_boxes
  use cairn_of_bool, for_bool => prepare_boxes
  use cairn_of_character, for_character => prepare_boxes
#ifdef CAIRN_REAL128
  use cairn_of_real128, for_real128 => prepare_boxes
#endif
#ifdef CAIRN_REAL128
  use cairn_of_complex128, for_complex128 => prepare_boxes
#endif
#ifdef __GFC_REAL_10__
  use cairn_of_real80, for_real80 => prepare_boxes
#endif
#ifdef __GFC_REAL_10__
  use cairn_of_complex80, for_complex80 => prepare_boxes
#endif
#ifdef __GFC_INT_16__
  use cairn_of_int128, for_int128 => prepare_boxes
#endif
#ifdef __GFORTRAN__
  use cairn_of_logical16, for_logical16 => prepare_boxes
#endif
#ifdef __GFORTRAN__
  use cairn_of_logical64, for_logical64 => prepare_boxes
#endif
  implicit none
  private
  public :: cairn_put, cairn_put_borrowed, cairn_put_box, cairn_get, cairn_read, cairn_add, prepare_boxes

contains

  !> See ranks.F90.
  subroutine prepare_boxes()
    call for_int8()
    call for_int16()
    call for_int32()
    call for_int64()
    call for_real32()
    call for_real64()
    call for_complex32()
    call for_complex64()
    call for_logical()
    call for_bool()
    call for_character()
#ifdef CAIRN_REAL128
    call for_real128()
#endif
#ifdef CAIRN_REAL128
    call for_complex128()
#endif
#ifdef __GFC_REAL_10__
    call for_real80()
#endif
#ifdef __GFC_REAL_10__
    call for_complex80()
#endif
#ifdef __GFC_INT_16__
    call for_int128()
#endif
#ifdef __GFORTRAN__
    call for_logical16()
#endif
#ifdef __GFORTRAN__
    call for_logical64()
#endif
  end subroutine

end module
