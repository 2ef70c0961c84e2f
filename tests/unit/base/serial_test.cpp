#include <gtest/gtest.h>

#include <random>

#include "unit/base/serial_sample.hpp"

namespace cairn::serial::test {
namespace {

using namespace std::string_view_literals;

class Generator {
 public:
  explicit Generator(unsigned seed) : random_(seed) {}

  /// Of any length in bits, so that every size of varint turns up.
  template <class T = std::uint64_t>
  T number() {
    const std::uint64_t bits = random_();
    return static_cast<T>(bits >> below(64));
  }
  std::size_t below(std::size_t limit) { return random_() % limit; }

  std::string text() {
    std::string made(below(2) == 0 ? below(4) : below(200), '\0');
    for (char& letter : made) letter = static_cast<char>(random_());
    return made;
  }
  Leaf leaf() { return {number<std::uint8_t>(), text()}; }

  Sample sample() {
    Sample made{below(2) == 0,   number<std::uint16_t>(), number(),
                number<TxnId>(), Millis(number() / 2),    {number<Errc>(), text()}};
    if (below(2) == 0) made.maybe = leaf();
    for (auto count = below(4); count > 0; --count) made.leaves.push_back(leaf());
    for (auto count = below(4); count > 0; --count)
      made.table[text()].resize(below(3), number<std::uint32_t>());
    made.pair = {number<std::uint32_t>(), text()};
    if (below(2) == 0) made.choice = number();
    if (below(3) == 0) made.choice = leaf();
    return made;
  }

 private:
  std::mt19937_64 random_;
};

TEST(Serial, TheBytesOfStoredRecordsNeverChange) {
  const Sample sample{true,       300,          0,       TxnId::none, 2ms, {Errc::lost, "x"}, Leaf{},
                      {{7, "a"}}, {{"k", {5}}}, {6, ""}, Leaf{}};
  const auto bytes =
      "\x1e\1\xac\2\0\0\2"
      "\3\x09\1x"
      "\1\2\0\0"
      "\1\3\7\1a"
      "\1\1k\1\5"
      "\6\0"
      "\2\2\0\0"sv;
  EXPECT_EQ(encode(sample), bytes);
  EXPECT_EQ(decode<Sample>(bytes), sample);
}

TEST(Serial, AWideNumberReadsWhatANarrowOneWrote) {
  EXPECT_EQ(encode(Uint128{UINT64_MAX}), encode(std::uint64_t{UINT64_MAX}));
  const std::string widest = encode(~Uint128{0});
  EXPECT_TRUE(decode<Uint128>(widest) == ~Uint128{0});
  EXPECT_THROW(decode<std::uint64_t>(widest), Corrupt);
  EXPECT_THROW(decode<Uint128>(widest.substr(0, widest.size() - 1) + '\4'), Corrupt);
}

TEST(Serial, RandomRecordsComeBackAndNoPrefixPassesForOne) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    Generator generator(seed);
    const Sample sample = generator.sample();
    const std::string bytes = encode(sample);
    ASSERT_EQ(decode<Sample>(bytes), sample) << "seed " << seed;
    ASSERT_THROW(decode<Sample>(bytes + '\0'), Corrupt) << "seed " << seed;
    for (int i = 0; i < 20; ++i)
      ASSERT_THROW(decode<Sample>(bytes.substr(0, generator.below(bytes.size()))), Corrupt)
          << "seed " << seed;
  }
}

TEST(Serial, DamagedBytesGiveCorruptOrARecordThatEncodes) {
  int refused = 0;
  for (unsigned seed = 0; seed < 3000; ++seed) {
    Generator generator(seed);
    std::string bytes = encode(generator.sample());
    bytes[generator.below(bytes.size())] = generator.number<char>();
    auto got = attempt([&] { return decode<Sample>(bytes); });
    if (got.ok()) {
      ASSERT_EQ(decode<Sample>(encode(got.value())), got.value()) << "seed " << seed;
    } else {
      ASSERT_EQ(got.code(), Errc::corrupt) << "seed " << seed;
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

struct NewerLeaf {
  std::uint8_t small = 0;
  std::string text;
  std::uint32_t added = 9;
};

TEST(Serial, AFieldMayBeAddedAtTheEnd) {
  const std::vector<Leaf> old = {{1, "a"}, {2, "b"}};
  EXPECT_EQ(decode<std::vector<Leaf>>(encode(std::vector<NewerLeaf>{{1, "a", 3}, {2, "b", 4}})), old);
  const auto newer = decode<std::vector<NewerLeaf>>(encode(old));
  ASSERT_EQ(newer.size(), 2U);
  EXPECT_EQ(newer[1].text, "b");
  EXPECT_EQ(newer[1].added, 9U);
}

TEST(Serial, ValuesThatDoNotFitAreCorrupt) {
  EXPECT_EQ(decode<std::uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
  EXPECT_THROW(decode<std::uint64_t>(std::string(9, '\xff') + '\2'), Corrupt);
  EXPECT_THROW(decode<std::uint64_t>(std::string(10, '\x80') + '\0'), Corrupt);
  EXPECT_THROW(decode<std::uint8_t>(encode(256U)), Corrupt);
  EXPECT_THROW(decode<Errc>(encode(256U)), Corrupt);
  EXPECT_THROW(decode<bool>("\2"), Corrupt);
  EXPECT_THROW(decode<Millis>(encode(UINT64_MAX)), Corrupt);
  EXPECT_THROW(decode<std::optional<bool>>("\2\1"), Corrupt);
  EXPECT_THROW(decode<decltype(Sample::choice)>("\3\0"sv), Corrupt);
}

TEST(Serial, AHugeCountIsRefusedBeforeAnythingIsAllocated) {
  const std::string count = encode(std::uint64_t{1} << 60);
  EXPECT_THROW(decode<std::string>(count), Corrupt);
  EXPECT_THROW(decode<std::vector<Leaf>>(count), Corrupt);
  EXPECT_THROW(decode<decltype(Sample::table)>(count), Corrupt);
}

TEST(Serial, ASetIsAListInOrder) {
  using Set = std::set<std::uint32_t>;
  EXPECT_EQ(encode(Set{300, 2}), encode(std::vector{2U, 300U}));
  EXPECT_EQ(decode<Set>(encode(std::vector{300U, 2U, 300U})), (Set{2, 300}));
}

TEST(Serial, DurationsRunFromZeroToForever) {
  EXPECT_EQ(decode<Millis>(encode(-5ms)), 0ms);
  EXPECT_EQ(decode<Millis>(encode(Millis::max())), Millis::max());
}

}  // namespace
}  // namespace cairn::serial::test
