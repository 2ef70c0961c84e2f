// Lists that are longer than one message.
#include "api.hpp"

namespace {

TEST_F(Api, ErasesMoreArraysThanOneMessageCanName) {
  // So many entries are indexed in several ranges.
  constexpr std::size_t erased = 17'000;
  const std::string stem(1000, 'a');
  const Words cell{7};
  auto first = run.begin(1);
  for (const std::string& name : {stem + "7", std::string("kept")})
    first.put_box(name, {{0}, {1}}, {cell.data(), cairn::Type::u64});
  first.commit();

  auto second = run.begin(2, {}, {.base = 1});
  for (std::size_t array = 0; array < erased; ++array) second.erase_array(stem + std::to_string(array));
  second.commit();
  std::vector<std::string> arrays;
  run.open(2).arrays("", [&](const cairn::ArrayInfo& array) { arrays.push_back(array.name); });
  EXPECT_EQ(arrays, std::vector<std::string>{"kept"});
}

}  // namespace
