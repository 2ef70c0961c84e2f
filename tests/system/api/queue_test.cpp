// Gets that only queue, and gets of a few of the blocks that share a frame.
#include "api.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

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

}  // namespace
