// What only the library can do.
#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>
#include <future>
#include <numeric>

#include "api.hpp"

namespace {

std::size_t peak_memory_bytes() {
  std::ifstream status("/proc/self/status");
  std::size_t kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kib;
  }
  return kib * 1024;
}

TEST_F(Api, TypesShapesAndAttributesSurviveBothTiers) {
  std::vector<double> field(24 * 20 * 16);
  std::iota(field.begin(), field.end(), -0.5);
  auto tx = run.begin(1, {}, {.attributes = {{"time", "0.25"}}});
  tx.put("density", field, {24, 20, 16});
  tx.commit();
  for (int tier = 0; tier < 2; ++tier) {
    const auto version = cairn::Store::connect().run(run_name()).open(1);
    EXPECT_EQ(version.info().attributes.at("time"), "0.25");
    EXPECT_EQ(version.stat("density")->layout.type, cairn::Type::f64);
    EXPECT_EQ(version.stat("density")->layout.shape, (Words{24, 20, 16}));
    double cell = 0;
    version.get("density", 5000 * sizeof cell, cell);
    EXPECT_EQ(cell, field[5000]);
    EXPECT_THROW(version.get("density", field.size() * 8 - 7, cell), cairn::Invalid);
    EXPECT_THROW(version.get("pressure"), cairn::NotFound);
    evict(1);
  }
}

TEST_F(Api, AShapeThatDoesNotMatchIsInvalid) {
  auto tx = run.begin(1);
  EXPECT_THROW(tx.put("density", std::vector<double>(10), {3, 3}), cairn::Invalid);
}

TEST_F(Api, KeysListInByteOrder) {
  const std::vector<std::string> sorted = {"a", "a\n", "a/1", "a/10", "a/2", "a\xff", "a\xff\xff", "b"};
  auto tx = run.begin(1);
  for (auto key = sorted.rbegin(); key != sorted.rend(); ++key) tx.put(*key, *key);
  tx.commit();
  const auto version = run.open(1);
  EXPECT_EQ(keys(version, ""), sorted);
  EXPECT_EQ(keys(version, "a/1"), (std::vector<std::string>{"a/1", "a/10"}));
  EXPECT_EQ(keys(version, "a\xff").size(), 2U);
  EXPECT_TRUE(keys(version, "c").empty());
}

TEST_F(Api, TheBytesAtTheTimeOfThePutAreSaved) {
  Words words = noise(0, 3 * MiB);
  const Words borrowed = noise(9, MiB);
  auto tx = run.begin(1);
  tx.put("copied", words);
  std::ranges::fill(words, 0);
  tx.put_borrowed("borrowed", borrowed.data(), borrowed.size() * 8);
  tx.commit_async().wait();
  EXPECT_TRUE(read_words(run.open(1), "copied") == noise(0, 3 * MiB));
  EXPECT_TRUE(read_words(run.open(1), "borrowed") == borrowed);
}

TEST_F(Api, AnyNumberOfThreadsWritesAndReadsTheSameBytes) {
  Words words = noise(0, 3 * MiB + 5);
  for (std::size_t i = 0; i < words.size(); ++i) words[i] >>= i / 20'000 % 64;  // Frames of every length.
  const auto* bytes = reinterpret_cast<const char*>(words.data());
  const cairn::Run shared = cairn::Store::connect({.threads = 5}).run(run_name());
  auto tx = shared.begin(1);
  tx.put("copied", words);
  tx.put_borrowed("borrowed", bytes, words.size() * 8);
  tx.commit();

  for (const cairn::Version& version : {run.open(1), shared.open(1)}) {
    for (const char* key : {"copied", "borrowed"}) {
      EXPECT_TRUE(read_words(version, key) == words);
      std::string streamed;
      version.stream(key, 1001, 20 * MiB, [&](const void* data, std::size_t size) {
        streamed.append(static_cast<const char*>(data), size);
      });
      EXPECT_TRUE(streamed == std::string_view(bytes + 1001, 20 * MiB));
    }
  }
}

TEST_F(Api, SeveralThreadsPackSmallAndLargeBlocksInAnyMix) {
  const auto words = [](std::size_t i) { return noise(i, i % 500 == 250 ? 100'000 : noise(i) % 700); };
  constexpr std::size_t blocks = 3000;
  auto tx = cairn::Store::connect({.threads = 5}).run(run_name()).begin(1);
  for (std::size_t i = 0; i < blocks; ++i) tx.put(std::to_string(i), words(i));
  tx.commit();
  const cairn::Version version = run.open(1);
  for (std::size_t i = 0; i < blocks; ++i)
    ASSERT_TRUE(read_words(version, std::to_string(i)) == words(i)) << i;
}

TEST_F(Api, SmallBlocksComeBackInAnyOrderAndTwice) {
  constexpr std::size_t blocks = 100'000;
  auto tx = run.begin(1);
  for (std::size_t i = 0; i < blocks; ++i) tx.put(std::to_string(i), noise(i, 3));
  tx.commit();

  Words cells(2 * blocks);
  std::vector<cairn::ReadRequest> requests;
  requests.reserve(cells.size());
  for (std::size_t i = 0; i < cells.size(); ++i)
    requests.push_back({std::to_string(noise(i) % blocks), 8 * (i % 3), &cells[i], 8});
  const cairn::Version version = run.open(1);
  version.get_many(requests);
  for (std::size_t i = 0; i < cells.size(); ++i) ASSERT_EQ(cells[i], noise(noise(i) % blocks + i % 3));
  for (std::size_t i = 0; i < 5000; ++i) ASSERT_EQ(read_words(version, std::to_string(i)), noise(i, 3));
}

TEST_F(Api, ADestructorAbortsAndNeverCommits) {
  run.begin(1, {.job = "job"}).put("key", std::string("value"));
  auto tx = run.begin(2, {.job = "job"});
  tx.commit();
  EXPECT_EQ(run.outcome(1, "job").state, cairn::State::aborted);
  EXPECT_THROW(run.open(1), cairn::NotFound);
  EXPECT_THROW(tx.abort(), cairn::Refused);
}

TEST_F(Api, ADroppedCommitGoesOn) {
  {
    auto tx = run.begin(1);
    tx.put("key", noise(0, MiB));
    tx.commit_async();
  }
  EXPECT_EQ(run.wait_next({}, 120s), 1U);
}

TEST_F(Api, ASourceThatThrowsSavesNoHalfBlock) {
  auto tx = run.begin(1);
  int calls = 0;
  const auto source = [&](void* into, std::size_t capacity) {
    if (++calls == 3) throw std::domain_error("the source broke");
    std::memset(into, 1, capacity);
    return capacity;
  };
  EXPECT_THROW(tx.put_stream("half", source), std::domain_error);
  EXPECT_THROW(tx.commit(), cairn::Error);
  EXPECT_FALSE(run.newest());
}

TEST(Signals, NoHandlerIsInstalled) {
  const auto handlers = [] {
    std::vector<void (*)(int)> found;
    for (int number = 1; number < 32; ++number) {
      struct sigaction action{};
      sigaction(number, nullptr, &action);
      found.push_back(action.sa_handler);
    }
    return found;
  };
  const auto before = handlers();
  const auto run = cairn::Store::connect().run(run_name());
  auto tx = run.begin(1);
  tx.put("key", noise(0, MiB));
  tx.commit();
  EXPECT_EQ(run.open(1).get("key").size(), 8 * MiB);
  EXPECT_EQ(handlers(), before);
}

TEST_F(Api, WriteOn512RanksAndReadOn2048) {
  constexpr std::uint32_t writers = 512;
  constexpr std::uint32_t readers = 2048;
  constexpr std::uint32_t blocks_each = 20;
  const auto key = [](std::uint32_t reader, std::uint32_t n) {
    return std::to_string(reader) + "/" + std::to_string(n);
  };
  constexpr std::uint32_t shares = 8;
  const auto side_by_side = [](const auto& share) {
    std::vector<std::future<void>> threads(shares);
    for (std::uint32_t first = 0; first < shares; ++first)
      threads[first] = std::async(std::launch::async, share, first);
    for (auto& thread : threads) thread.get();
  };
  side_by_side([&](std::uint32_t first) {
    std::vector<cairn::Commit> commits;
    for (std::uint32_t rank = first; rank < writers; rank += shares) {
      auto tx = run.begin(1, {rank, writers, "job"}, {.deadline = 300s});
      for (std::uint32_t block = rank; block < readers * blocks_each; block += writers) {
        tx.put(key(block / blocks_each, block % blocks_each), noise(block, 4));
      }
      commits.push_back(tx.commit_async());
    }
    for (const auto& commit : commits) commit.wait();
  });

  const auto version = run.open(1);
  EXPECT_EQ(version.info().blocks, readers * blocks_each);
  side_by_side([&](std::uint32_t first) {
    for (std::uint32_t reader = first; reader < readers; reader += shares) {
      ASSERT_EQ(keys(version, std::to_string(reader) + "/").size(), blocks_each);
      std::vector<Words> got(blocks_each, Words(4));
      std::vector<cairn::ReadRequest> requests;
      requests.reserve(blocks_each);
      for (std::uint32_t n = 0; n < blocks_each; ++n)
        requests.push_back({key(reader, n), 0, got[n].data(), 32});
      version.get_many(requests);
      for (std::uint32_t n = 0; n < blocks_each; ++n) ASSERT_EQ(got[n], noise(reader * blocks_each + n, 4));
    }
  });
}

std::string mesh_key(std::uint64_t number) { return "box/" + std::to_string(noise(number)); }

/// Deals out enough keys for many ranges and pages. The last rank also puts key number `extra`.
std::vector<cairn::Commit> put_scattered(std::uint64_t count, std::uint64_t extra,
                                         std::vector<cairn::Store>& stores) {
  constexpr std::uint32_t ranks = 9;
  std::vector<cairn::Commit> commits;
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    auto tx =
        stores.emplace_back(cairn::Store::connect()).run(run_name()).begin(1, {rank, ranks, "job"}, {10min});
    for (std::uint64_t number = rank; number < count; number += ranks)
      tx.put(mesh_key(number), Words{number});
    if (rank == ranks - 1) tx.put(mesh_key(extra), Words{extra});
    commits.push_back(tx.commit_async());
  }
  return commits;
}

TEST_F(Api, AnIndexBuiltInManyRangesHasEveryKeyInBothTiers) {
  constexpr std::uint64_t count = 500'000;
  std::vector<cairn::Store> stores;
  for (const auto& commit : put_scattered(count, count, stores)) commit.wait();
  std::vector<std::string> expected;
  for (std::uint64_t number = 0; number <= count; ++number) expected.push_back(mesh_key(number));
  std::ranges::sort(expected);
  for (int tier = 0; tier < 2; ++tier) {
    const auto version = cairn::Store::connect().run(run_name()).open(1);
    EXPECT_TRUE(keys(version, "") == expected);
    for (std::uint64_t number = 0; number <= count; number += 2000)
      ASSERT_EQ(read_words(version, mesh_key(number)), Words{number});
    EXPECT_FALSE(version.stat(mesh_key(count + 1)));
    evict(1);
  }
}

TEST_F(Api, AKeyThatTwoRanksWroteIsFoundAmongManyRanges) {
  std::vector<cairn::Store> stores;
  for (const auto& commit : put_scattered(100'000, 9 * 5000 + 2, stores)) {
    try {
      commit.wait();
      ADD_FAILURE() << "it committed";
    } catch (const cairn::Aborted& error) {
      const std::string message = error.what();
      EXPECT_NE(message.find("ranks 2 and 8 both wrote"), std::string::npos) << message;
      EXPECT_NE(message.find(mesh_key(9 * 5000 + 2)), std::string::npos) << message;
    }
  }
  EXPECT_FALSE(run.newest());
}

TEST_F(Api, EachOfManyVersionsOpens) {
  constexpr cairn::VersionId count = 300;
  for (cairn::VersionId id = 1; id <= count; ++id) {
    auto tx = run.begin(id);
    tx.put("key", noise(id, 1));
    tx.commit();
  }
  EXPECT_EQ(run.versions().size(), count);
  for (cairn::VersionId id = 1; id <= count; ++id) ASSERT_EQ(read_words(run.open(id), "key"), noise(id, 1));
}

/// Streams `bytes` in and out again. Only one word in `stride` is not zero, to spare the disk.
void stream_through(const cairn::Run& run, std::uint64_t bytes, std::uint64_t stride) {
  const auto fill = [&](std::uint64_t offset, void* into, std::size_t size) {
    Words words(size / 8 + 2);
    for (std::uint64_t at = (offset / 8 + stride - 1) / stride * stride; at < offset / 8 + words.size();
         at += stride) {
      words[at - offset / 8] = noise(at);
    }
    std::memcpy(into, reinterpret_cast<const char*>(words.data()) + offset % 8, size);
  };
  std::uint64_t done = 0;
  auto tx = run.begin(1);
  tx.put_stream("huge", [&](void* into, std::size_t capacity) {
    const auto size = std::min<std::uint64_t>({capacity, bytes - done, MiB});
    fill(std::exchange(done, done + size), into, size);
    return size;
  });
  EXPECT_EQ(tx.commit().bytes, bytes);
  for (const std::uint64_t offset : {std::uint64_t{0}, bytes - 100'001}) {
    done = offset;
    run.open(1).stream("huge", offset, {}, [&](const void* data, std::size_t size) {
      std::vector<char> expected(size);
      fill(std::exchange(done, done + size), expected.data(), size);
      ASSERT_EQ(std::memcmp(data, expected.data(), size), 0) << "before byte " << done;
    });
    EXPECT_EQ(done, bytes);
  }
}

TEST_F(Api, ABlockOver4GiB) { stream_through(run, 4200 * MiB + 3, 512); }

TEST(Memory, StaysNearItsBudget) {
  const auto run = cairn::Store::connect({.memory_bytes = 16 * MiB}).run(run_name());
  const std::size_t before = peak_memory_bytes();
  stream_through(run, 400 * MiB, 1);
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)  // They hold on to freed memory.
  EXPECT_LT(peak_memory_bytes() - before, 100 * MiB);
#endif
  EXPECT_GT(before, 0U);
}

}  // namespace
