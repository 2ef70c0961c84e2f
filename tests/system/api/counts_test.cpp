// Lists that are longer than one message.
#include "api.hpp"

namespace {

TEST_F(Api, ErasesAsManyArraysAsAVersionCanName) {
  constexpr std::size_t erased = 4'000;
  const std::string stem(1000, 'a');
  const Words cell{7};
  auto first = run.begin(1);
  const auto put = [&](const std::string& name) {
    first.put_box(name, {{0}, {1}}, {cell.data(), cairn::Type::u64});
  };
  put("kept");
  for (std::size_t array = 0; array < erased; ++array) put(stem + std::to_string(array));
  first.commit();

  auto second = run.begin(2, {}, {.base = 1});
  for (std::size_t array = 0; array < erased; ++array) second.erase_array(stem + std::to_string(array));
  // So many entries are indexed in several ranges.
  for (int block = 0; block < 13'000; ++block) second.put(stem + std::to_string(block), cell);
  second.commit();
  std::vector<std::string> arrays;
  run.open(2).arrays("", [&](const cairn::ArrayInfo& array) { arrays.push_back(array.name); });
  EXPECT_EQ(arrays, std::vector<std::string>{"kept"});
}

}  // namespace
