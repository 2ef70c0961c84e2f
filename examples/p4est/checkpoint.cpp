#include "checkpoint.hpp"

#include <p4est_algorithms.h>
#include <p4est_io.h>

#include <algorithm>
#include <cstdio>

namespace advection {
namespace {

constexpr p4est_gloidx_t block_cells = 1024;
constexpr std::size_t mesh_columns = 3;

std::string key_of(p4est_gloidx_t cell, const char* variable) {
  char key[64];
  std::snprintf(key, sizeof key, "cells/%08lld/%s", static_cast<long long>(cell / block_cells), variable);
  return key;
}

/// Puts the largest square that starts with these quadrants and has only their level. Returns its cell count.
std::size_t put_square(p4est_quadrant_t* first, std::size_t available, cairn::Transaction& transaction) {
  const int shift = P4EST_MAXLEVEL - first->level;
  const std::int64_t x = first->x >> shift;
  const std::int64_t y = first->y >> shift;
  const auto can_grow = [&](std::size_t side) {
    return (x | y) % side == 0 && side * side <= available &&
           std::all_of(first, first + side * side,
                       [&](const auto& other) { return other.level == first->level; });
  };
  std::int64_t side = 1;
  while (can_grow(2 * side)) side *= 2;

  std::vector<double> density(side * side);
  for (const p4est_quadrant_t* cell = first; cell < first + density.size(); ++cell)
    density[((cell->x >> shift) - x) * side + (cell->y >> shift) - y] = cell_of(cell).density;
  transaction.put_box("level/" + std::to_string(first->level) + "/density", {{x, y}, {side, side}},
                      {density.data(), cairn::Type::f64});
  return density.size();
}

void save_arrays(p4est_t& forest, cairn::Transaction& transaction) {
  sc_array_t& quadrants = p4est_tree_array_index(forest.trees, 0)->quadrants;
  for (std::size_t i = 0; i < quadrants.elem_count;)
    i += put_square(p4est_quadrant_array_index(&quadrants, i), quadrants.elem_count - i, transaction);
}

}  // namespace

cairn::Attributes describe(const p4est_t& forest) {
  return {{"cells", std::to_string(forest.global_num_quadrants)}};
}

Forest aligned_copy(p4est_t& forest) {
  const auto border = [&](int rank) {
    const p4est_gloidx_t block = (forest.global_first_quadrant[rank] + block_cells - 1) / block_cells;
    return std::min(block * block_cells, forest.global_num_quadrants);
  };
  std::vector<p4est_locidx_t> counts(forest.mpisize);
  for (int rank = 0; rank < forest.mpisize; ++rank) counts[rank] = border(rank + 1) - border(rank);
  Forest copy(p4est_copy(&forest, /*copy_data=*/1));
  p4est_partition_given(copy.get(), counts.data());
  return copy;
}

void save(p4est_t& aligned, cairn::Transaction& transaction) {
  p4est_gloidx_t cell = aligned.global_first_quadrant[aligned.mpirank];
  std::vector<p4est_qcoord_t> mesh;
  std::vector<double> density;
  for_each_quadrant(aligned, [&](p4est_quadrant_t* quadrant) {
    mesh.insert(mesh.end(), {quadrant->x, quadrant->y, quadrant->level});
    density.push_back(cell_of(quadrant).density);
    if (density.size() == block_cells || cell + 1 == aligned.global_num_quadrants) {
      transaction.put(key_of(cell, "mesh"), mesh, {density.size(), mesh_columns});
      transaction.put(key_of(cell, "density"), density);
      mesh.clear();
      density.clear();
    }
    ++cell;
  });
  save_arrays(aligned, transaction);
}

Forest load(const cairn::Version& version, MPI_Comm comm, const Domain& domain) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &ranks);
  const p4est_gloidx_t total = std::stoll(version.info().attributes.at("cells"));
  std::vector<p4est_gloidx_t> firsts;
  for (int other = 0; other <= ranks; ++other) firsts.push_back(total * other / ranks);
  const p4est_gloidx_t first = firsts[rank];
  const p4est_gloidx_t end = firsts[rank + 1];

  std::vector<p4est_qcoord_t> mesh((end - first) * mesh_columns);
  std::vector<double> density(end - first);
  std::vector<cairn::ReadRequest> requests;
  for (p4est_gloidx_t cell = first; cell < end;) {
    const std::size_t skip = cell % block_cells;
    const std::size_t count = std::min<p4est_gloidx_t>(block_cells - skip, end - cell);
    const std::size_t at = cell - first;
    constexpr std::size_t row_bytes = mesh_columns * sizeof(p4est_qcoord_t);
    requests.push_back({key_of(cell, "mesh"), skip * row_bytes, &mesh[at * mesh_columns], count * row_bytes});
    requests.push_back(
        {key_of(cell, "density"), skip * sizeof(double), &density[at], count * sizeof(double)});
    cell += count;
  }
  version.get_many(requests);

  std::vector<Cell> cells(density.size());
  for (std::size_t i = 0; i < cells.size(); ++i) cells[i].density = density[i];
  sc_array_t mesh_view;
  sc_array_t cells_view;
  sc_array_init_data(&mesh_view, mesh.data(), sizeof(p4est_qcoord_t), mesh.size());
  sc_array_init_data(&cells_view, cells.data(), sizeof(Cell), cells.size());
  const p4est_gloidx_t tree_firsts[] = {0, total};
  return Forest(
      p4est_inflate(comm, domain.get(), firsts.data(), tree_firsts, &mesh_view, &cells_view, nullptr));
}

}  // namespace advection
