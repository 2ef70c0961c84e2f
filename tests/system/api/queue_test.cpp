// Gets that only queue, and gets of a few of the blocks that share a frame.
#include "api.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>

namespace {

std::uint64_t bytes_from_sockets() {
  std::uint64_t bytes = 0;
  for (int socket = 0; socket < 256; ++socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0) bytes += info.tcpi_bytes_received;
  }
  return bytes;
}

TEST_F(Api, QueuedGetsAreDoneByTheWaitAndKeptIfItFails) {
  auto tx = run.begin(1);
  tx.put("a", noise(0, 4));
  tx.put("b", noise(4, 2));
  tx.commit();
  cairn::GetQueue queue = run.open(1).queue();
  Words a(3), b(4);
  queue.get("absent", 0, a.data(), 8);
  EXPECT_THROW(queue.wait(), cairn::NotFound);
  EXPECT_THROW(queue.wait(), cairn::NotFound);

  queue.get_block({"b", {2}, {b.data(), cairn::Type::u64, {16}}});
  queue.get("a", 8, a.data(), 24);
  EXPECT_EQ(a, Words(3));
  queue.wait();
  EXPECT_EQ(a, noise(1, 3));
  EXPECT_EQ(b, (Words{noise(4), 0, noise(5), 0}));
  EXPECT_EQ(queue.size(), 0U);

  testing::internal::CaptureStderr();
  run.open(1).queue().get("a", 0, a.data(), 8);
  EXPECT_NE(testing::internal::GetCapturedStderr().find("nobody waited"), std::string::npos);
  EXPECT_EQ(a, noise(1, 3));

  const auto found = run.open(1).stat_many({"b", "absent", "a"});
  EXPECT_TRUE(found[0].value().size == 16 && !found[1] && found[2].value().size == 32);
}

TEST_F(Api, ASmallBlockComesWithoutItsFrame) {
  constexpr std::size_t count = 5000, words = 256;
  auto tx = run.begin(1);
  for (std::size_t i = 0; i < count; ++i) tx.put(std::to_string(noise(i)), noise(i * words, words));
  tx.commit();
  const cairn::Version version = run.open(1);
  std::uint64_t least = UINT64_MAX;  // A node that is late is read around, by whole frames.
  for (std::size_t frame = 1; frame < 151; ++frame) {
    const std::size_t i = frame * 53 % 151 * 32 + 5;
    const std::uint64_t before = bytes_from_sockets();
    ASSERT_EQ(read_words(version, std::to_string(noise(i))), noise(i * words, words));
    if (const std::uint64_t bytes = bytes_from_sockets() - before; bytes >= words * 8)
      least = std::min(least, bytes);
  }
  EXPECT_LT(least, 2 * words * 8);
}

TEST_F(Api, ARestartsFarKeysComeWithoutTheirLeaves) {
  constexpr std::size_t count = 12'000, stride = 100, words = 1;
  const auto key_of = [](std::size_t i) {
    std::string key = std::to_string(100'000 + i);
    for (const std::uint64_t word : noise(i * 20, 20)) key += std::to_string(word);
    return key;
  };
  auto tx = run.begin(1);
  for (std::size_t i = 0; i < count; ++i) tx.put(key_of(i), noise(i * words, words));
  tx.commit();
  std::uint64_t least = UINT64_MAX;  // The leaves of a node that is late are fetched.
  for (std::size_t first = 0; first < 6; ++first) {
    if (first == 5) evict(1);
    const cairn::Version version =
        cairn::Store::connect().run(run.name()).restart({0, 1, std::to_string(first), 0, true}).value();
    Words got(count / stride * words);
    std::vector<cairn::ReadRequest> requests;
    for (std::size_t i = first; i < count; i += stride)
      requests.push_back({key_of(i), 0, &got[i / stride * words], words * 8});
    std::ranges::shuffle(requests, std::mt19937_64(first));
    const std::uint64_t before = bytes_from_sockets();
    version.get_many(requests);
    least = std::min(least, bytes_from_sockets() - before);
    for (std::size_t i = first; i < count; i += stride)
      ASSERT_TRUE(
          std::ranges::equal(std::span(got).subspan(i / stride * words, words), noise(i * words, words)));
    requests[first].key += '!';
    EXPECT_THROW(version.get_many(requests), cairn::NotFound);
  }
  EXPECT_LT(least, count * 160 / 4) << "the leaves take 160 bytes for each key";
}

TEST_F(Api, SmallBlocksOfEveryKindOfPutKeepTheirBytesAndLayouts) {
  const Words memory = noise(0, 40'000);
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    std::mt19937_64 random(seed);
    std::map<std::string, Words> saved;
    auto tx = run.begin(seed);
    for (std::size_t i = 0; i < 3000; ++i) {
      const std::string key = std::to_string(seed > 2 && i > 1000 * (seed - 3) ? random() : 100'000 + i);
      const std::size_t size = random() % 200 == 0 ? 20'000 : random() % (random() % 4 == 0 ? 600 : 12);
      const std::uint64_t* first = &memory[random() % 10'000];
      const cairn::Layout layout{cairn::Type::u64, {1, size}};
      Words& words = saved[key] = Words(first, first + size);
      if (const auto way = random() % 8; way == 0) {
        tx.put_borrowed(key, first, size * 8, layout);
      } else if (way == 1) {
        std::ranges::reverse(words);
        tx.put_cells(key, {static_cast<std::int64_t>(size)}, {first + size - 1, cairn::Type::u64, {-8}},
                     layout);
      } else if (way == 2) {
        std::string_view rest(reinterpret_cast<const char*>(first), size * 8);
        const auto source = [&](void* into, std::size_t room) {
          const std::size_t given = rest.copy(static_cast<char*>(into), room);
          rest.remove_prefix(given);
          return given;
        };
        tx.put_stream(key, source, layout);
      } else {
        tx.put(key, first, size * 8, layout);
      }
      tx.put_box("cells", {{static_cast<std::int64_t>(i)}, {1}}, {&memory[i], cairn::Type::u64});
    }
    tx.commit();
    const cairn::Version version = run.open(seed);
    EXPECT_EQ(keys(version, "").size(), saved.size());
    for (const auto& [key, words] : saved) {
      ASSERT_EQ(version.stat(key).value().layout.shape, (Words{1, words.size()})) << "seed " << seed;
      ASSERT_EQ(read_words(version, key), words) << "seed " << seed;
    }
    Words cells(3000);
    version.array("cells").read({{0}, {3000}}, {cells.data(), cairn::Type::u64});
    EXPECT_EQ(cells, noise(0, 3000));
  }
}

}  // namespace
