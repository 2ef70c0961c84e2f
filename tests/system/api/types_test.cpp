// Typed reads and writes never take one type's bytes for another's.
#include <array>
#include <complex>

#include "api.hpp"

using cairn::Invalid;

TEST_F(Api, TypedReadsRefuseAnotherType) {
  auto tx = run.begin(1);
  tx.put("reals", std::vector<float>(8, 1.5F));
  tx.commit();
  const auto version = run.open(1);
  const auto refused = [&](auto cell, std::uint64_t offset = 0) {
    EXPECT_THROW(version.get("reals", offset, cell), Invalid) << typeid(cell).name();
  };
  enum class Colour : std::int32_t {};
  refused(0.0);
  refused(0.0L);
  refused(std::int32_t{});
  refused(std::uint8_t{});
  refused(Colour{});
  refused(std::array<double, 2>{});
  refused(std::complex<double>{});
  refused(0.0F, 1);
  double doubles[2] = {};
  EXPECT_THROW(version.get("reals", 0, doubles), Invalid);
  EXPECT_THROW(version.get("reals", 0, doubles, sizeof doubles), Invalid);

  std::complex<float> pair;
  version.get("reals", 4, pair);
  EXPECT_EQ(pair, std::complex(1.5F, 1.5F));
  std::array<std::uint8_t, 3> raw{};
  version.get("reals", 1, raw);
  EXPECT_EQ(raw[2], 0x3f);
}

TEST_F(Api, IntegersOfTheOtherSignAreReadOnlyIfTheyFit) {
  auto tx = run.begin(1);
  tx.put("signed", std::vector<std::int32_t>{7, 8, -1});
  tx.commit();
  const auto version = run.open(1);
  std::uint32_t cell = 0;
  version.get("signed", 0, cell);
  EXPECT_EQ(cell, 7U);
  EXPECT_THROW(version.get("signed", 8, cell), Invalid);

  std::array<std::uint32_t, 4> spaced{};
  cairn::BlockRequest request{
      "signed", {2}, {spaced.data(), cairn::Type::u32, {8}}, cairn::BlockRequest::Match::part};
  version.get_blocks({request});
  EXPECT_EQ(spaced[2], 8U);
  request.offset = 4;
  EXPECT_THROW(version.get_blocks({request}), Invalid);
}

TEST_F(Api, APutRefusesALayoutOfAnotherType) {
  const std::vector<float> reals(4, 1.5F);
  auto tx = run.begin(1);
  EXPECT_THROW(tx.put("copied", reals.data(), 16, {cairn::Type::f64}), Invalid);
  EXPECT_THROW(tx.put_borrowed("borrowed", reals.data(), 16, {cairn::Type::i32}), Invalid);
  tx.put("right", reals.data(), 16, {cairn::Type::f32});
  tx.commit();
  EXPECT_EQ(keys(run.open(1), ""), std::vector<std::string>{"right"});
}
