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

TEST_F(Api, EveryPutRecordsTheTypeOfItsNumbers) {
  const std::vector<double> reals(64, 1.5);
  auto tx = run.begin(1);
  tx.put("pointer", reals.data(), 512);
  tx.put_borrowed("borrowed", reals.data(), 512);
  tx.put("complex", std::vector<std::complex<double>>(32, {1.5, 1.5}));
  tx.put("vectors", std::vector<std::array<double, 2>>(32, {1.5, 1.5}));
  tx.put("raw", static_cast<const void*>(reals.data()), 512);
  tx.commit();
  const auto version = run.open(1);
  EXPECT_EQ(version.stat("raw")->layout.type, cairn::Type::bytes);
  for (const char* key : {"pointer", "borrowed", "complex", "vectors"}) {
    float wrong[64];
    EXPECT_THROW(version.get(key, 0, wrong, sizeof wrong), Invalid) << key;
    std::vector<double> right(64);
    version.get_many({{key, 0, right.data(), 512}});
    EXPECT_EQ(right, reals);
  }
}

TEST_F(Api, ComplexNumbersAreElementsOrPairsOfReals) {
  using cairn::Type;
  using Complex = std::complex<double>;
  const std::vector<Complex> waves{{1, 2}, {3, 4}, {5, 6}};
  auto tx = run.begin(1);
  tx.put("whole", waves, {3});
  tx.put("pairs", waves, {3, 2});
  tx.put_box("whole", {{0}, {3}}, {waves.data(), Type::c128});
  tx.put_box("pairs", {{0, 0}, {2, 3}}, {waves.data(), Type::f64, {8, 16}});
  tx.commit();
  const auto version = run.open(1);
  EXPECT_EQ(version.stat("whole")->layout.type, Type::c128);
  EXPECT_EQ(version.stat("pairs")->layout.type, Type::f64);
  for (const char* name : {"whole", "pairs"}) {
    std::vector<Complex> back(3);
    version.get(name, 0, back.data(), 48);
    EXPECT_EQ(back, waves);
    const auto gaps = version.array(name).read_with_gaps({{1}, {3}}, {back.data(), Type::c128});
    EXPECT_EQ(back, (std::vector<Complex>{{3, 4}, {5, 6}, {5, 6}}));
    EXPECT_EQ(gaps.at(0).start, cairn::Point{3});
    EXPECT_EQ(version.array(name).cell<Complex>({1}), waves[1]);
    EXPECT_THROW(version.array(name).cell<std::complex<float>>({1}), Invalid);
  }
  Complex shifted;
  EXPECT_THROW(version.get("whole", 8, shifted), Invalid);
}

TEST_F(Api, WholeElementsAreAlsoReadByTheirParts) {
  using cairn::Type;
  using Complex = std::complex<double>;
  using Reals = std::vector<double>;
  static_assert(cairn::element_of<Complex>() == Type::c128 && cairn::type_of<Complex>() == Type::bytes);
  static_assert(cairn::element_of<bool>() == Type::boolean && cairn::type_of<bool>() == Type::u8);
  const std::vector<Complex> waves{{1, 2}, {3, 4}};
  auto tx = run.begin(1);
  tx.put_box("psi", {{0, 0}, {2, 2}}, {waves.data(), Type::f64, {8, 16}});
  tx.commit();
  auto later = run.begin(2);
  later.put_box("psi", {{0}, {2}}, {waves.data(), Type::c128});
  later.put("flat", waves);
  later.put("shaped", waves, {2});
  later.put("flags", std::array{true, false});
  later.commit();

  const auto version = run.open(2);
  Reals flat(4), shaped(4), cells(4);
  std::array<std::uint8_t, 2> flags{};
  version.get_blocks({{"flat", {4}, {flat.data(), Type::f64}},
                      {"shaped", {2, 2}, {shaped.data(), Type::f64, {8, 16}}},
                      {"flags", {2}, {flags.data(), Type::u8}}});
  EXPECT_EQ(flat, (Reals{1, 2, 3, 4}));
  EXPECT_EQ(shaped, (Reals{1, 3, 2, 4}));
  EXPECT_EQ(flags[0], 1);
  EXPECT_THROW(version.get_blocks({{"flat", {2}, {flat.data(), Type::f64}}}), Invalid);

  const cairn::Array psi = version.array("psi");
  const auto gaps = psi.read_with_gaps({{0, 1}, {2, 2}}, {cells.data(), Type::f64, {8, 16}});
  EXPECT_EQ(cells, (Reals{3, 4, 0, 0}));
  EXPECT_EQ(gaps.at(0).start, (cairn::Point{0, 2}));
  EXPECT_THROW(psi.read({{0, 0}, {2, 2}}, {cells.data(), Type::f64}), Invalid);
  for (const std::int64_t part : {0, 1}) {
    Reals values;
    for (const cairn::Sample& sample : run.history("psi", {part, 1})) values.push_back(sample.value);
    EXPECT_EQ(values, Reals(2, part == 0 ? 3 : 4));
  }
}

TEST_F(Api, AWideFrameOfRealsMayEndInsideAComplexNumber) {
  constexpr std::int64_t count = 300'001;
  std::vector<double> pairs(2 * count);
  for (std::size_t i = 0; i < pairs.size(); ++i) pairs[i] = std::sin(1e-3 * static_cast<double>(i + 1));
  auto tx = cairn::Store::connect({.effort = cairn::StoreOptions::Effort::best}).run(run_name()).begin(1);
  tx.put("modes", pairs, {pairs.size()});
  tx.commit();
  std::vector<std::complex<double>> modes(2 * count);
  run.open(1).get_blocks(
      {{"modes", {count}, {modes.data(), cairn::Type::c128, {32}}, cairn::BlockRequest::Match::size}});
  for (std::size_t i = 0; i < pairs.size(); i += 2) ASSERT_EQ(modes[i], std::complex(pairs[i], pairs[i + 1]));
}

TEST_F(Api, AHistoryCallsNoCellUncoveredThatHasTheOtherFormOfComplexNumbers) {
  const std::array<double, 2> parts{1, 2};
  for (const cairn::VersionId id : {1, 2}) {
    auto tx = run.begin(id);
    id == 1 ? tx.put_box("z", {{0, 3}, {2, 1}}, {parts.data(), cairn::Type::f64})
            : tx.put_box("z", {{3}, {1}}, {static_cast<const void*>(parts.data()), cairn::Type::c128});
    tx.commit();
  }
  EXPECT_THROW(run.history("z", {3}), Invalid);
  EXPECT_THROW(run.history_many("z", {{{3}, {1}}}), Invalid);
  EXPECT_THROW(run.history_many("z", {{{0, 3}, {1, 1}}}), Invalid);
  EXPECT_TRUE(run.history("z", {3}, 2).at(0).covered);
  for (const cairn::Sample& sample : run.history("z", {1, 3})) EXPECT_EQ(sample.value, 2);
}

TEST_F(Api, OnlyZerosAndOnesAreReadAsBooleans) {
  auto tx = run.begin(1);
  tx.put("flags", std::array{true, false});
  tx.put("counts", std::vector<std::uint8_t>{1, 2});
  tx.commit();
  const auto version = run.open(1);
  EXPECT_EQ(version.stat("flags")->layout.type, cairn::Type::boolean);
  bool flag = false;
  version.get("counts", 0, flag);
  EXPECT_TRUE(flag);
  EXPECT_THROW(version.get("counts", 1, flag), Invalid);
}

TEST_F(Api, EveryCallSeesTheTypeOfItsMemory) {
  using cairn::Type;
  const std::vector<double> reals(64, 1.5);
  const cairn::Box box{{0}, {8}};
  float floats[64] = {};
  long double wide[32];
  auto tx = run.begin(1);
  tx.put("u", reals);
  EXPECT_THROW(tx.put_box("u", box, {floats, Type::f64}), Invalid);
  EXPECT_THROW(tx.put_box("untyped", box, {floats}), Invalid);
  tx.put_box("u", box, {reals.data(), Type::f64});
  tx.commit();

  const auto version = run.open(1);
  EXPECT_THROW(version.get_many({{"u", 0, floats, sizeof floats}}), Invalid);
  EXPECT_THROW(version.get_many({{"u", 0, floats, sizeof floats, Type::f64}}), Invalid);
  cairn::ReadRequest assigned{.key = "u", .size = sizeof floats};
  assigned.into = floats;
  EXPECT_THROW(version.get_many({assigned}), Invalid);
  EXPECT_THROW(version.get("u", 0, wide, sizeof wide), Invalid);
  double cells[2];
  EXPECT_THROW(version.get("u", 0, cells, 12), Invalid);
  for (const Type stated : {Type::bytes, Type::f64}) {
    EXPECT_THROW(version.get_blocks({{"u", {8}, {floats, stated}, cairn::BlockRequest::Match::part}}),
                 Invalid);
  }
  const cairn::Array array = version.array("u");
  EXPECT_THROW(array.read(box, {floats, Type::f64}), Invalid);
  EXPECT_THROW(array.read(box, cairn::cells_within(box, box, floats, Type::f64, cairn::Order::c)), Invalid);
}

TEST_F(Api, MemoryThatCanBeReadIntoCanBePutAndKeepsItsType) {
  using cairn::Type;
  double memory[] = {0, 1, 2, 3, 4, 5};
  const cairn::Box row{{1, 0}, {1, 2}};
  const cairn::Box held{{0, 0}, {3, 2}};
  const auto as = [&](Type type) {
    return cairn::cells_within(row, held, memory, type, cairn::Order::fortran);
  };
  auto tx = run.begin(1);
  EXPECT_THROW(tx.put_box("u", row, as(Type::i64)), Invalid);
  tx.put_box("u", row, as(Type::f64));
  tx.commit();
  std::vector<double> read(2);
  run.open(1).array("u").read(row, {read.data(), Type::f64});
  EXPECT_EQ(read, (std::vector<double>{1, 4}));
}

TEST_F(Api, NumbersThatAreHeldAsBytesAreNotTakenForOthers) {
  const std::vector<long double> wide{1.5L, 2.5L};
  const cairn::Box row{{0, 0}, {1, 32}};
  const cairn::Box untyped_row{{-1, 0}, {1, 32}};
  auto tx = run.begin(1);
  tx.put("wide", wide);
  tx.put("untyped", static_cast<const void*>(wide.data()), 32);
  tx.put_box("wide", row, {wide.data()});
  tx.put_box("mixed", row, {wide.data()});
  tx.put_box("mixed", untyped_row, {static_cast<const void*>(wide.data())});
  tx.commit();

  const auto version = run.open(1);
  double doubles[4];
  __int128_t integers[2];
  EXPECT_THROW(version.get("wide", 0, doubles, sizeof doubles), Invalid);
  EXPECT_THROW(version.get("wide", 0, integers, sizeof integers), Invalid);
  EXPECT_THROW(version.get_blocks({{"wide", {32}, {integers}}}), Invalid);
  for (const char* name : {"wide", "mixed"}) EXPECT_THROW(version.array(name).read(row, {integers}), Invalid);
  std::vector<long double> back(2);
  EXPECT_THROW(version.get("wide", 8, back.data(), 16), Invalid);
  const auto take = [&] { return std::exchange(back, std::vector<long double>(2)); };
  for (const char* key : {"wide", "untyped"}) {
    version.get(key, 0, back.data(), 32);
    EXPECT_EQ(take(), wide);
    version.get(key, 0, static_cast<void*>(back.data()), 32);
    EXPECT_EQ(take(), wide);
    version.get_blocks({{key, {32}, {back.data()}}});
    EXPECT_EQ(take(), wide);
  }
  for (const cairn::Box& box : {row, untyped_row}) {
    version.array("mixed").read(box, {back.data()});
    EXPECT_EQ(take(), wide);
  }
}

TEST_F(Api, APutNeverSavesTheAddressesOfViews) {
  struct Text {  // The standard library's views do not compile: see tests/installed/cpp.sh.
    const char* data() const { return text.data(); }
    std::size_t size() const { return text.size(); }
    std::string_view text;
  };
  auto tx = run.begin(1);
  EXPECT_THROW(tx.put("views", std::vector<Text>{{"one"}, {"two"}}), Invalid);
  tx.put("arrays", std::vector<std::array<double, 2>>{{1, 2}});
  tx.commit();
}

TEST_F(Api, AnOptionalIsNotTakenForNumbers) {
  std::optional<double> maybe = 3;
  auto tx = run.begin(1);
  tx.put("numbers", std::vector<double>{1, 0});
  tx.put("maybe", &maybe, sizeof maybe);
  tx.commit();
  maybe.reset();
  EXPECT_THROW(run.open(1).get("numbers", 0, maybe), Invalid);
  run.open(1).get("maybe", 0, maybe);
  EXPECT_EQ(maybe, 3);
}

TEST_F(Api, AReadOfAnArrayFillsAllItsMemoryOrFails) {
  const std::vector<std::uint32_t> cells{1, 2, 3, 4, 5, 6, 7, UINT32_MAX};
  auto tx = run.begin(1);
  tx.put_box("u", {{0}, {8}}, {cells.data(), cairn::Type::u32});
  tx.commit();
  const cairn::Array array = run.open(1).array("u");
  std::vector<std::int32_t> memory(12, -7);
  const cairn::RegionRequest request{{{-5}, {12}}, {memory.data(), cairn::Type::i32}};
  EXPECT_THROW(array.read(request.region, request.into), cairn::NotFound);
  EXPECT_THROW(array.read_many({request}), cairn::NotFound);
  EXPECT_EQ(array.read_with_gaps(request.region, request.into).at(0).count, cairn::Point{5});
  EXPECT_EQ(memory, (std::vector<std::int32_t>{-7, -7, -7, -7, -7, 1, 2, 3, 4, 5, 6, 7}));
  EXPECT_THROW(array.read({{0}, {8}}, request.into), Invalid);
}
