! The calls that take a Fortran array, for one type and kind. kinds.F90 includes this in a module for each,
! with ELEMENT (the type) and FAMILY (see memory.f90) defined.
  use, intrinsic :: iso_fortran_env
  use cairn_memory
  use cairn_reading
  use cairn_region_reads
  use cairn_writing
  implicit none
  private
  public :: cairn_put, cairn_put_borrowed, cairn_put_box, cairn_get, cairn_read, cairn_add

  !> The memory is reusable on return.
  interface cairn_put
    module procedure put
  end interface

  !> Copies nothing if the values are contiguous. They must stay unchanged until the commit has ended.
  interface cairn_put_borrowed
    module procedure put_borrowed
  end interface

  !> Puts the values, less `ghost` cells on each side, as a box. `lower` says where their first element is.
  interface cairn_put_box
    module procedure box0_32, box1_32, box2_32, box3_32, box4_32, box5_32, box6_32, box7_32, box8_32
    module procedure box0_64, box1_64, box2_64, box3_64, box4_64, box5_64, box6_64, box7_64, box8_64
  end interface

  !> Reads a block of exactly the values' size or, from its element `first`, as much as they hold.
  interface cairn_get
    module procedure get
  end interface

  !> Reads a region, given as for cairn_put_box. Without `gaps`, a cell that no box covers is an error.
  interface cairn_read
    module procedure read0_32, read1_32, read2_32, read3_32, read4_32, read5_32, read6_32, read7_32, read8_32
    module procedure read0_64, read1_64, read2_64, read3_64, read4_64, read5_64, read6_64, read7_64, read8_64
  end interface

  !> Notes a cairn_get for cairn_get_many, or a cairn_read for cairn_read_many.
  interface cairn_add
    module procedure add_block, add_region_32, add_region_64
  end interface

  !> How gfortran_span is called, so that it gets the descriptor rather than the elements.
  abstract interface
    integer(int64) function span_of_values(values)
      import
      ELEMENT, intent(in) :: values(..)
    end function
  end interface

contains

  ! Memory that is used after a call is taken as a pointer, so that the compiler demands TARGET and makes no
  ! copy.

  subroutine put(transaction, key, values, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: key
    ELEMENT, intent(in), target :: values(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call put_memory(transaction, key, memory_of(values), .false., stat, errmsg)
  end subroutine

  subroutine put_borrowed(transaction, key, values, stat, errmsg)
    type(cairn_transaction), intent(in) :: transaction
    character(*), intent(in) :: key
    ELEMENT, intent(in), pointer :: values(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call put_memory(transaction, key, memory_of(values), .true., stat, errmsg)
  end subroutine

  subroutine get(version, key, values, first, stat, errmsg)
    type(cairn_version), intent(in) :: version
    character(*), intent(in) :: key
    ELEMENT, intent(inout), target :: values(..)
    class(*), intent(in), optional :: first
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call get_memory(version, key, memory_of(values), first, stat, errmsg)
  end subroutine

  subroutine add_block(reads, key, values, first, stat, errmsg)
    type(cairn_reads), intent(inout) :: reads
    character(*), intent(in) :: key
    ELEMENT, intent(in), pointer :: values(..)
    class(*), intent(in), optional :: first
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call add_read(reads, key, memory_of(values), first, stat, errmsg)
  end subroutine

#define SHAPE
#define PUT_32 box0_32
#define PUT_64 box0_64
#define READ_32 read0_32
#define READ_64 read0_64
#include "ranked.F90"

#define SHAPE (:)
#define PUT_32 box1_32
#define PUT_64 box1_64
#define READ_32 read1_32
#define READ_64 read1_64
#include "ranked.F90"

#define SHAPE (:,:)
#define PUT_32 box2_32
#define PUT_64 box2_64
#define READ_32 read2_32
#define READ_64 read2_64
#include "ranked.F90"

#define SHAPE (:,:,:)
#define PUT_32 box3_32
#define PUT_64 box3_64
#define READ_32 read3_32
#define READ_64 read3_64
#include "ranked.F90"

#define SHAPE (:,:,:,:)
#define PUT_32 box4_32
#define PUT_64 box4_64
#define READ_32 read4_32
#define READ_64 read4_64
#include "ranked.F90"

#define SHAPE (:,:,:,:,:)
#define PUT_32 box5_32
#define PUT_64 box5_64
#define READ_32 read5_32
#define READ_64 read5_64
#include "ranked.F90"

#define SHAPE (:,:,:,:,:,:)
#define PUT_32 box6_32
#define PUT_64 box6_64
#define READ_32 read6_32
#define READ_64 read6_64
#include "ranked.F90"

#define SHAPE (:,:,:,:,:,:,:)
#define PUT_32 box7_32
#define PUT_64 box7_64
#define READ_32 read7_32
#define READ_64 read7_64
#include "ranked.F90"

#define SHAPE (:,:,:,:,:,:,:,:)
#define PUT_32 box8_32
#define PUT_64 box8_64
#define READ_32 read8_32
#define READ_64 read8_64
#include "ranked.F90"

  subroutine add_region_32(regions, values, lower, ghost, stat, errmsg)
    type(cairn_regions), intent(inout) :: regions
    ELEMENT, intent(in), pointer :: values(..)
    integer(int32), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call add_region(regions, memory_of(values), int(lower, int64), ghost, stat, errmsg)
  end subroutine

  subroutine add_region_64(regions, values, lower, ghost, stat, errmsg)
    type(cairn_regions), intent(inout) :: regions
    ELEMENT, intent(in), pointer :: values(..)
    integer(int64), intent(in) :: lower(:)
    integer, intent(in), optional :: ghost(..)
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call add_region(regions, memory_of(values), lower, ghost, stat, errmsg)
  end subroutine

  !> Compilers lay out their array descriptors differently, so the strides come from the elements' addresses.
  type(memory) function memory_of(values) result(place)
    ELEMENT, intent(in), target :: values(..)
    integer(c_intptr_t) :: first
    integer :: axis
#ifdef __GFORTRAN__
    procedure(span_of_values), pointer :: span
#endif

    call set_element(place, FAMILY, storage_size(values, int64) / 8)
    place%dimensions = place%added + rank(values)
    do axis = 1, rank(values)
      place%shape(place%added + axis) = size(values, axis, int64)
      place%strides(place%added + axis) = place%element_bytes
    end do
    if (any(place%shape(:place%dimensions) <= 0)) return
#ifdef __GFORTRAN__
    call c_f_procpointer(c_funloc(gfortran_span), span)
    if (rank(values) > 0) place%misplaced = span(values) > place%element_bytes
#endif
    place%data = address(values, 0)
    first = transfer(place%data, first)
    do axis = 1, rank(values)
      if (place%shape(place%added + axis) > 1) &
        place%strides(place%added + axis) = transfer(address(values, axis), first) - first
    end do
  end function

  !> Of the first element's neighbour along `axis`, or of the first element if that is 0.
  type(c_ptr) function address(v, axis)
    ELEMENT, intent(in), target :: v(..)
    integer, intent(in) :: axis
    integer(int64) :: i(0:most_ranks)

    address = c_null_ptr
    i = 0
    i(axis) = 1
    select rank (v)
    rank (0)
      address = c_loc(v)
    rank (1)
      i(1:1) = i(1:1) + lbound(v, kind=int64)
      address = c_loc(v(i(1)))
    rank (2)
      i(1:2) = i(1:2) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2)))
    rank (3)
      i(1:3) = i(1:3) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3)))
    rank (4)
      i(1:4) = i(1:4) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4)))
    rank (5)
      i(1:5) = i(1:5) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5)))
    rank (6)
      i(1:6) = i(1:6) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6)))
    rank (7)
      i(1:7) = i(1:7) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7)))
    rank (8)
      i(1:8) = i(1:8) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8)))
    rank (9)
      i(1:9) = i(1:9) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9)))
    rank (10)
      i(1:10) = i(1:10) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10)))
    rank (11)
      i(1:11) = i(1:11) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11)))
    rank (12)
      i(1:12) = i(1:12) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12)))
    rank (13)
      i(1:13) = i(1:13) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12), &
        i(13)))
    rank (14)
      i(1:14) = i(1:14) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12), &
        i(13), i(14)))
    rank (15)
      i(1:15) = i(1:15) + lbound(v, kind=int64)
      address = c_loc(v(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8), i(9), i(10), i(11), i(12), &
        i(13), i(14), i(15)))
    end select
  end function

#undef ELEMENT
#undef FAMILY
