! Makes the calls that take arrays generic over the intrinsic types and their kinds.
! Not every compiler has real128. If yours does and is not gfortran, define CAIRN_REAL128.
#if defined(__GFC_REAL_16__) && !defined(CAIRN_REAL128)
#define CAIRN_REAL128
#endif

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
  use cairn_of_int8
  use cairn_of_int16
  use cairn_of_int32
  use cairn_of_int64
  use cairn_of_real32
  use cairn_of_real64
  use cairn_of_complex32
  use cairn_of_complex64
  use cairn_of_logical
  use cairn_of_bool
  use cairn_of_character
  use cairn_of_real128
  use cairn_of_complex128
  use cairn_of_real80
  use cairn_of_complex80
  use cairn_of_int128
  use cairn_of_logical16
  use cairn_of_logical64
  implicit none
  public
end module
