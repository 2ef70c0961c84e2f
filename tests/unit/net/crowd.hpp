// Many clients that are frozen or misbehave, beside one that only wants its work done.
#pragma once

#include <list>

#include "unit/net/raw.hpp"

namespace cairn::net::test {

class Crowd : public NetworkTest {
 protected:
  static constexpr std::size_t shard_bytes = 512 * KiB;

  Crowd() : NetworkTest(Tls::on, 64 * MiB) {}

  Outgoing shard() const { return {keep, "", {body}, Priority::checkpoint}; }

  /// They join the line for the link, and then do nothing.
  void queue_writers(int count, const Identity& as = own) {
    Mailbox<std::shared_ptr<Window::Turn>> turns;
    inflow->acquire(tuning::most_window_bytes, Priority::checkpoint,
                    [&](auto turn) { turns.put(std::move(turn)); });
    const auto link = turns.take();
    for (int i = 0; i < count; ++i) {
      crowd.emplace_back().join(address, as);
      crowd.back().write(encoded(Kind::call, 1, shard()));
    }
    for (RawPeer& peer : crowd) peer.read();
  }

  /// Each has asked for four shards, whose bytes keep `token`.
  void queue_readers(int count) {
    std::vector<Respond> calls;
    for (int i = 0; i < count; ++i) {
      crowd.emplace_back().join(address);
      for (int call = 1; call <= 4; ++call) {
        crowd.back().write(encoded(Kind::call, call, {keep}));
        calls.push_back(kept.take().respond);
      }
    }
    for (const Respond& respond : calls)
      respond(Outgoing{keep, "", {body.holding(token)}, Priority::checkpoint});
  }

  /// Until the result is dropped, the crowd shows signs of life.
  std::jthread answer_nudges() {
    return std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        for (RawPeer& peer : crowd) {
          (void)attempt([&] {
            const Kind kind = peer.readable_within(0ms) ? peer.read().kind : Kind::pulse;
            if (kind == Kind::nudge) peer.write("x");
            if (kind == Kind::go) ++invited;
          });
        }
      }
    });
  }

  void write_some() {
    for (int i = 0; i < 8; ++i) {
      auto call = start_call(*channel, shard());
      const Kept got = kept.take();
      EXPECT_TRUE(text_of(got.message.body) == text_of(body));
      got.respond(Outgoing{});
      call.result.get().value();
    }
  }

  void read_some() {
    for (int i = 0; i < 8; ++i) {
      auto call = start_call(*channel, {keep});
      kept.take().respond(shard());
      EXPECT_TRUE(text_of(call.result.get().value().body) == text_of(body));
    }
  }

  const Buffer body = random_bytes(shard_bytes);
  const Identity other{issue_credential(secret, CredentialId{77})};
  const std::shared_ptr<int> token = std::make_shared<int>();
  std::list<RawPeer> crowd;
  std::atomic<int> invited = 0;  ///< While the crowd answers nudges.
};

}  // namespace cairn::net::test
