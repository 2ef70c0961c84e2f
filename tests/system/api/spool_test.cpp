// Versions that go through a spool: every kind of put, every end, and what stays in memory afterwards.
#include "api.hpp"

#include <unistd.h>

#include <cstring>
#include <fstream>

namespace {

/// Every other frame compresses.
Words patchy(std::uint64_t first, std::size_t count) {
  Words words = noise(first, count);
  for (std::size_t i = 0; i < count; ++i) words[i] = i / 40'000 % 2 == 0 ? words[i] : first + i;
  return words;
}

/// The memory that a put has copied is changed at once.
void put_each_kind(cairn::Transaction& tx, const Words& saved) {
  const auto rows = static_cast<std::int64_t>(saved.size() / 1024);
  Words memory = saved;
  tx.put("copied", memory, {saved.size() / 1024, 1024});
  tx.put("small", memory.data(), 800);
  tx.put_borrowed("borrowed", saved.data(), saved.size() * 8);
  tx.put_box("gaps", {{0, 0}, {rows, 1000}}, {memory.data(), cairn::Type::u64, {1024 * 8, 8}});
  std::size_t at = 0;
  tx.put_stream("streamed", [&](void* into, std::size_t capacity) {
    const std::size_t size = std::min({capacity, memory.size() * 8 - at, std::size_t{100'000}});
    std::memcpy(into, memory.data() + std::exchange(at, at + size) / 8, size);
    return size;
  });
  std::ranges::fill(memory, 0);
}

void expect_each_kind(const cairn::Version& version, const Words& saved) {
  for (const char* key : {"copied", "borrowed", "streamed"})
    EXPECT_TRUE(read_words(version, key) == saved) << key;
  EXPECT_EQ(read_words(version, "small"), Words(saved.begin(), saved.begin() + 100));
  Words memory = saved;
  for (std::size_t row = 0; row < saved.size(); row += 1024) std::fill_n(&memory[row], 1000, 0);
  version.array("gaps").read({{0, 0}, {static_cast<std::int64_t>(saved.size() / 1024), 1000}},
                             {memory.data(), cairn::Type::u64, {1024 * 8, 8}});
  EXPECT_TRUE(memory == saved);
}

TEST(Spool, EveryKindOfPutKeepsItsBytesHoweverTheLastVersionEnded) {
  const cairn::Run run =
      cairn::Store::connect({.memory_bytes = 24 * MiB, .threads = 3, .spool = testing::TempDir()})
          .run(run_name());
  const auto put = [&](cairn::VersionId version, const Words& saved) {
    auto tx = run.begin(version);
    put_each_kind(tx, saved);
    return tx;
  };
  const Words first = patchy(1, MiB / 2);
  const Words second = patchy(2, MiB / 2);
  put(1, first).abort();
  const cairn::Commit commit = put(2, second).commit_async();
  put(3, first).commit();  // Its puts took it for one in the background.
  commit.wait();
  expect_each_kind(run.open(2), second);
  expect_each_kind(run.open(3), first);
}

std::size_t resident_bytes() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * getpagesize();
}

TEST(Spool, TheHandleOfACommitKeepsNoBuffers) {
  const cairn::Run run = cairn::Store::connect({.threads = 4}).run(run_name());
  Words saved(MiB / 4);
  for (std::size_t i = 0; i < saved.size(); ++i) saved[i] = noise(i) % 16;
  std::vector<cairn::Commit> commits;
  const auto resident_after = [&](std::size_t versions) {
    while (commits.size() < versions) {
      auto tx = run.begin(commits.size() + 1);
      tx.put("words", saved);
      commits.emplace_back(tx.commit_async()).wait();
    }
    return resident_bytes();
  };
  [[maybe_unused]] const std::size_t before = resident_after(10);
  [[maybe_unused]] const std::size_t after = resident_after(50);
  // The sanitizers keep freed memory.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
  EXPECT_LT(after, before + 24 * MiB);
#endif
  EXPECT_TRUE(read_words(run.open(50), "words") == saved);
}

}  // namespace
