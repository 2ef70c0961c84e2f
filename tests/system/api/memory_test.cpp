// A put saves exactly the caller's values, and a read fills exactly the caller's memory.
#include "api.hpp"

#include <array>
#include <bit>
#include <cfenv>
#include <span>

namespace {

using cairn::Invalid;

/// A part of a matrix that is stored by columns, with the accessors of Eigen's views.
struct MatrixView {
  using value_type = double;

  const double* data() const { return first; }
  std::ptrdiff_t size() const { return rows * columns; }
  std::ptrdiff_t innerSize() const { return rows; }           // NOLINT(readability-identifier-naming)
  std::ptrdiff_t outerSize() const { return columns; }        // NOLINT(readability-identifier-naming)
  static std::ptrdiff_t innerStride() { return 1; }           // NOLINT(readability-identifier-naming)
  std::ptrdiff_t outerStride() const { return column_step; }  // NOLINT(readability-identifier-naming)

  const double* first;
  std::ptrdiff_t rows, columns, column_step;
};

struct Backwards {
  using value_type = double;

  const double* data() const { return values.data(); }
  std::size_t size() const { return values.size(); }
  auto begin() const { return values.rbegin(); }

  std::span<const double> values;
};

TEST_F(Api, AViewWithGapsIsNotTakenForItsFirstElements) {
  const std::array<double, 6> matrix{1, 2, 3, 4, 5, 6};
  auto tx = run.begin(1);
  EXPECT_THROW(tx.put("row", MatrixView{matrix.data(), 1, 3, 2}), Invalid);
  EXPECT_THROW(tx.put("backwards", Backwards{matrix}), Invalid);
  tx.put("columns", MatrixView{&matrix[2], 2, 2, 2});
  tx.commit();
  std::array<double, 4> columns{};
  run.open(1).get("columns", 0, columns);
  EXPECT_EQ(columns, (std::array<double, 4>{3, 4, 5, 6}));
}

TEST_F(Api, AReadIntoASpanFillsItsElements) {
  const Words saved = noise(0, 64);
  auto tx = run.begin(1);
  tx.put("words", std::span(saved));
  tx.commit();
  Words memory(63);
  std::span span(memory);
  run.open(1).get("words", 8, span);
  EXPECT_EQ(memory, noise(1, 63));
  std::span<const std::uint64_t> constant(memory);
  EXPECT_THROW(run.open(1).get("words", 0, constant), Invalid);
  std::array<double, 2> reals{};
  std::span other_type(reals);
  EXPECT_THROW(run.open(1).get("words", 0, other_type), Invalid);
}

TEST_F(Api, AStreamsSourceCannotPutOrCommit) {
  const Words saved = noise(0, MiB / 8);
  auto rest = std::as_bytes(std::span(saved));
  auto tx = run.begin(1);
  tx.put_stream("stream", [&](void* into, std::size_t capacity) {
    if (rest.size() == MiB / 2) {
      EXPECT_THROW(tx.put("inner", std::string("inner")), Invalid);
      EXPECT_THROW(tx.put_stream("inner", [](void*, std::size_t) { return 0U; }), Invalid);
      EXPECT_THROW(tx.put_box("inner", {{0}, {1}}, {saved.data(), cairn::Type::u64}), Invalid);
      EXPECT_THROW(tx.commit_async(), Invalid);
      tx.advance();
    }
    const std::size_t size = std::min({capacity, rest.size(), std::size_t{4096}});
    std::ranges::copy(rest.first(size), static_cast<std::byte*>(into));
    rest = rest.subspan(size);
    return size;
  });
  tx.put("after", saved);
  tx.commit();
  EXPECT_EQ(keys(run.open(1), ""), (std::vector<std::string>{"after", "stream"}));
  EXPECT_TRUE(read_words(run.open(1), "stream") == saved);
}

TEST_F(Api, AHistoryKeepsClearOfTheHostsTraps) {
  const std::uint32_t signalling = 0x7fa00000;
  auto tx = run.begin(1);
  tx.put_box("u", {{0}, {1}}, {static_cast<const void*>(&signalling), cairn::Type::f32});
  tx.commit();
  feenableexcept(FE_INVALID);
  const std::vector<cairn::Sample> samples = run.history("u", {0});
  fedisableexcept(FE_INVALID);
  EXPECT_EQ(std::bit_cast<std::uint64_t>(samples.at(0).value), 0x7ffc000000000000);
}

}  // namespace
