#include "client/write/put_queue.hpp"

#include "api.hpp"

namespace cairn {
namespace {

TEST(PutQueue, WhatWaitsIsCompressedAtEveryEffort) {
  const std::vector<std::byte> zeros(limits::frame_bytes);
  for (const auto effort : {StoreOptions::Effort::fast, StoreOptions::Effort::best}) {
    client::Context context(load_client_config(std::getenv("CAIRN_CONFIG")), {.effort = effort});
    client::PutQueue queue(context, true, {});
    queue.copy("zeros", zeros, {});
    queue.close();
    EXPECT_LT(queue.take().value().pieces.at(0).bytes.size(), zeros.size() / 100);
  }
}

TEST(PutQueue, ItsTakerIsIdleOnlyWhileItWaitsInVain) {
  client::Context context(load_client_config(std::getenv("CAIRN_CONFIG")), {});
  client::PutQueue queue(context, false, {});
  const auto idle = queue.idle_watch();
  queue.copy("zeros", std::vector<std::byte>(context.batch_bytes), {});
  EXPECT_FALSE(idle() || idle());
  ASSERT_TRUE(queue.take());
  EXPECT_FALSE(idle() || idle());
  const std::jthread taker([&] { EXPECT_FALSE(queue.take()); });
  while (!idle()) std::this_thread::yield();
  queue.close();
  EXPECT_FALSE(idle());
}

}  // namespace
}  // namespace cairn
