! The interfaces of those calls. They serve only before cairn_connect, when no handle is open. See ranks.F90.
#define NAMED(call) SAME(call)DIMENSIONS
#define VALUES memory_of(values)
#define SHAPE EXTENTS
#include "boxes.F90"
