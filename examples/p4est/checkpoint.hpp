// The forest as blocks. Cells are numbered along p4est's space-filling curve, and each 1,024 of them make
// two blocks:
//
//   cells/00000007/mesh      32-bit integers, one row (x, y, level) for each cell
//   cells/00000007/density   doubles
//
// So neither keys nor bytes depend on the number of ranks, and a restarting rank can work out which ranges
// of which blocks it needs without listing any key.
//
// For analysis, the density is also saved by coordinates. The array level/5/density has 2^5 by 2^5 cells, by
// x and y, and covers just the parts of the square where the mesh is at that level.
#pragma once

#include <cairn/cairn.hpp>

#include "solver.hpp"

namespace advection {

/// What `load` needs besides the blocks. Pass it to Run::begin.
cairn::Attributes describe(const p4est_t& forest);
/// A copy whose ranks hold whole blocks. Only the cells at the ranks' borders move. Collective.
Forest aligned_copy(p4est_t& forest);
/// Puts this rank's blocks and boxes.
void save(p4est_t& aligned, cairn::Transaction& transaction);
/// Reads an even share of the cells on each rank. Collective.
Forest load(const cairn::Version& version, MPI_Comm comm, const Domain& domain);

}  // namespace advection
