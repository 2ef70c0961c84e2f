// A server and a client on loopback, and the means to wait for them.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <random>
#include <thread>

#include "net/network.hpp"

namespace cairn::net::test {

using ::testing::HasSubstr;

constexpr Millis long_wait = 60s;
inline const std::string secret = "the secret of the cluster under test";

inline Address loopback(std::uint16_t port) { return {"127.0.0.1", port}; }

inline bool eventually(const std::function<bool()>& holds) {
  for (const Instant deadline = after(long_wait); !holds(); std::this_thread::sleep_for(1ms))
    if (Clock::now() > deadline) return false;
  return true;
}

inline Buffer random_bytes(std::size_t size, unsigned seed = 1) {
  Buffer buffer = Buffer::allocate(size);
  std::minstd_rand random(seed + 1);
  for (std::byte& byte : buffer.span()) byte = static_cast<std::byte>(random() >> 8);
  return buffer;
}

/// Passes values from callbacks to the test.
template <class T>
class Mailbox {
 public:
  void put(T value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
    changed_.notify_all();
  }
  T take() {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, long_wait, [&] { return !values_.empty(); }))
      throw std::runtime_error("nothing arrived");
    T value = std::move(values_.front());
    values_.pop_front();
    return value;
  }
  std::size_t size() const {
    const std::lock_guard lock(mutex_);
    return values_.size();
  }

 private:
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<T> values_;
};

struct Started {
  std::uint64_t ticket;
  std::future<Result<Incoming>> result;
};

inline Started start_call(Channel& channel, Outgoing request, Millis timeout = long_wait) {
  const auto promise = std::make_shared<std::promise<Result<Incoming>>>();
  auto result = promise->get_future();
  return {channel.call(std::move(request), timeout,
                       [promise](Result<Incoming> got) { promise->set_value(std::move(got)); }),
          std::move(result)};
}

inline Result<Incoming> ask(Channel& channel, Outgoing request, Millis timeout = long_wait) {
  return start_call(channel, std::move(request), timeout).result.get();
}

inline void expect_failure(const Result<Incoming>& result, Errc code, const std::string& words) {
  ASSERT_EQ(result.code(), code) << (result.ok() ? "it succeeded" : result.failure().message);
  EXPECT_THAT(result.failure().message, HasSubstr(words));
}

/// The server answers a message of type `echo` with itself, and passes any other to the test.
class NetworkTest : public ::testing::Test {
 protected:
  explicit NetworkTest(Tls tls = Tls::on, std::size_t budget = MiB)
      : budget_bytes(budget), server(secret, 2, tls), client(secret, 2, tls) {}

  static constexpr std::uint16_t echo = 1;
  static constexpr std::uint16_t keep = 2;

  struct Kept {
    std::shared_ptr<Peer> peer;
    Incoming message;
    Respond respond;
  };

  ServerHooks server_hooks() {
    return {.on_message =
                [this](const std::shared_ptr<Peer>& peer, Incoming in, Respond respond) {
                  if (in.type != echo) return kept.put({peer, std::move(in), std::move(respond)});
                  respond(Outgoing{in.type, std::move(in.head), {std::move(in.body)}});
                },
            .on_close = [this](std::uint64_t peer, bool) { closed.put(peer); },
            .body_budget_bytes = budget_bytes,
            .inflow = inflow,
            .short_of_memory = [this] { return short_of_memory.load(); }};
  }

  std::shared_ptr<Channel> connect(const Address& to) {
    return client.connect(to, {.on_notice = [this](Incoming notice) { notices.put(std::move(notice)); },
                               .on_broken = [this](const Status& why) { broken.put(why); }});
  }

  void expect_serving() { EXPECT_EQ(ask(*channel, {echo, "still there"}).value().head, "still there"); }

  const std::size_t budget_bytes;
  const std::shared_ptr<Window> inflow = std::make_shared<Window>();
  std::atomic<bool> short_of_memory = false;
  Mailbox<Kept> kept;
  Mailbox<std::uint64_t> closed;
  Mailbox<Incoming> notices;
  Mailbox<Status> broken;
  Network server;
  Network client;
  Address address = loopback(server.listen(loopback(0), server_hooks()));
  std::shared_ptr<Channel> channel = connect(address);
};

}  // namespace cairn::net::test
