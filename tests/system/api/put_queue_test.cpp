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

}  // namespace
}  // namespace cairn
