#include "solver.hpp"

#include <p4est_extended.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace advection {
namespace {

constexpr double wind[2] = {1.0, 0.6};
constexpr double courant_number = 0.9;
constexpr double refine_above = 0.01;
constexpr double coarsen_below = 0.003;

double width_at(int level) { return std::ldexp(1.0, -level); }

void sample_blob(p4est_t*, p4est_topidx_t, p4est_quadrant_t* quadrant) {
  const double half = width_at(quadrant->level) / 2;
  const double x = quadrant->x * width_at(P4EST_MAXLEVEL) + half;
  const double y = quadrant->y * width_at(P4EST_MAXLEVEL) + half;
  cell_of(quadrant) = {0.5 - 0.5 * std::tanh((std::hypot(x - 0.3, y - 0.3) - 0.15) / 0.02)};
}

/// One side of a face: two small cells, or one large cell listed twice.
struct Side {
  Cell* cells[2];
  bool is_upwind;
};

Side side_of(const p4est_iter_face_side_t& side, Cell* ghosts) {
  const bool is_upwind = side.face % 2 == 1;  // The wind leaves a cell through its upper faces.
  if (!side.is_hanging) {
    const auto& one = side.is.full;
    Cell* cell = one.is_ghost ? &ghosts[one.quadid] : &cell_of(one.quad);
    return {{cell, cell}, is_upwind};
  }
  const auto& two = side.is.hanging;
  const auto cell = [&](int i) { return two.is_ghost[i] ? &ghosts[two.quadid[i]] : &cell_of(two.quad[i]); };
  return {{cell(0), cell(1)}, is_upwind};
}

void visit_face(p4est_iter_face_info_t* face, void* ghosts) {
  const p4est_iter_face_side_t& first = *p4est_iter_fside_array_index(&face->sides, 0);
  Side from = side_of(first, static_cast<Cell*>(ghosts));
  Side to = side_of(*p4est_iter_fside_array_index(&face->sides, 1), static_cast<Cell*>(ghosts));
  if (to.is_upwind) std::swap(from, to);

  for (int i = 0; i < 2; ++i) {
    to.cells[i]->upwind[first.face / 2] = (from.cells[0]->density + from.cells[1]->density) / 2;
    const double jump = std::abs(from.cells[i]->density - to.cells[i]->density);
    for (Cell* cell : {from.cells[i], to.cells[i]}) cell->jump = std::max(cell->jump, jump);
  }
}

/// Fills in each cell's upwind and jump, for as long as the mesh stays the same.
class Neighbours {
 public:
  explicit Neighbours(p4est_t& forest)
      : forest_(forest),
        layer_(p4est_ghost_new(&forest, P4EST_CONNECT_FULL)),
        ghosts_(layer_->ghosts.elem_count) {}

  void consult() {
    for_each_quadrant(forest_, [](p4est_quadrant_t* quadrant) { cell_of(quadrant).jump = 0; });
    p4est_ghost_exchange_data(&forest_, layer_.get(), ghosts_.data());
    p4est_iterate(&forest_, layer_.get(), ghosts_.data(), nullptr, visit_face, nullptr);
  }

 private:
  p4est_t& forest_;
  std::unique_ptr<p4est_ghost_t, Destroy> layer_;
  std::vector<Cell> ghosts_;
};

int is_smooth(p4est_t*, p4est_topidx_t, p4est_quadrant_t* family[]) {
  return family[0]->level > coarsest_level && std::all_of(family, family + P4EST_CHILDREN, [](auto* child) {
           return cell_of(child).jump < coarsen_below;
         });
}

int is_steep(p4est_t*, p4est_topidx_t, p4est_quadrant_t* quadrant) {
  return cell_of(quadrant).jump > refine_above;
}

/// Children copy their parent, and a parent takes its children's mean. Both conserve mass.
void replace(p4est_t*, p4est_topidx_t, int old_count, p4est_quadrant_t* old[], int new_count,
             p4est_quadrant_t* fresh[]) {
  double sum = 0;
  for (int i = 0; i < old_count; ++i) sum += cell_of(old[i]).density;
  for (int i = 0; i < new_count; ++i) cell_of(fresh[i]) = {sum / old_count};
}

void partition(p4est_t& forest) { p4est_partition(&forest, /*allow_for_coarsening=*/1, nullptr); }

}  // namespace

Forest initial_state(MPI_Comm comm, const Domain& domain, int finest_level) {
  Forest forest(p4est_new_ext(comm, domain.get(), 0, coarsest_level, 1, sizeof(Cell), sample_blob, nullptr));
  for (int level = coarsest_level; level < finest_level; ++level) {
    adapt(*forest, finest_level);
    for_each_quadrant(*forest, [](p4est_quadrant_t* quadrant) { sample_blob(nullptr, 0, quadrant); });
  }
  return forest;
}

void advance(p4est_t& forest, int finest_level, int steps) {
  const double time_step = courant_number * width_at(finest_level) / (wind[0] + wind[1]);
  Neighbours neighbours(forest);
  for (int step = 0; step < steps; ++step) {
    neighbours.consult();
    for_each_quadrant(forest, [&](p4est_quadrant_t* quadrant) {
      Cell& cell = cell_of(quadrant);
      const double inflow =
          wind[0] * (cell.upwind[0] - cell.density) + wind[1] * (cell.upwind[1] - cell.density);
      cell.density += time_step / width_at(quadrant->level) * inflow;
    });
  }
}

void adapt(p4est_t& forest, int finest_level) {
  partition(forest);  // A new or restored forest may have split a family.
  Neighbours(forest).consult();
  p4est_coarsen_ext(&forest, /*coarsen_recursive=*/0, /*callback_orphans=*/0, is_smooth, nullptr, replace);
  p4est_refine_ext(&forest, /*refine_recursive=*/0, finest_level, is_steep, nullptr, replace);
  p4est_balance_ext(&forest, P4EST_CONNECT_FULL, nullptr, replace);
  partition(forest);
}

double total_mass(p4est_t& forest) {
  double mass = 0;
  for_each_quadrant(forest, [&](p4est_quadrant_t* quadrant) {
    mass += cell_of(quadrant).density * width_at(2 * quadrant->level);
  });
  MPI_Allreduce(MPI_IN_PLACE, &mass, 1, MPI_DOUBLE, MPI_SUM, forest.mpicomm);
  return mass;
}

}  // namespace advection
