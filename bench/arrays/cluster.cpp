#include <fmt/core.h>
#include <cairn/cairn.hpp>

#include <algorithm>
#include <map>
#include <set>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "commands.hpp"
#include "format/array/box_key.hpp"
#include "format/frame.hpp"

namespace cairn::bench {
namespace {

using format::Region;

/// A smooth field with noise in its last 24 bits or, if not `smooth`, noise alone. Each has its own values.
struct Field {
  double at(const Region::Corner& cell) const {
    const std::uint64_t noise = mix(seed + (cell[0] << 40) + (cell[1] << 20) + cell[2]);
    if (!smooth) return std::bit_cast<double>(noise & ~(std::uint64_t{1} << 62));
    const double wave =
        1 + 1e-6 * static_cast<double>(cell[0] * cell[1]) + 1e-3 * static_cast<double>(cell[2]);
    return std::bit_cast<double>(std::bit_cast<std::uint64_t>(wave) ^ noise >> 40);
  }

  bool smooth = true;
  std::uint64_t seed = random_u64();
};

/// Memory for boxes, one after another, with ghost cells around each.
class Patches {
 public:
  Patches(std::vector<Region> boxes, Order order, std::int64_t ghosts) : boxes_(std::move(boxes)) {
    const auto held = [ghosts](Region box) {
      for (std::size_t axis = 0; axis < box.dimensions; ++axis)
        box.low[axis] -= ghosts, box.high[axis] += ghosts;
      return box;
    };
    std::size_t cells = 0;
    for (const Region& box : boxes_) cells += *bytes_in(held(box), 1);
    memory_.resize(cells);
    for (double* next = memory_.data(); const Region& box : boxes_) {
      requests.push_back({box_of(box), cells_within(box_of(box), box_of(held(box)), next, Type::f64, order)});
      next += *bytes_in(held(box), 1);
    }
  }

  void fill(const Field& field) {
    visit([&](double& value, const auto& cell) { value = field.at(cell); });
  }
  void clear() { std::ranges::fill(memory_, 0); }
  void check(const Field& field) {
    visit([&](double value, const auto& cell) { require(value == field.at(cell), "a cell is right"); });
  }
  void put(Transaction& transaction) const {
    for (const auto& [box, cells] : requests)
      transaction.put_box("field", box, {cells.data, cells.type, cells.strides});
  }

  std::vector<RegionRequest> requests;

 private:
  template <class Visit>
  void visit(const Visit& work) {
    for (std::size_t i = 0; i < boxes_.size(); ++i) {
      const Target& cells = requests[i].into;
      for_each_cell(boxes_[i], [&](const Region::Corner& cell) {
        std::int64_t offset = 0;
        for (int axis = 0; axis < 3; ++axis)
          offset += (cell[axis] - boxes_[i].low[axis]) * cells.strides[axis];
        work(static_cast<double*>(cells.data)[offset / 8], cell);
      });
    }
  }

  std::vector<Region> boxes_;
  std::vector<double> memory_;
};

Run new_run(const Store& store) { return store.run("array-bench-" + random_token(8)); }

/// Returns how long it took. The drain is then awaited, so that it disturbs no other measurement.
double write(const Run& run, VersionId version, const std::function<void(Transaction&)>& put) {
  const double seconds = seconds_for([&] {
    Transaction transaction = run.begin(version);
    put(transaction);
    transaction.commit();
  });
  run.persist(version);
  return seconds;
}

/// The median, and in brackets the range.
std::string spread(std::vector<double> values) {
  std::ranges::sort(values);
  return fmt::format("{:.2f} ({:.2f} to {:.2f})", values[values.size() / 2], values.front(), values.back());
}

std::uint64_t archive_bytes_read(const Store& store) {
  std::uint64_t bytes = 0;
  for (const NodeStatus& node : store.status().nodes) bytes += node.archive_bytes_read;
  return bytes;
}

/// Counted cell by cell, for boxes in C order that are too large to share frames.
std::size_t frames_touched(const std::vector<Region>& boxes, const Region& region) {
  std::size_t frames = 0;
  for (const Region& box : boxes) {
    if (!box.meets(region)) continue;
    const std::int64_t frame_cells =
        format::plan_frames(box_layout(box, Type::f64, Order::c)).frame_bytes / 8;
    std::int64_t last = -1;
    for_each_cell(intersection(box, region), [&](const Region::Corner& cell) {
      std::int64_t position = 0;
      for (int axis = 0; axis < 3; ++axis) position = position * box.count(axis) + cell[axis] - box.low[axis];
      frames += std::exchange(last, position / frame_cells) != position / frame_cells;
    });
  }
  return frames;
}

}  // namespace

void measure_bulk(std::int64_t edge, int rounds) {
  const Store store = Store::connect();
  for (const std::int64_t side : std::set{std::int64_t{8}, std::int64_t{32}, edge / 2}) {
    const Run run = new_run(store);
    const std::vector<Region> boxes = tiles(cube(edge), {side, side, side});
    Patches dense(boxes, Order::c, 0);
    Patches ghosted(boxes, Order::fortran, 2);
    Patches whole({cube(edge)}, Order::c, 0);
    std::vector<ReadRequest> blocks;
    blocks.reserve(boxes.size());
    for (const auto& [box, cells] : dense.requests) {
      blocks.push_back({fmt::format("field/{:05}/{:05}/{:05}", box.start[0], box.start[1], box.start[2]), 0,
                        cells.data, *bytes_in(format::region_of(box), 8)});
    }
    std::map<std::string, std::vector<double>> times;
    VersionId id = 0;
    for (int round = 0; round < rounds; ++round) {
      const Field field;
      const auto read = [&](const char* name, Patches& into,
                            const std::function<void(const Version&)>& work) {
        into.clear();
        const Run cold = Store::connect().run(run.name());
        times[name].push_back(1e3 * seconds_for([&] { work(cold.open(id)); }));
        into.check(field);
      };
      const auto read_boxes = [&](const char* name, Patches& into) {
        read(name, into, [&](const Version& version) { version.array("field").read_many(into.requests); });
      };
      dense.fill(field);
      ghosted.fill(field);
      times["write blocks"].push_back(1e3 * write(run, ++id, [&](Transaction& transaction) {
                                        for (std::size_t i = 0; i < blocks.size(); ++i) {
                                          const Point& count = dense.requests[i].region.count;
                                          transaction.put(blocks[i].key, blocks[i].into, blocks[i].size,
                                                          {Type::f64, {count.begin(), count.end()}});
                                        }
                                      }));
      read("read blocks", dense, [&](const Version& version) { version.get_many(blocks); });
      times["write boxes"].push_back(1e3 * write(run, ++id, std::bind_front(&Patches::put, &dense)));
      read_boxes("read boxes", dense);
      read_boxes("read boxes, as one region", whole);
      times["write boxes, with ghosts"].push_back(1e3 *
                                                  write(run, ++id, std::bind_front(&Patches::put, &ghosted)));
      read_boxes("read boxes, with ghosts", ghosted);
      read_boxes("read boxes, in the other order", dense);
      if (round == 0) {
        const auto versions = run.versions();
        fmt::print("{} boxes of {}^3; stored bytes: blocks {}, boxes {}, with ghosts {}\n", boxes.size(),
                   side, versions[0].stored_bytes, versions[1].stored_bytes, versions[2].stored_bytes);
      }
      run.prune({.keep_last = 1});
    }
    for (const auto& [name, list] : times) fmt::print("  {:32} {} ms\n", name, spread(list));
  }
}

void measure_frames(std::int64_t edge) {
  const Store store = Store::connect();
  const std::int64_t at = edge / 3;
  const std::vector<Box> regions{{{at, at, at}, {1, 1, 1}},     {{0, at, at}, {edge, 1, 1}},
                                 {{at, 0, 0}, {1, edge, edge}}, {{0, at, 0}, {edge, 1, edge}},
                                 {{0, 0, at}, {edge, edge, 1}}, {{at, at, at}, {at, at, at}}};
  for (const std::int64_t side : std::set{std::int64_t{32}, edge / 4, edge}) {
    const Field field{.smooth = false};
    const std::vector<Region> boxes = tiles(cube(edge), {side, side, side});
    Patches patches(boxes, Order::c, 0);
    patches.fill(field);
    fmt::print("boxes of {}^3\n", side);
    for (const Box& box : regions) {
      // Nodes keep what they fetch, so each region gets a version that none has seen.
      const Run run = new_run(store);
      write(run, 1, std::bind_front(&Patches::put, &patches));
      run.evict(1);
      Patches into({format::region_of(box)}, Order::c, 0);
      const std::uint64_t before = archive_bytes_read(store);
      Store::connect().run(run.name()).open(1).array("field").read_many(into.requests);
      const double fetched = static_cast<double>(archive_bytes_read(store) - before) / limits::frame_bytes;
      into.check(field);
      fmt::print("  {:28} touches {:5} frames; fetched {:8.2f}, index included\n",
                 describe(format::region_of(box)), frames_touched(boxes, format::region_of(box)), fetched);
      write(run, 2, [](Transaction&) {});
      run.prune({.keep_last = 1});
    }
  }
}

void measure_cells(std::int64_t edge, int versions) {
  const Run run = new_run(Store::connect());
  const Field field;
  format::Dice dice(field.seed);
  Patches patches(tiles(cube(edge), {8, 8, 8}), Order::c, 0);
  patches.fill(field);
  write(run, 0, std::bind_front(&Patches::put, &patches));
  const Array array = Store::connect().run(run.name()).open(0).array("field");
  std::vector<double> times;
  for (int i = 0; i < 2000; ++i) {
    const Region::Corner cell{format::roll(dice, 0, edge - 1), format::roll(dice, 0, edge - 1),
                              format::roll(dice, 0, edge - 1)};
    times.push_back(1e3 * seconds_for([&] {
                      require(array.cell<double>({cell[0], cell[1], cell[2]}) == field.at(cell),
                              "a cell is right");
                    }));
  }
  std::ranges::sort(times);
  fmt::print("a random cell among {} boxes: {} ms, p99 {:.2f}\n", patches.requests.size(), spread(times),
             times[times.size() * 99 / 100]);

  Patches small(tiles(cube(64), {16, 16, 16}), Order::c, 0);
  small.fill(field);
  std::vector<double> together;
  std::vector<double> singly;
  const Run series = new_run(Store::connect());
  for (int id = 0; id < 6 * versions; ++id) write(series, id, std::bind_front(&Patches::put, &small));
  for (int first = 0; first < 6 * versions; first += 2 * versions) {
    const double right = field.at({5, 6, 7});
    together.push_back(1e3 * seconds_for([&] {
                         const auto history = series.history("field", {5, 6, 7}, first, first + versions - 1);
                         require(std::ranges::count(history, right, &Sample::value) == versions,
                                 "a history is right");
                       }));
    singly.push_back(1e3 * seconds_for([&] {
                       for (int id = first + versions; id < first + 2 * versions; ++id)
                         require(series.open(id).array("field").cell<double>({5, 6, 7}) == right,
                                 "a cell is right");
                     }));
  }
  fmt::print("a cell in {} versions: history {} ms, a loop {} ms\n", versions, spread(together),
             spread(singly));
}

}  // namespace cairn::bench
