#include "net/greeting.hpp"

#include "base/threads.hpp"
#include "net/connection.hpp"
#include "net/tcp.hpp"

namespace cairn::net {
namespace {

/// Its results are only for the loop's thread, while that runs.
struct Greetings : Greeted {
  std::set<Address> unanswered;  ///< Not even by the kernel.
  std::set<Address> closed;
  std::atomic<std::size_t> ended = 0;
};

/// Ends at the server's hello.
class Greeter final : public Connection {
 public:
  Greeter(std::shared_ptr<Loop> loop, std::shared_ptr<const Identity> identity, Address address,
          Greetings& greetings, Millis wait)
      : Connection(std::move(loop), Role::client, std::move(identity)),
        address_(std::move(address)),
        greetings_(greetings),
        wait_(wait) {}

  void start() {
    begin();
    dialing_ = dial(*loop(), address_, Dscp().control, [this](Result<std::unique_ptr<Stream>> stream) {
      const auto self = shared_from_this();
      dialing_.reset();
      if (stream.code() == Errc::not_found) greetings_.closed.insert(address_);
      stream.ok() ? attach(std::move(stream.value())) : close(stream.failure());
    });
  }

 private:
  Vitals& vitals() override { return vitals_; }
  // TLS passes on no byte of a server with another key.
  void on_bytes_heard(std::size_t) override { greetings_.answers.try_emplace(address_); }
  void on_greeted(const Caller& server) override {
    greetings_.answers[address_] = server;
    fail(Errc::unavailable, "the caller only asked who serves here");
  }
  bool on_tick() override {
    if (age() < wait_) return true;
    if (!greetings_.answers.contains(address_))
      (attached() ? greetings_.silent : greetings_.unanswered).insert(address_);
    close({Errc::unavailable, "no answer"});
    return true;
  }
  void on_ended(const Status&) override { ++greetings_.ended; }
  void on_closed() override { dialing_.reset(); }
  void on_message(Message) override {}
  void on_body_needed(std::size_t, Priority) override {}
  void on_message_queued() override {}

  const Address address_;
  Greetings& greetings_;
  const Millis wait_;  ///< A pause of this process does not count.
  std::shared_ptr<void> dialing_;
  Vitals vitals_;
};

}  // namespace

Greeted greet(const std::set<Address>& addresses, std::string_view node_key, Millis wait,
              const std::stop_token& stop) {
  const auto identity = std::make_shared<const Identity>(empty_credential(node_key), Tls::always);
  Greetings greetings;
  Loops loops(1);
  const std::shared_ptr<Loop> loop = loops.next();
  // A port whose queue is full looks like a dead host's. Nothing can listen on port 0, so a live one refuses
  // that.
  std::set<Address> all = addresses;
  for (const Address& address : addresses) all.insert({address.host, 0});
  for (const Address& address : all)
    loop->post(
        [&, address] { std::make_shared<Greeter>(loop, identity, address, greetings, wait)->start(); });
  while (greetings.ended < all.size() && sleep_for(10ms, stop)) continue;
  loops.stop();
  check_stop(stop);
  for (const Address& address : greetings.unanswered) {
    if (greetings.closed.contains({address.host, 0})) greetings.silent.insert(address);
  }
  return {std::move(greetings.answers), std::move(greetings.silent)};
}

}  // namespace cairn::net
