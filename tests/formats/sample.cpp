// Fills a store with a little of everything, and describes stores, for write.py and test_formats.py.
//
//   format_sample write-persisted | write-unpersisted    prints what a reader must later find
//   format_sample describe                               prints what it finds, having read every byte
//
// A description has one line for each version, block and box. Stored samples hold such lines, so their
// form must not change.
#include <fmt/ranges.h>

#include <cairn/cairn.hpp>
#include <cmath>
#include <complex>
#include <numeric>
#include <random>

#include "archive/digest.hpp"
#include "archive/log_volume.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

using Bytes = std::vector<std::byte>;

std::string digest(ByteView bytes) { return archive::Sha256().add(bytes).hex().substr(0, 12); }

std::string block_text(const Layout& layout, ByteView bytes) {
  return fmt::format("type {} shape {} size {} sha256 {}", static_cast<int>(layout.type), layout.shape,
                     bytes.size(), digest(bytes));
}

std::string box_name(std::string_view array, const Box& box) {
  return fmt::format("box {} {} {}", array, box.start, box.count);
}

std::size_t cells_in(const Box& box) {
  return std::accumulate(box.count.begin(), box.count.end(), std::size_t{1}, std::multiplies());
}

/// A version's blocks and boxes, by name. A box's bytes are in C order.
using Contents = std::map<std::string, std::string>;

void print(const std::string& run, const VersionInfo& info, const Contents& contents) {
  const auto text = [](const auto& value) { return value ? fmt::to_string(*value) : "none"; };
  fmt::print("{} {}: ranks {} unfit {} pinned {} step {} time {} base {} attributes {}\n", run, info.version,
             info.ranks, info.unfit, info.pinned, text(info.step), text(info.time), text(info.base),
             info.attributes);
  for (const auto& [name, value] : contents) fmt::print("{} {}: {}: {}\n", run, info.version, name, value);
}

void describe(const Store& store) {
  for (const std::string& name : store.runs()) {
    const Run run = store.run(name);
    for (const VersionInfo& info : run.versions()) {
      if (info.state != State::committed && info.state != State::persisted) continue;
      const Version version = run.open(info.version);
      Contents contents;
      version.list("", [&](const BlockInfo& block) {
        contents["block " + block.key] = block_text(block.layout, version.get(block.key));
      });
      version.arrays("", [&](const ArrayInfo& about) {
        const Array array = version.array(about.name);
        array.boxes([&](const Box& box) {
          Bytes cells(cells_in(box) * size_of(about.type));
          require(array.read_with_gaps(box, {cells.data(), about.type}).empty(),
                  "a box covers its own cells");
          contents[box_name(about.name, box)] = block_text({about.type}, cells);
        });
      });
      print(name, info, contents);
    }
  }
}

/// Writes a version on two ranks, and keeps account of it without asking the store.
class Draft {
 public:
  Draft(const Run& run, VersionId id, const WriteOptions& options = {}, Contents base = {})
      : contents(std::move(base)),
        info{.version = id,
             .ranks = 2,
             .attributes = options.attributes,
             .step = options.step,
             .time = options.time,
             .base = options.base},
        run_(run) {
    for (const std::uint32_t rank : {0, 1})
      ranks_.push_back(run.begin(id, {rank, 2, "sample", 0, true}, options));
  }

  template <class Values>
  void put(const std::string& key, const Values& values, const std::vector<std::uint64_t>& shape = {}) {
    next().put(key, values, shape);
    contents["block " + key] =
        block_text({element_of<typename Values::value_type>(), shape}, std::as_bytes(std::span(values)));
  }

  /// A box of two dimensions, laid out in memory in `order`.
  template <class T>
  void put_box(const std::string& array, const Box& box, Order order) {
    const std::int64_t rows = box.count[0];
    const std::int64_t columns = box.count[1];
    std::vector<T> by_row(cells_in(box));
    std::vector<T> by_column(cells_in(box));
    for (std::int64_t at = 0; at < rows * columns; ++at) {
      const std::int64_t row = at / columns;
      const std::int64_t column = at % columns;
      by_row[at] = by_column[column * rows + row] =
          static_cast<T>((box.start[0] + row) * 1000 + column + static_cast<std::int64_t>(info.version));
    }
    next().put_box(array, box,
                   cells_within(box, box, std::as_const(order == Order::c ? by_row : by_column).data(),
                                type_of<T>(), order));
    contents[box_name(array, box)] = block_text({type_of<T>()}, std::as_bytes(std::span(by_row)));
  }

  void erase(const std::string& key) {
    next().erase(key);
    contents.erase("block " + key);
  }

  void erase_box(const std::string& array, const Box& box) {
    next().erase_box(array, box);
    contents.erase(box_name(array, box));
  }

  void commit() {
    const Commit first = ranks_[0].commit_async();
    ranks_[1].commit();
    first.wait();
  }

  void mark(const Marks& marks) {
    run_.mark(info.version, marks);
    info.unfit = marks.unfit.value_or(false);
    info.pinned = marks.pinned.value_or(false);
  }

  void report() const { print(run_.name(), info, contents); }

  Contents contents;
  VersionInfo info;

 private:
  Transaction& next() { return ranks_[turn_++ % 2]; }

  Run run_;
  std::vector<Transaction> ranks_;
  unsigned turn_ = 0;
};

std::string noise(std::size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

template <class T>
std::vector<T> field(std::size_t edge) {
  std::vector<T> values(edge * edge * edge);
  for (std::size_t at = 0; at < values.size(); ++at) {
    const auto along = [&](std::size_t stride) { return static_cast<double>(at / stride % edge) / 9; };
    values[at] = static_cast<T>(9000 * (2 + std::sin(along(1)) * std::cos(along(edge)) + along(edge * edge)));
  }
  return values;
}

/// Something for each codec.
void put_blocks(Draft& draft) {
  std::string text;
  for (int line = 0; line < 400; ++line) text += fmt::format("step {} has converged\n", line);
  draft.put("noise", noise(3000 + draft.info.version));
  draft.put("text", text);
  draft.put("field/f64", field<double>(10), {10, 10, 10});
  draft.put("field/f32", field<float>(12), {12, 12, 12});
  draft.put("field/i32", field<std::int32_t>(12), {12, 12, 12});
  draft.put("empty", std::string());
}

void write_blocks(const Run& run) {
  Draft first(run, 1, {.attributes = {{"solver", "flüssig"}}, .step = -3, .time = 0.125});
  put_blocks(first);
  first.put("several extents", std::string(65 * MiB, 'x') + "end");
  for (int i = 0; i < 2500; ++i) first.put(fmt::format("several pages/{}", i), std::to_string(i % 7));
  first.commit();
  run.persist(1);
  first.mark({.pinned = true});
  first.report();

  run.begin(2, {0, 1, "sample"}).abort();
  Draft nothing(run, 3, {.allow_empty = true});
  nothing.commit();
  run.persist(3);
  nothing.mark({.unfit = true});
  nothing.report();
  run.evict(3);
}

// Version 1 is pruned, but version 2 goes on using its bytes.
void write_on_bases(const Run& run) {
  Draft first(run, 1);
  put_blocks(first);
  first.put_box<double>("density", {{-8, 0}, {8, 16}}, Order::c);
  first.put_box<double>("density", {{0, 0}, {8, 16}}, Order::c);
  first.put_box<double>("density", {{8, 0}, {8, 16}}, Order::c);
  first.put_box<std::int32_t>("level", {{0, 0}, {300, 300}}, Order::fortran);
  first.commit();

  Draft second(run, 2, {.step = 20, .base = 1}, first.contents);
  second.erase("text");
  second.put("noise", noise(1500));
  second.erase_box("density", {{8, 0}, {8, 16}});
  second.put_box<double>("density", {{0, 0}, {8, 16}}, Order::c);
  second.commit();
  run.persist(2);
  require(run.prune({.keep_last = 1}).pruned == std::vector<VersionId>{1}, "the base is pruned");
  second.report();
}

// The last variable follows from the others.
void write_modelled(const Run& run) {
  constexpr std::size_t edge = 16;
  std::vector<double> values = field<double>(edge);
  const std::size_t cells = values.size();
  for (std::size_t at = 0; at < cells; ++at) values.push_back(std::sqrt(values[at]));
  for (std::size_t at = 0; at < cells; ++at) values.push_back(values[at] / values[cells + at]);
  Draft draft(run, 1);
  draft.put("state", values, {3, edge, edge, edge});
  draft.commit();
  run.persist(1);
  draft.report();
}

template <class T>
std::vector<std::complex<T>> wave() {
  std::vector<std::complex<T>> values;
  for (const T part : field<T>(12)) values.emplace_back(part, 1 / part);
  return values;
}

void write_types(const Run& run) {
  Draft draft(run, 1);
  draft.put("c64", wave<float>(), {12, 12, 12});
  draft.put("c128", wave<double>(), {12, 12, 12});
  draft.put("flags", std::array{true, false, true}, {3});
  draft.commit();
  run.persist(1);
  draft.report();
}

// Enough for a volume of the log, and for bundles in the catalog.
void write_many(const Run& run) {
  for (VersionId id = 1; id <= archive::volume_entries; ++id) {
    Draft draft(run, id);
    draft.put("id", std::to_string(id));
    draft.commit();
    run.persist(id);
    if (id % 50 == 0 || id == archive::volume_entries) draft.report();
  }
  run.prune({.keep_every = 50});
  run.set_retention(Retention{.keep_last = 1, .keep_every = 50});
}

void act(const std::string& action) {
  const Store store = Store::connect();
  if (action == "describe") return describe(store);
  if (action == "write-unpersisted") {
    // Uncompressed, it is large enough for the nodes to seal its files, and still small in the sample.
    Draft draft(Store::connect({.compress = false}).run("unpersisted"), 7);
    draft.put("large", noise(1000) + std::string(8 * MiB, 'y'));
    draft.put_box<float>("pressure", {{0, 0}, {16, 16}}, Order::fortran);
    draft.commit();
    return draft.report();
  }
  if (action != "write-persisted") fail(Errc::invalid, "say describe, write-persisted or write-unpersisted");
  write_many(store.run("many"));
  write_blocks(store.run("blocks"));
  write_on_bases(store.run("bases"));
  write_types(store.run("types"));
  write_modelled(Store::connect({.effort = StoreOptions::Effort::best}).run("modelled"));
}

}  // namespace
}  // namespace cairn

int main(int argc, char** argv) try {
  cairn::act(argc == 2 ? argv[1] : "");
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
