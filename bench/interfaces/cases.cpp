// The cases of languages.py in C++, which the other languages are measured against.
#include <cairn/cairn.hpp>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <utility>

namespace {

using Values = std::vector<double>;
constexpr std::size_t total = std::size_t{1} << 26;
constexpr std::size_t bulk_blocks = 8, bulk_values = total / bulk_blocks;
constexpr std::size_t small_blocks = 200000, small_values = 32;
constexpr std::int64_t boxes = 1024, side = 32, held = side + 2, held_values = held * held * held;

template <class Work>
void timed(const char* name, Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  std::printf("%s %f\n", name,
              std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
}

/// Calls `visit` with the offset of each row in a box's interior.
template <class Visit>
void for_rows(std::int64_t box, Visit visit) {
  for (std::int64_t z = 1; z <= side; ++z)
    for (std::int64_t y = 1; y <= side; ++y) visit(box * held_values + (z * held + y) * held + 1);
}

struct Cases {
  cairn::Run run = cairn::Store::connect().run("interfaces");
  Values data = Values(total);
  Values back = Values(total);
  std::vector<std::string> keys;

  /// Clears what it has checked.
  void check(std::size_t from, std::size_t count) {
    if (!std::equal(&data[from], &data[from] + count, &back[from])) throw std::runtime_error("wrong values");
    std::fill_n(&back[from], count, 0);
  }

  void check_interiors() {
    for (std::int64_t i = 0; i < boxes; ++i) for_rows(i, [&](std::int64_t at) { check(at, side); });
  }

  template <class Put>
  void write(const char* name, cairn::VersionId id, std::size_t count, Put put) {
    timed(name, [&] {
      auto transaction = run.begin(id);
      for (std::size_t i = 0; i < count; ++i) put(transaction, i);
      transaction.commit();
    });
  }

  void get_each(const char* name, cairn::VersionId id, std::size_t count, std::size_t values) {
    timed(name, [&] {
      const auto version = run.open(id);
      for (std::size_t i = 0; i < count; ++i) version.get(keys[i], 0, &back[i * values], values * 8);
    });
    check(0, count * values);
  }

  void bulk() {
    write("bulk_write", 2, bulk_blocks, [&](auto& transaction, std::size_t i) {
      transaction.put(keys[i], &data[i * bulk_values], bulk_values * 8, {cairn::Type::f64, {128, 256, 256}});
    });
    get_each("bulk_read", 2, bulk_blocks, bulk_values);
  }

  void small() {
    write("small_write", 3, small_blocks, [&](auto& transaction, std::size_t i) {
      transaction.put(keys[i], &data[i * small_values], small_values * 8, {cairn::Type::f64, {small_values}});
    });
    timed("small_read_many", [&] {
      std::vector<cairn::ReadRequest> requests;
      requests.reserve(small_blocks);
      for (std::size_t i = 0; i < small_blocks; ++i)
        requests.push_back({keys[i], 0, &back[i * small_values], small_values * 8});
      run.open(3).get_many(requests);
    });
    check(0, small_blocks * small_values);
    timed("small_read_queued", [&] {
      auto queue = run.open(3).queue();
      for (std::size_t n = 0; n < small_blocks; ++n) {
        const std::size_t i = n * 7919 % small_blocks;
        queue.get(keys[i], 0, &back[i * small_values], small_values * 8);
      }
      queue.wait();
    });
    check(0, small_blocks * small_values);
    get_each("small_read_each", 3, small_blocks, small_values);
  }

  /// C++ has no strided put, so it copies as an application would.
  void sections() {
    Values dense(side * side * side);
    write("section_write", 4, boxes, [&](auto& transaction, std::size_t i) {
      auto to = dense.begin();
      for_rows(i, [&](std::int64_t at) { to = std::copy_n(&data[at], side, to); });
      transaction.put(keys[i], dense, {side, side, side});
    });
    timed("section_read", [&] {
      std::vector<cairn::BlockRequest> requests;
      requests.reserve(boxes);
      for (std::int64_t i = 0; i < boxes; ++i) {
        double* first = &back[i * held_values + (held + 1) * held + 1];
        requests.push_back(
            {keys[i], {side, side, side}, {first, cairn::Type::f64, {held * held * 8, held * 8, 8}}});
      }
      run.open(4).get_blocks(requests);
    });
    check_interiors();
  }

  void arrays() {
    const auto box = [](std::int64_t i) { return cairn::Box{{i * side, 0, 0}, {side, side, side}}; };
    const auto cells = [&](std::int64_t i, auto* values) {
      return cairn::cells_within(box(i), {{i * side - 1, -1, -1}, {held, held, held}},
                                 values + i * held_values, cairn::Type::f64, cairn::Order::c);
    };
    write("box_write", 5, boxes, [&](auto& transaction, std::size_t i) {
      transaction.put_box("field", box(i), cells(i, std::as_const(data).data()));
    });
    timed("box_read", [&] {
      std::vector<cairn::RegionRequest> requests;
      requests.reserve(boxes);
      for (std::int64_t i = 0; i < boxes; ++i) requests.push_back({box(i), cells(i, back.data())});
      run.open(5).array("field").read_many(requests);
    });
    check_interiors();
  }
};

}  // namespace

int main(int argc, char** argv) {
  Cases cases;
  if (argc != 2 || !std::ifstream(argv[1]).read(reinterpret_cast<char*>(cases.data.data()), total * 8))
    return 2;
  for (std::size_t i = 0; i < small_blocks; ++i) cases.keys.push_back("block/" + std::to_string(1000000 + i));
  cases.run.begin(1).commit();
  cases.bulk();
  cases.small();
  cases.sections();
  cases.arrays();
}
