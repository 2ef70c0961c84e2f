// The fixture of the tests that run against the cluster that CAIRN_CONFIG names.
#pragma once

#include <gtest/gtest.h>
#include <cairn/cairn.hpp>

using namespace std::chrono_literals;
using Words = std::vector<std::uint64_t>;
constexpr std::size_t MiB = std::size_t{1} << 20;

inline std::string run_name() { return testing::UnitTest::GetInstance()->current_test_info()->name(); }

/// The word at a position of an endless sequence that does not compress.
inline std::uint64_t noise(std::uint64_t position) {
  std::uint64_t word = (position + 1) * 0x9e3779b97f4a7c15;
  word = (word ^ (word >> 31)) * 0xbf58476d1ce4e5b9;
  return word ^ (word >> 29);
}

inline Words noise(std::uint64_t first, std::size_t count) {
  Words words(count);
  for (auto& word : words) word = noise(first++);
  return words;
}

inline Words read_words(const cairn::Version& version, const std::string& key) {
  Words words(version.stat(key).value().size / 8);
  version.get(key, 0, words.data(), words.size() * 8);
  return words;
}

inline std::vector<std::string> keys(const cairn::Version& version, const std::string& prefix) {
  std::vector<std::string> found;
  version.list(prefix, [&](const cairn::BlockInfo& block) { found.push_back(block.key); });
  return found;
}

class Api : public testing::Test {
 protected:
  cairn::Store store = cairn::Store::connect();
  cairn::Run run = store.run(run_name());

  void evict(cairn::VersionId version) {
    ASSERT_TRUE(run.persist(version));
    run.evict(version);
  }
};
