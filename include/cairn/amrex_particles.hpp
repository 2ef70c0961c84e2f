// For AMReX programs: saves and restores a ParticleContainer, with all its components, on any rank count.
//
// Particles called NAME become:
//   the block NAME/particles    the format, the dimensions, the counts of reals and integers, and the next ID
//   the block NAME/components   the names of the reals and then of the integers, if any were given
//   the array NAME/ids          AMReX's packed ID and rank of each
//   the array NAME/reals        a row for each coordinate and then each real component, a struct's first
//   the array NAME/ints         the same for the integers
//   the array NAME/bounds       a row for each coordinate and for the IDs in use: their least and greatest
// The arrays' coordinates are the level, grid, tile and rank that had a particle, the row, and its number
// there.
#pragma once

#include <AMReX_Particles.H>
#include <cairn/amrex.hpp>

#include <array>
#include <deque>
#include <limits>

namespace cairn::amr {

/// Of a struct's components and then the arrays', without position and ID. Give all or none.
struct ParticleNames {
  amrex::Vector<std::string> reals, ints;
};

namespace detail {

/// A tile's particles in the host's memory, as rows of one component each.
struct ParticleRows {
  std::vector<std::uint64_t> ids;
  std::vector<amrex::ParticleReal> reals;
  std::vector<int> ints;

  ParticleRows(std::size_t count, std::size_t real_rows, std::size_t int_rows)
      : ids(count), reals(count * real_rows), ints(count * int_rows) {}

  /// The greatest that AMReX has counted out. Those from NoSplitParticleID up are marks.
  amrex::Long last_id() const {
    amrex::Long last = 0;
    for (const std::uint64_t packed : ids) {
      const amrex::Long id = amrex::ConstParticleIDWrapper(packed);
      if (id < amrex::LongParticleIds::NoSplitParticleID) last = std::max(last, id);
    }
    return last;
  }

  /// Those that were marked as invalid stay in a tile until the next Redistribute.
  void drop_invalid() {
    std::vector<bool> valid;
    for (const std::uint64_t id : ids) valid.push_back(amrex::ConstParticleIDWrapper(id) >= 0);
    if (std::find(valid.begin(), valid.end(), false) == valid.end()) return;
    const auto drop = [&](auto& rows) {
      std::size_t kept = 0;
      for (std::size_t row = 0; row < rows.size(); row += valid.size()) {
        for (std::size_t i = 0; i < valid.size(); ++i) {
          if (valid[i]) rows[kept++] = rows[row + i];
        }
      }
      rows.resize(kept);
    };
    drop(ids);
    drop(reals);
    drop(ints);
  }
};

template <class Container>
std::pair<int, int> row_counts(const Container& particles) {
  const int positions = Container::ParticleType::is_soa_particle ? 0 : AMREX_SPACEDIM;
  return {positions + Container::NStructReal + particles.NumRealComps(),
          Container::NStructInt + particles.NumIntComps()};
}

/// Copies between a tile, which may be on a GPU, from its particle `first` on, and rows.
template <Direction Way, class Tile>
void copy_tile(Tile& tile, std::size_t first, ParticleRows& rows) {
  using Particle = typename Tile::ParticleType;
  constexpr bool saves = Way == Direction::to_host;
  const std::size_t count = rows.ids.size();
  const auto copy = [&](auto& theirs, auto* ours) {
    if constexpr (saves) {
      amrex::Gpu::copy(amrex::Gpu::deviceToHost, theirs.begin() + first, theirs.begin() + first + count,
                       ours);
    } else {
      amrex::Gpu::copy(amrex::Gpu::hostToDevice, ours, ours + count, theirs.begin() + first);
    }
  };
  auto* reals = rows.reals.data();
  auto* ints = rows.ints.data();
  auto& arrays = tile.GetStructOfArrays();
  if constexpr (Particle::is_soa_particle) {
    copy(arrays.GetIdCPUData(), rows.ids.data());
  } else {
    const auto assign = [](auto& theirs, auto& ours) { (saves ? ours : theirs) = saves ? theirs : ours; };
    std::vector<Particle> structs(count);
    if (saves) copy(tile.GetArrayOfStructs(), structs.data());
    for (std::size_t i = 0; i < count; ++i) {
      assign(structs[i].m_idcpu, rows.ids[i]);
      for (int n = 0; n < AMREX_SPACEDIM; ++n) assign(structs[i].pos(n), reals[n * count + i]);
      if constexpr (Particle::NReal > 0) {
        for (int n = 0; n < Particle::NReal; ++n)
          assign(structs[i].rdata(n), reals[(dimensions + n) * count + i]);
      }
      if constexpr (Particle::NInt > 0) {
        for (int n = 0; n < Particle::NInt; ++n) assign(structs[i].idata(n), ints[n * count + i]);
      }
    }
    if (!saves) copy(tile.GetArrayOfStructs(), structs.data());
    reals += (dimensions + Particle::NReal) * count;
    ints += Particle::NInt * count;
  }
  for (int n = 0; n < arrays.NumRealComps(); ++n) copy(arrays.GetRealData(n), reals + n * count);
  for (int n = 0; n < arrays.NumIntComps(); ++n) copy(arrays.GetIntData(n), ints + n * count);
}

inline Box rows_at(Point piece, std::size_t rows, std::size_t count) {
  piece.resize(6);
  return {piece, {1, 1, 1, 1, static_cast<std::int64_t>(rows), static_cast<std::int64_t>(count)}};
}

inline void put_piece(Transaction& transaction, const std::string& name, const Point& piece,
                      const ParticleRows& rows, amrex::Long next_id) {
  const std::size_t count = rows.ids.size();
  std::vector<double> bounds;
  for (std::size_t axis = 0; axis < dimensions; ++axis) {
    const auto* row = rows.reals.data() + axis * count;
    const auto [least, greatest] = std::minmax_element(row, row + count);
    bounds.insert(bounds.end(), {*least, *greatest});
  }
  bounds.insert(bounds.end(), {0, static_cast<double>(std::max(rows.last_id(), next_id - 1))});
  const auto put = [&](const char* array, const auto& values, std::size_t length) {
    using Value = std::decay_t<decltype(values[0])>;
    transaction.put_box(name + array, rows_at(piece, values.size() / length, length),
                        {values.data(), type_of<Value>(), {}});
  };
  put("/ids", rows.ids, count);
  put("/reals", rows.reals, count);
  put("/ints", rows.ints, count);
  put("/bounds", bounds, 2);
}

/// The pieces of the saved grids whose numbers this rank's grids have, or wrap around to.
template <class Container>
std::vector<Box> own_pieces(const Version& version, const std::string& name, const Container& particles) {
  std::vector<Box> pieces;
  bool any = false;
  version.arrays(name + "/ids", [&](const ArrayInfo& info) { any |= info.name == name + "/ids"; });
  if (!any) return pieces;
  const Array ids = version.array(name + "/ids");
  const Box& all = ids.info().bounds;
  if (all.start.size() != 6 || all.start[0] < 0 || all.start[1] < 0)
    throw Invalid("the array " + name + "/ids is not one of particles");
  Box one = all;
  one.count[0] = one.count[1] = 1;
  for (auto& level = one.start[0]; level < all.start[0] + all.count[0]; ++level) {
    const auto& owners = particles.ParticleDistributionMap(std::min<int>(level, particles.finestLevel()));
    for (auto& grid = one.start[1] = all.start[1]; grid < all.start[1] + all.count[1]; ++grid) {
      if (owners[grid % owners.size()] == amrex::ParallelDescriptor::MyProc())
        ids.boxes(one, [&](const Box& box) { pieces.push_back(box); });
    }
  }
  return pieces;
}

/// Replaces this rank's particles with its share of the saved ones. Returns an ID above all that it saw used.
template <class Container>
amrex::Long read_particles(const Version& version, const std::string& name, Container& particles) {
  const auto header = numbers_in<std::int64_t>(version, name + "/particles");
  const auto counts = row_counts(particles);
  if (header.size() != 5 || header[0] != 1 || header[1] != dimensions || header[2] != counts.first ||
      header[3] != counts.second)
    throw Invalid("the particles " + name + " were saved with other components or dimensions");
  const std::vector<Box> pieces = own_pieces(version, name, particles);
  particles.clearParticles();
  particles.resizeData();
  amrex::Long next_id = header[4];
  // They pass through memory of their own, so only some at a time.
  constexpr std::size_t batch_particles = std::size_t{1} << 19;
  for (std::size_t first = 0, end = 0; first < pieces.size(); first = end) {
    std::deque<ParticleRows> batch;
    std::deque<std::array<double, 2 * dimensions + 2>> bounds;
    std::map<std::string, std::vector<RegionRequest>> requests;
    for (std::size_t taken = 0; end < pieces.size() && taken < batch_particles; ++end) {
      const auto want = [&](const char* array, auto& values, std::size_t length) {
        using Value = std::decay_t<decltype(values[0])>;
        if (values.empty()) return;
        requests[name + array].push_back({rows_at(pieces[end].start, values.size() / length, length),
                                          {values.data(), type_of<Value>(), {}}});
      };
      const std::size_t count = pieces[end].count.back();
      ParticleRows& rows = batch.emplace_back(count, counts.first, counts.second);
      want("/ids", rows.ids, count);
      want("/reals", rows.reals, count);
      want("/ints", rows.ints, count);
      want("/bounds", bounds.emplace_back(), 2);
      taken += count;
    }
    for (const auto& [array, reads] : requests) read_all(version.on_device({}), array, reads);
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const Point& piece = pieces[first + i].start;
      const int level = std::min<int>(piece[0], particles.finestLevel());
      auto& tile = particles.DefineAndReturnParticleTile(
          level, piece[1] % particles.ParticleBoxArray(level).size(), piece[2]);
      const std::size_t before = tile.numParticles();
      tile.resize(before + batch[i].ids.size());
      copy_tile<Direction::to_device>(tile, before, batch[i]);
      // Release 0.5.0 noted a mark as the last ID.
      const auto noted = static_cast<amrex::Long>(bounds[i].back());
      next_id = std::max(
          next_id, 1 + (noted < amrex::LongParticleIds::NoSplitParticleID ? noted : batch[i].last_id()));
    }
  }
  return next_id;
}

}  // namespace detail

/// Puts this rank's valid particles. Every rank calls it, but none waits for another. On a base, it replaces
/// the particles of that name.
template <class Container>
void save_particles(Transaction& transaction, const std::string& name, const Container& particles,
                    const ParticleNames& names = {}) {
  using namespace detail;
  const auto [reals, ints] = row_counts(particles);
  std::vector<std::string> components = names.reals;
  components.insert(components.end(), names.ints.begin(), names.ints.end());
  if (!components.empty() && (names.reals.size() != reals - AMREX_SPACEDIM || names.ints.size() != ints)) {
    throw Invalid("the particles " + name + " need names for " + std::to_string(reals - AMREX_SPACEDIM) +
                  " reals and " + std::to_string(ints) + " integers, or none");
  }
  const std::string text = join_names(components);
  const amrex::Long next_id = Container::ParticleType::NextID();
  Container::ParticleType::NextID(next_id);
  amrex::Gpu::synchronize();
  const DeviceScope on_host(transaction, {});
  const int rank = amrex::ParallelDescriptor::MyProc();
  if (particles.ParticleDistributionMap(0)[0] == rank) {
    for (const char* array : {"/ids", "/reals", "/ints", "/bounds"})
      erase_if_there(transaction, &Transaction::erase_array, name + array);
    transaction.put(name + "/particles", std::vector<std::int64_t>{1, dimensions, reals, ints, next_id});
    transaction.put(name + "/components", text);
  }
  for (int level = 0; level < particles.GetParticles().size(); ++level) {
    for (const auto& [place, tile] : particles.GetParticles(level)) {
      if (tile.numParticles() == 0) continue;
      ParticleRows rows(tile.numParticles(), reals, ints);
      copy_tile<Direction::to_host>(tile, 0, rows);
      rows.drop_invalid();
      if (!rows.ids.empty())
        put_piece(transaction, name, {level, place.first, place.second, rank}, rows, next_id);
    }
  }
}

/// Replaces the particles of a container whose grids and components are defined, on any ranks and grids. New
/// particles then get unused IDs. Collective, as it ends with Redistribute. If one rank fails, the others
/// throw Refused.
template <class Container>
void restore_particles(const Version& version, const std::string& name, Container& particles) {
  constexpr amrex::Long failed = std::numeric_limits<amrex::Long>::max();
  amrex::Long next_id = failed;
  try {
    next_id = std::max(detail::read_particles(version, name, particles), Container::ParticleType::NextID());
  } catch (const Error&) {
    amrex::ParallelDescriptor::ReduceLongMax(next_id);
    throw;
  }
  amrex::ParallelDescriptor::ReduceLongMax(next_id);
  if (next_id == failed) throw Refused("another rank could not read its share of the particles " + name);
  Container::ParticleType::NextID(next_id);
  particles.Redistribute();
}

}  // namespace cairn::amr
