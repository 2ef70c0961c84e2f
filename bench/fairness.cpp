// How long one client's megabytes take on loopback, beside many that are frozen or that misbehave.
#include <fmt/core.h>

#include "unit/net/crowd.hpp"

namespace cairn::net::test {
namespace {

class Beside : public Crowd {
 protected:
  static void time(const std::function<void()>& work) {
    const Instant start = Clock::now();
    work();
    fmt::print("{:.2f} s\n", std::chrono::duration<double>(Clock::now() - start).count());
  }
};

TEST_F(Beside, FrozenWriters) {
  queue_writers(100);
  time([&] { write_some(); });
}

TEST_F(Beside, FrozenReaders) {
  queue_readers(100);
  time([&] { read_some(); });
}

TEST_F(Beside, WritersThatAnswerNudgesButSendNoBody) {
  queue_writers(100, other);
  const auto answering = answer_nudges();
  time([&] { write_some(); });
}

}  // namespace
}  // namespace cairn::net::test
