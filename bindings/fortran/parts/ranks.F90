! Includes FOR_EACH_RANK for boxes of 1 to 8 dimensions. Only gfortran needs this.
!
! It gives an assumed-rank argument an empty `u(11:9)` exactly as it gives `u(*)`, so callers get an interface
! for each rank, which takes the one and not the other. But a procedure with that interface cannot see that its
! values are components of structures (see gfortran_span). So the calls go through pointers, which cairn_connect
! leads to bodies with an assumed rank. Both kinds are passed alike. See journal/c-and-fortran.md.
#define POINTER_TO(call) SAME(call)SAME(DIMENSIONS)_pointer

#define DIMENSIONS _1d
#define EXTENTS (:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _2d
#define EXTENTS (:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _3d
#define EXTENTS (:,:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _4d
#define EXTENTS (:,:,:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _5d
#define EXTENTS (:,:,:,:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _6d
#define EXTENTS (:,:,:,:,:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _7d
#define EXTENTS (:,:,:,:,:,:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#define DIMENSIONS _8d
#define EXTENTS (:,:,:,:,:,:,:,:)
#include FOR_EACH_RANK
#undef DIMENSIONS
#undef EXTENTS

#undef POINTER_TO
#undef FOR_EACH_RANK
