// For AMReX programs: saves and restores a MultiFab, or one for each level, with the box layout. It is all in
// this header, so the library itself never links AMReX. Any FabArray of plain numbers will do, on a GPU too.
//
// A MultiFab called NAME becomes:
//   the block NAME/layout   its BoxArray, component count and ghost width
//   the array NAME          its valid cells by AMReX's indices, with the component as a last coordinate
//   the array NAME/rims     for each box and axis: its ghost cells, and its own values of what it shares
// Level L of a hierarchy is the MultiFab NAME/level/L. With a Mesh, the hierarchy also has:
//   the block NAME/mesh         a row of numbers for each level: its Geometry, and the ratio to the next
//   the block NAME/components   their names, each ending in a zero byte
#pragma once

#include <AMReX_MultiFab.H>
#include <cairn/cairn.hpp>
#ifdef AMREX_USE_MPI
#include <cairn/mpi.hpp>
#endif

#include <algorithm>
#include <sstream>

namespace cairn::amr {

enum class GhostCells : std::uint8_t { save, skip };

/// What was saved of a MultiFab besides its values.
struct SavedLayout {
  amrex::BoxArray boxes;
  int components = 0;
  amrex::IntVect ghosts;
  GhostCells ghost_cells = GhostCells::save;
  int format = 2;  ///< In 1, which release 0.4.0 wrote, a rim is one row.
};

/// What a plotfile says of a hierarchy besides its values. Levels beyond those in use are not saved.
struct Mesh {
  amrex::Vector<amrex::Geometry> geometry;
  amrex::Vector<amrex::IntVect> ratios;  ///< From each level to the next.
  amrex::Vector<std::string> components;
};

/// How the calls below reach a MultiFab on a GPU, unless they are given another way.
#ifdef AMREX_USE_GPU
inline void gpu_copy(void* to, const void* from, std::size_t size, Direction direction) {
  direction == Direction::to_host ? amrex::Gpu::dtoh_memcpy(to, from, size)
                                  : amrex::Gpu::htod_memcpy(to, from, size);
}
#else
inline void gpu_copy(void*, const void*, std::size_t, Direction) {
  throw Invalid(
      "the MultiFab is not in the host's memory, and this AMReX knows no GPU; give a copy function");
}
#endif

namespace detail {

constexpr std::size_t dimensions = AMREX_SPACEDIM;
constexpr int most_levels = 64;

inline std::string level_name(const std::string& name, int level) {
  return name + "/level/" + std::to_string(level);
}

/// The format, dimensions, components and GhostCells, then vectors: the ghost width, the index type, and each
/// box's ends.
inline std::vector<std::int32_t> encode(const SavedLayout& layout) {
  std::vector<std::int32_t> words{layout.format, dimensions, layout.components,
                                  static_cast<int>(layout.ghost_cells)};
  const auto add = [&](const amrex::IntVect& vector) {
    words.insert(words.end(), vector.begin(), vector.end());
  };
  add(layout.ghosts);
  add(layout.boxes.ixType().toIntVect());
  for (int i = 0; i < layout.boxes.size(); ++i) {
    const amrex::Box box = layout.boxes[i];
    add(box.smallEnd());
    add(box.bigEnd());
  }
  return words;
}

inline Box with_components(const amrex::Box& box, int components) {
  Box cells;
  for (std::size_t axis = 0; axis < dimensions; ++axis) {
    cells.start.push_back(box.smallEnd(axis));
    cells.count.push_back(box.length(axis));
  }
  cells.start.push_back(0);
  cells.count.push_back(components);
  return cells;
}

template <class Fab>
auto cells_in(Fab& fab, const amrex::Box& part) {
  using Value = typename Fab::value_type;
  static_assert(element_of<Value>() != Type::bytes, "the elements must be plain numbers");
  return cells_within(with_components(part, fab.nComp()), with_components(fab.box(), fab.nComp()),
                      fab.dataPtr(), element_of<Value>(), Order::fortran);
}

inline amrex::Box without_upper_nodes(const amrex::Box& box) {
  return {box.smallEnd(), box.bigEnd() - box.type(), box.ixType()};
}

/// A box without its upper faces of nodes, or nothing if that overlaps an earlier one. So cores are disjoint.
inline amrex::Box core_of(const amrex::BoxArray& boxes, int index) {
  amrex::Box core = without_upper_nodes(boxes[index]);
  for (const auto& meeting : boxes.intersections(boxes[index])) {
    if (meeting.first < index && core.intersects(without_upper_nodes(boxes[meeting.first])))
      return core.setBig(0, core.smallEnd(0) - 1);
  }
  return core;
}

/// What a box puts outside its core: all that is in no other's core, and in no box before it.
inline amrex::BoxList own_faces(const amrex::BoxArray& boxes, int index) {
  amrex::BoxList faces = amrex::boxDiff(boxes[index], core_of(boxes, index));
  if (faces.isEmpty()) return faces;
  for (const auto& meeting : boxes.intersections(boxes[index])) {
    const int other = meeting.first;
    amrex::BoxList rest(boxes.ixType());
    for (const amrex::Box& face : faces)
      rest.join(amrex::boxDiff(face, other < index ? boxes[other] : core_of(boxes, other)));
    faces = std::move(rest);
  }
  return faces;
}

/// What is saved of a box: its core, and the rim around that.
inline amrex::Box saved_part(const SavedLayout& layout, int index) {
  const amrex::Box box = layout.boxes[index];
  return layout.ghost_cells == GhostCells::save ? amrex::grow(box, layout.ghosts) : box;
}

/// A part of a rim: the cells of `whole` that are not in `core`, and their place in the array of rims.
struct Side {
  amrex::Box whole, core;
  Box place;
};

inline int sides_of(const SavedLayout& layout) { return layout.format == 1 ? 1 : dimensions; }

/// The two ends along one axis together are a box, in which the codec finds neighbours and components.
inline Side side_of(const SavedLayout& layout, int index, int side) {
  amrex::Box whole = saved_part(layout, index);
  const amrex::Box core = core_of(layout.boxes, index);
  if (layout.format == 1)
    return {whole, core, {{index, 0}, {1, (whole.numPts() - core.numPts()) * layout.components}}};
  for (int axis = side + 1; axis < AMREX_SPACEDIM; ++axis)
    whole.setRange(axis, core.smallEnd(axis), core.length(axis));
  Box place{{index, side, 0}, {1, 1, layout.components}};
  for (int axis = AMREX_SPACEDIM; axis-- > 0;) {
    place.start.push_back(0);
    place.count.push_back(whole.length(axis) - (axis == side ? core.length(axis) : 0));
  }
  return {whole, amrex::Box(whole).setRange(side, core.smallEnd(side), core.length(side)), place};
}

/// Visits the side's (i, j, k, component) in Fortran order.
template <class Visit>
void for_each_in_side(const SavedLayout& layout, const Side& side, const Visit& visit) {
  const auto& [whole, core, place] = side;
  const amrex::Dim3 low = amrex::lbound(whole);
  const amrex::Dim3 high = amrex::ubound(whole);
  for (int component = 0; component < layout.components; ++component) {
    for (int k = low.z; k <= high.z; ++k) {
      for (int j = low.y; j <= high.y; ++j) {
        const bool crosses = core.contains(core.smallEnd(0), j, k);
        for (int i = low.x; i <= (crosses ? core.smallEnd(0) - 1 : high.x); ++i) visit(i, j, k, component);
        for (int i = core.bigEnd(0) + 1; crosses && i <= high.x; ++i) visit(i, j, k, component);
      }
    }
  }
}

template <class Fab>
void check_usable(const std::string& name, const amrex::FabArray<Fab>& field) {
  if (!field.isDefined()) throw Invalid("the MultiFab for " + name + " is not defined");
  amrex::Gpu::synchronize();
}

/// Empty for the host's memory. Managed memory is copied too, so that its pages stay on the device.
template <class Fab>
DeviceCopy device_of(const amrex::FabArray<Fab>& field, const DeviceCopy& copy) {
  return field.arena()->isHostAccessible() && !field.arena()->isManaged() ? DeviceCopy() : copy;
}

/// Sets a transaction's device for as long as it exists.
class DeviceScope {
 public:
  DeviceScope(Transaction& transaction, const DeviceCopy& copy)
      : transaction_(transaction), callers_(transaction.set_device(copy)) {}
  ~DeviceScope() { transaction_.set_device(std::move(callers_)); }
  DeviceScope(const DeviceScope&) = delete;
  DeviceScope& operator=(const DeviceScope&) = delete;

 private:
  Transaction& transaction_;
  DeviceCopy callers_;
};

/// Shows a Fab's values in rising order. Those on a device are fetched a stretch at a time.
template <class Value>
class Window {
 public:
  Window(Value* end, const DeviceCopy& copy) : end_(end), copy_(copy) {}

  Value& at(Value* place) {
    if (!copy_) return *place;
    if (held_.empty() || place >= first_ + held_.size()) {
      write_back();
      first_ = place;
      held_.resize(std::min<std::size_t>(end_ - place, (std::size_t{1} << 20) / sizeof(Value)));
      copy_(held_.data(), first_, held_.size() * sizeof(Value), Direction::to_host);
    }
    return held_[place - first_];
  }

  void write_back() {
    if constexpr (!std::is_const_v<Value>) {
      if (!held_.empty()) copy_(first_, held_.data(), held_.size() * sizeof(Value), Direction::to_device);
    }
  }

 private:
  Value* const end_;
  const DeviceCopy& copy_;
  Value* first_ = nullptr;
  std::vector<std::remove_const_t<Value>> held_;
};

/// AMReX's own == tells a coarsened BoxArray from the same boxes made directly.
inline bool has_boxes(const amrex::BoxArray& one, const amrex::BoxArray& other) {
  bool same = one.size() == other.size();
  for (int i = 0; same && i < one.size(); ++i) same = one[i] == other[i];
  return same;
}

/// Whether this is the one rank that puts what all ranks know.
inline bool speaks_for_all(const amrex::FabArrayBase& field) {
  return field.empty() ? amrex::ParallelDescriptor::IOProcessor()
                       : field.DistributionMap()[0] == amrex::ParallelDescriptor::MyProc();
}

/// Reads them, unless there are none, and throws NotFound if some cell is missing.
inline void read_all(const Version& version, const std::string& array,
                     const std::vector<RegionRequest>& requests) {
  if (!requests.empty()) version.array(array).read_many(requests);
}

template <class Field>
const auto& field_of(const Field& field) {
  if constexpr (std::is_base_of_v<amrex::FabArrayBase, Field>) {
    return field;
  } else {
    if (!field) throw Invalid("a level's MultiFab is a null pointer");
    return *field;
  }
}

template <class Field>
bool is_in_use(const Field& field) {
  if constexpr (std::is_base_of_v<amrex::FabArrayBase, Field>) {
    return field.isDefined();
  } else {
    return field && field->isDefined();
  }
}

inline void erase_if_there(Transaction& transaction, void (Transaction::*erase)(std::string_view),
                           const std::string& what) {
  try {
    (transaction.*erase)(what);
  } catch (const NotFound&) {
    return;
  }
}

/// Erases whatever the base has of a MultiFab.
inline void erase_field(Transaction& transaction, const std::string& name) {
  erase_if_there(transaction, &Transaction::erase, name + "/layout");
  erase_if_there(transaction, &Transaction::erase_array, name);
  erase_if_there(transaction, &Transaction::erase_array, name + "/rims");
}

template <class Number>
std::vector<Number> numbers_in(const Version& version, const std::string& key) {
  const std::vector<std::byte> bytes = version.get(key);
  std::vector<Number> numbers(bytes.size() / sizeof(Number));
  std::copy_n(bytes.data(), numbers.size() * sizeof(Number), reinterpret_cast<std::byte*>(numbers.data()));
  return numbers;
}

inline std::string join_names(const std::vector<std::string>& names) {
  std::string text;
  for (const std::string& name : names) {
    if (name.empty() || name.find('\0') != name.npos || std::count(names.begin(), names.end(), name) > 1)
      throw Invalid("the component name \"" + name + "\" is empty, is given twice, or has a zero byte");
    text += name + '\0';
  }
  return text;
}

constexpr std::size_t mesh_head = 3;
constexpr std::size_t mesh_axis = 6;
constexpr std::size_t mesh_row = mesh_head + mesh_axis * dimensions;

/// For each level, the format, dimensions and coordinate system. Then for each axis, the domain's first and
/// last cell, its two ends, whether it is periodic, and the ratio.
inline std::vector<double> encode(const Mesh& mesh, int levels) {
  std::vector<double> words;
  const auto add = [&](auto... numbers) { (words.push_back(static_cast<double>(numbers)), ...); };
  for (int level = 0; level < levels; ++level) {
    const amrex::Geometry& geometry = mesh.geometry[level];
    add(1, dimensions, geometry.CoordInt());
    for (int axis = 0; axis < AMREX_SPACEDIM; ++axis) {
      add(geometry.Domain().smallEnd(axis), geometry.Domain().bigEnd(axis), geometry.ProbLo(axis),
          geometry.ProbHi(axis), geometry.isPeriodic(axis),
          level + 1 < levels ? mesh.ratios[level][axis] : 0);
    }
  }
  return words;
}

template <class Field, class Allocator>
int levels_in_use(const std::string& name, const std::vector<Field, Allocator>& levels) {
  const auto in_use = levels.rend() - std::find_if(levels.rbegin(), levels.rend(), is_in_use<Field>);
  if (in_use == 0 || in_use > most_levels)
    throw Invalid("the hierarchy " + name + " must have 1 to 64 levels that are defined");
  return static_cast<int>(in_use);
}

}  // namespace detail

/// This process as one of AMReX's ranks. Collective.
inline Participant participant() {
#ifdef AMREX_USE_MPI
  return mpi::participant(amrex::ParallelDescriptor::Communicator());
#else
  return {};
#endif
}

/// Puts this rank's boxes. Every rank calls it, but none waits for another. On a base, it replaces the
/// MultiFab of that name whatever its layout was.
template <class Fab>
void save(Transaction& transaction, const std::string& name, const amrex::FabArray<Fab>& field,
          GhostCells ghost_cells = GhostCells::save, const DeviceCopy& copy = gpu_copy) {
  using namespace detail;
  using Value = typename Fab::value_type;
  check_usable(name, field);
  const SavedLayout layout{field.boxArray(), field.nComp(), field.nGrowVect(), ghost_cells};
  const std::string rims = name + "/rims";
  const DeviceCopy device = device_of(field, copy);
  const DeviceScope on_host(transaction, {});
  if (speaks_for_all(field)) {
    erase_field(transaction, name);
    transaction.put(name + "/layout", encode(layout));
  }
  std::vector<Value> rim;
  for (const int index : field.IndexArray()) {
    const Fab& fab = field[index];
    amrex::BoxList parts = own_faces(layout.boxes, index);
    parts.push_back(core_of(layout.boxes, index));
    for (const amrex::Box& part : parts) {
      const DeviceScope scope(transaction, device);
      transaction.put_box(name, with_components(part, layout.components), cells_in(fab, part));
    }
    const auto values = fab.const_array();
    for (int number = 0; number < sides_of(layout); ++number) {
      const Side side = side_of(layout, index, number);
      Window window(fab.dataPtr() + fab.size(), device);
      rim.clear();
      for_each_in_side(layout, side,
                       [&](int i, int j, int k, int n) { rim.push_back(window.at(values.ptr(i, j, k, n))); });
      transaction.put_box(rims, side.place, {rim.data(), element_of<Value>(), {}});
    }
  }
}

/// The same for a hierarchy, coarsest first: a vector of MultiFabs, or of any pointers to them. Levels at
/// its end that are null or not defined are left out.
template <class Field, class Allocator>
void save(Transaction& transaction, const std::string& name, const std::vector<Field, Allocator>& levels,
          GhostCells ghost_cells = GhostCells::save, const DeviceCopy& copy = gpu_copy) {
  using namespace detail;
  const int in_use = levels_in_use(name, levels);
  int level = 0;
  for (; level < in_use; ++level)
    save(transaction, level_name(name, level), field_of(levels[level]), ghost_cells, copy);
  if (!speaks_for_all(field_of(levels.front()))) return;
  // A base may have had finer levels, or another mesh.
  for (; level < most_levels; ++level) erase_field(transaction, level_name(name, level));
  erase_if_there(transaction, &Transaction::erase, name + "/mesh");
  erase_if_there(transaction, &Transaction::erase, name + "/components");
}

/// The same with the mesh, which yt needs. In an AmrCore, that is `{Geom(), refRatio(), names}`.
template <class Field, class Allocator>
void save(Transaction& transaction, const std::string& name, const std::vector<Field, Allocator>& levels,
          const Mesh& mesh, GhostCells ghost_cells = GhostCells::save, const DeviceCopy& copy = gpu_copy) {
  using namespace detail;
  const int in_use = levels_in_use(name, levels);
  if (mesh.geometry.size() < in_use || mesh.ratios.size() < in_use - 1)
    throw Invalid("the mesh of " + name + " needs a Geometry for each level, and a ratio between each two");
  for (int level = 0; level < in_use; ++level) {
    if (field_of(levels[level]).nComp() != mesh.components.size())
      throw Invalid("the mesh of " + name + " needs one name for each component");
    if (level > 0 && amrex::refine(mesh.geometry[level - 1].Domain(), mesh.ratios[level - 1]) !=
                         mesh.geometry[level].Domain())
      throw Invalid("the domains in the mesh of " + name + " do not have its ratios");
  }
  const std::string components = join_names(mesh.components);
  save(transaction, name, levels, ghost_cells, copy);
  if (!speaks_for_all(field_of(levels.front()))) return;
  const DeviceScope on_host(transaction, {});
  transaction.put(name + "/mesh", encode(mesh, in_use), {static_cast<std::uint64_t>(in_use), mesh_row});
  transaction.put(name + "/components", components);
}

/// Throws NotFound unless the hierarchy was saved with its mesh, and Invalid if it had other dimensions.
inline Mesh mesh_of(const Version& version, const std::string& name) {
  using namespace detail;
  const auto words = numbers_in<double>(version, name + "/mesh");
  if (words.empty() || words.size() % mesh_row != 0 || words[0] != 1 || words[1] != dimensions)
    throw Invalid("the block " + name + "/mesh is not a mesh in " + std::to_string(dimensions) +
                  " dimensions");
  Mesh mesh;
  for (std::size_t row = 0; row < words.size(); row += mesh_row) {
    amrex::IntVect first, last, ratio;
    amrex::RealBox ends;
    amrex::Array<int, AMREX_SPACEDIM> periodic{};
    for (int axis = 0; axis < AMREX_SPACEDIM; ++axis) {
      const double* own = &words[row + mesh_head + mesh_axis * axis];
      first[axis] = static_cast<int>(own[0]);
      last[axis] = static_cast<int>(own[1]);
      ends.setLo(axis, static_cast<amrex::Real>(own[2]));
      ends.setHi(axis, static_cast<amrex::Real>(own[3]));
      periodic[axis] = static_cast<int>(own[4]);
      ratio[axis] = static_cast<int>(own[5]);
    }
    mesh.geometry.emplace_back(amrex::Box(first, last), ends, static_cast<int>(words[row + 2]), periodic);
    if (row + mesh_row < words.size()) mesh.ratios.push_back(ratio);
  }
  const auto text = numbers_in<char>(version, name + "/components");
  std::istringstream names(std::string(text.begin(), text.end()));
  for (std::string one; std::getline(names, one, '\0');) mesh.components.push_back(one);
  return mesh;
}

/// Throws NotFound if the version has no such MultiFab, and Invalid if it had other dimensions.
inline SavedLayout layout_of(const Version& version, const std::string& name) {
  using namespace detail;
  const auto words = numbers_in<std::int32_t>(version, name + "/layout");
  const auto demand = [&](bool sound) {
    if (!sound)
      throw Invalid("the block " + name + "/layout is not the layout of a MultiFab in " +
                    std::to_string(dimensions) + " dimensions");
  };
  constexpr std::size_t head = 4;
  demand(words.size() > head && (words[0] == 1 || words[0] == 2) && words[1] == dimensions &&
         (words.size() - head) % (2 * dimensions) == 0);
  const auto vector = [&](std::size_t number) { return amrex::IntVect(&words[head + number * dimensions]); };
  demand(words[2] > 0 && (words[3] == 0 || words[3] == 1) && vector(0).allGE(0) && vector(1).allGE(0) &&
         vector(1).allLE(1));
  amrex::BoxList boxes{amrex::IndexType(vector(1))};
  for (std::size_t number = 2; head + number * dimensions < words.size(); number += 2) {
    demand(vector(number).allLE(vector(number + 1)));
    boxes.push_back(amrex::Box(vector(number), vector(number + 1), boxes.ixType()));
  }
  return {amrex::BoxArray(std::move(boxes)), words[2], vector(0), static_cast<GhostCells>(words[3]),
          words[0]};
}

/// Fills this rank's boxes, on any number of ranks, none of which waits for another. A MultiFab that is not
/// defined gets the saved layout. With the saved BoxArray, every saved value comes back, ghost cells
/// included. With any other, the valid cells do, and NotFound is thrown unless all of them were saved.
template <class Fab>
void restore(const Version& version, const std::string& name, amrex::FabArray<Fab>& field,
             const DeviceCopy& copy = gpu_copy) {
  using namespace detail;
  using Value = typename Fab::value_type;
  const SavedLayout layout = layout_of(version, name);
  if (!field.isDefined())
    field.define(layout.boxes, amrex::DistributionMapping(layout.boxes), layout.components, layout.ghosts);
  check_usable(name, field);
  if (field.nComp() != layout.components || field.ixType() != layout.boxes.ixType())
    throw Invalid("the MultiFab " + name + " was saved with other components or another index type");

  const bool same_boxes = has_boxes(field.boxArray(), layout.boxes);
  std::vector<RegionRequest> requests;
  for (const int index : field.IndexArray()) {
    const amrex::Box part = same_boxes ? core_of(layout.boxes, index) : field.box(index);
    requests.push_back({with_components(part, layout.components), cells_in(field[index], part)});
  }
  const DeviceCopy device = device_of(field, copy);
  read_all(version.on_device(device), name, requests);
  if (!same_boxes) return;

  // Rims pass through memory of their own, so only some at a time.
  constexpr std::size_t batch_values = std::size_t{4} << 20;
  for (auto next = field.IndexArray().begin(); next != field.IndexArray().end();) {
    std::vector<std::vector<Value>> rims;
    requests.clear();
    for (std::size_t values = 0; next != field.IndexArray().end() && values < batch_values; ++next) {
      for (int number = 0; number < sides_of(layout); ++number) {
        const Box place = side_of(layout, *next, number).place;
        std::size_t count = 1;
        for (const auto extent : place.count) count *= extent;
        if (count == 0) continue;
        requests.push_back({place, {rims.emplace_back(count).data(), element_of<Value>(), {}}});
        values += count;
      }
    }
    read_all(version.on_device({}), name + "/rims", requests);
    for (const RegionRequest& request : requests) {
      const auto index = static_cast<int>(request.region.start[0]);
      const auto values = field.array(index);
      Window window(field[index].dataPtr() + field[index].size(), device);
      const auto* saved = static_cast<const Value*>(request.into.data);
      const Side side = side_of(layout, index, static_cast<int>(request.region.start[1]));
      for_each_in_side(layout, side, [&](int i, int j, int k, int n) {
        if (values.contains(i, j, k)) window.at(values.ptr(i, j, k, n)) = *saved;
        ++saved;
      });
      window.write_back();
    }
  }
}

/// The layout of each level. Throws NotFound if the version has no such hierarchy.
inline std::vector<SavedLayout> layouts_of(const Version& version, const std::string& name) {
  std::vector<SavedLayout> levels;
  for (int level = 0; level == 0 || version.stat(detail::level_name(name, level) + "/layout"); ++level)
    levels.push_back(layout_of(version, detail::level_name(name, level)));
  return levels;
}

/// Restores each saved level, and returns how many there are. The vector grows if it is too short. The
/// MultiFabs of finer levels are cleared, as they hold another step.
template <class Field, class Allocator>
int restore(const Version& version, const std::string& name, std::vector<Field, Allocator>& levels,
            const DeviceCopy& copy = gpu_copy) {
  int level = 0;
  for (; level == 0 || version.stat(detail::level_name(name, level) + "/layout"); ++level) {
    if (levels.size() == static_cast<std::size_t>(level)) levels.emplace_back();
    if constexpr (std::is_base_of_v<amrex::FabArrayBase, Field>) {
      restore(version, detail::level_name(name, level), levels[level], copy);
    } else {
      if (!levels[level])
        throw Invalid("the hierarchy " + name + " has more levels than there are MultiFabs for it");
      restore(version, detail::level_name(name, level), *levels[level], copy);
    }
  }
  for (std::size_t finer = level; finer < levels.size(); ++finer) {
    if constexpr (std::is_base_of_v<amrex::FabArrayBase, Field>) {
      levels[finer].clear();
    } else if (levels[finer]) {
      levels[finer]->clear();
    }
  }
  return level;
}

}  // namespace cairn::amr
