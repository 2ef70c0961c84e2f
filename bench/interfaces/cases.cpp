// The cases of ratios.py in C++, which the other interfaces are measured against.
#include <cairn/cairn.hpp>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <utility>

namespace {

template <class Work>
void timed(const char* name, Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  std::printf("%s %f\n", name,
              std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
}

struct Cases {
  cairn::Run run;
  std::int64_t blocks, nz, ny, nx, values = nz * ny * nx;
  std::vector<double> data = std::vector<double>(blocks * values), back = data;
  std::vector<std::string> keys{};

  /// Clears what it has checked.
  void check(std::int64_t from, std::int64_t count) {
    if (!std::equal(&data[from], &data[from] + count, &back[from])) throw std::runtime_error("wrong values");
    std::fill_n(&back[from], count, 0);
  }

  std::int64_t row(std::int64_t i, std::int64_t z, std::int64_t y) const {
    return i * values + (z * ny + y) * nx + 1;
  }

  void check_interiors() {
    for (std::int64_t i = 0; i < blocks; ++i)
      for (std::int64_t z = 1; z < nz - 1; ++z)
        for (std::int64_t y = 1; y < ny - 1; ++y) check(row(i, z, y), nx - 2);
  }

  template <class Put>
  void write(const char* name, cairn::VersionId id, Put put) {
    timed(name, [&] {
      auto transaction = run.begin(id);
      for (std::int64_t i = 0; i < blocks; ++i) put(transaction, i);
      transaction.commit();
    });
  }

  void dense() {
    const std::size_t bytes = values * 8;
    const cairn::Layout layout{cairn::Type::f64, {std::uint64_t(nz), std::uint64_t(ny), std::uint64_t(nx)}};
    write("put", 2,
          [&](auto& transaction, auto i) { transaction.put(keys[i], &data[i * values], bytes, layout); });
    timed("get_many", [&] {
      std::vector<cairn::ReadRequest> requests;
      requests.reserve(blocks);
      for (std::int64_t i = 0; i < blocks; ++i) requests.push_back({keys[i], 0, &back[i * values], bytes});
      run.open(2).get_many(requests);
    });
    check(0, blocks * values);
    timed("get", [&] {
      const auto version = run.open(2);
      for (std::int64_t i = 0; i < blocks; ++i) version.get(keys[i], 0, &back[i * values], bytes);
    });
    check(0, blocks * values);
  }

  void sections() {
    const cairn::Point count{nz - 2, ny - 2, nx - 2}, strides{ny * nx * 8, nx * 8, 8};
    const cairn::Layout layout{cairn::Type::f64, {count.begin(), count.end()}};
    write("put_section", 3, [&](auto& transaction, auto i) {
      transaction.put_cells(keys[i], count, {&data[row(i, 1, 1)], cairn::Type::f64, strides}, layout);
    });
    timed("get_sections", [&] {
      std::vector<cairn::BlockRequest> requests;
      requests.reserve(blocks);
      for (std::int64_t i = 0; i < blocks; ++i)
        requests.push_back({keys[i], count, {&back[row(i, 1, 1)], cairn::Type::f64, strides}});
      run.open(3).get_blocks(requests);
    });
    check_interiors();
  }

  void boxes() {
    const cairn::Point strides{ny * nx * 8, nx * 8, 8};
    const auto box = [&](std::int64_t i) {
      return cairn::Box{{i * (nz - 2), 0, 0}, {nz - 2, ny - 2, nx - 2}};
    };
    write("put_box", 4, [&](auto& transaction, auto i) {
      transaction.put_box("field", box(i), {&data[row(i, 1, 1)], cairn::Type::f64, strides});
    });
    timed("read_boxes", [&] {
      std::vector<cairn::RegionRequest> requests;
      requests.reserve(blocks);
      for (std::int64_t i = 0; i < blocks; ++i)
        requests.push_back({box(i), {&back[row(i, 1, 1)], cairn::Type::f64, strides}});
      run.open(4).array("field").read_many(requests);
    });
    check_interiors();
    std::unique_ptr<double[]> fresh;  // As Python's result is.
    timed("read_array", [&] {
      fresh.reset(new double[data.size()]);
      const cairn::Box whole{{0, 0, 0}, {blocks * (nz - 2), ny - 2, nx - 2}};
      run.open(4).array("field").read(whole, {fresh.get(), cairn::Type::f64});
    });
    for (std::int64_t at = 0; at < blocks * (nz - 2) * (ny - 2); ++at) {
      const double* saved =
          &data[row(at / (ny - 2) / (nz - 2), 1 + at / (ny - 2) % (nz - 2), 1 + at % (ny - 2))];
      if (!std::equal(saved, saved + nx - 2, &fresh[at * (nx - 2)])) throw std::runtime_error("wrong values");
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 7) return 2;
  std::optional<cairn::Run> run;
  timed("connect", [&] {
    run = cairn::Store::connect().run(argv[1]);
    run->newest();
  });
  Cases cases{*run, std::stoll(argv[3]), std::stoll(argv[4]), std::stoll(argv[5]), std::stoll(argv[6])};
  if (!std::ifstream(argv[2]).read(reinterpret_cast<char*>(cases.data.data()),
                                   cases.blocks * cases.values * 8))
    return 2;
  for (std::int64_t i = 0; i < cases.blocks; ++i)
    cases.keys.push_back("block/" + std::to_string(1000000 + i));
  cases.run.begin(1).commit();
  cases.dense();
  cases.sections();
  cases.boxes();
}
