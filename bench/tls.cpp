// The CPU time that both ends together spend on a connection and on its bytes, with TLS and without.
#include <fmt/core.h>

#include <ctime>

#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

class Cost : public NetworkTest, public testing::WithParamInterface<Tls> {
 protected:
  Cost() : NetworkTest(GetParam(), 64 * MiB) {}

  static double cpu_seconds_each(int times, const std::function<void()>& work) {
    work();
    const std::clock_t start = std::clock();
    for (int i = 0; i < times; ++i) work();
    return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / times;
  }
};

TEST_P(Cost, OfAConnection) {
  const double each = cpu_seconds_each(1000, [&] { ask(*connect(address), {echo}).value(); });
  fmt::print("tls {}: {:.2f} ms a connection\n", name_of(GetParam()), each * 1e3);
}

TEST_P(Cost, OfBytes) {
  const Buffer shard = random_bytes(512 * KiB);
  const double each = cpu_seconds_each(2000, [&] { ask(*channel, {echo, "", {shard}}).value(); });
  fmt::print("tls {}: {:.2f} s a GB\n", name_of(GetParam()), each / (2.0 * shard.size()) * 1e9);
}

INSTANTIATE_TEST_SUITE_P(Settings, Cost, testing::Values(Tls::off, Tls::always));

}  // namespace
}  // namespace cairn::net::test
