// A blob carried by a steady wind across a periodic square: first-order upwind finite volumes on a quadtree
// that follows the blob's edge.
//
// The result is the same, bit for bit, on any number of ranks. No floating-point sum depends on the order
// in which cells or faces are visited, and no family of cells is split between ranks when it may coarsen.
#pragma once

#include <p4est.h>
#include <p4est_ghost.h>

#include <memory>

namespace advection {

struct Cell {
  double density = 0;
  // Worked out anew before each use, so a checkpoint leaves them out.
  double upwind[2] = {};  ///< The density that flows in along x and y.
  double jump = 0;        ///< The largest difference to a neighbour.
};

inline Cell& cell_of(const p4est_quadrant_t* quadrant) { return *static_cast<Cell*>(quadrant->p.user_data); }

struct Destroy {
  void operator()(p4est_t* forest) const { p4est_destroy(forest); }
  void operator()(p4est_ghost_t* ghosts) const { p4est_ghost_destroy(ghosts); }
  void operator()(p4est_connectivity_t* domain) const { p4est_connectivity_destroy(domain); }
};

using Domain = std::unique_ptr<p4est_connectivity_t, Destroy>;  ///< A single tree.
using Forest = std::unique_ptr<p4est_t, Destroy>;

constexpr int coarsest_level = 3;

/// Visits this rank's quadrants in their global order.
template <class Visit>
void for_each_quadrant(p4est_t& forest, Visit visit) {
  sc_array_t& quadrants = p4est_tree_array_index(forest.trees, 0)->quadrants;
  for (std::size_t i = 0; i < quadrants.elem_count; ++i) visit(p4est_quadrant_array_index(&quadrants, i));
}

// All of these are collective.

Forest initial_state(MPI_Comm comm, const Domain& domain, int finest_level);
/// Takes time steps on the mesh as it is.
void advance(p4est_t& forest, int finest_level, int steps);
/// Coarsens and refines by one level, restores the 2:1 balance, and evens out the ranks' loads.
void adapt(p4est_t& forest, int finest_level);
/// Constant up to rounding. It is for display: its last bits do depend on the number of ranks.
double total_mass(p4est_t& forest);

}  // namespace advection
