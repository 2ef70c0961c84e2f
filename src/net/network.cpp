#include "net/network.hpp"

#include <unistd.h>

#include "base/threads.hpp"
#include "net/client.hpp"
#include "net/server.hpp"
#include "net/tcp.hpp"

namespace cairn::net {

struct Network::Impl {
  Impl(std::string secret, unsigned threads, Tls tls, Dscp dscp)
      : identity(std::make_shared<Identity>(std::move(secret), tls, dscp)), loops(threads, backs_off()) {}

  bool backs_off() const { return identity->credential.id != CredentialId::node; }

  const std::shared_ptr<const Identity> identity;
  PathBook paths;
  Loops loops;
  std::mutex mutex;  ///< Guards the next four.
  std::optional<Loops> receivers;
  std::optional<Loops> express;
  std::optional<Loops> control;
  bool stopped = false;
};

Network::Network(std::string secret, unsigned threads, Tls tls, Dscp dscp)
    : impl_(std::make_shared<Impl>(std::move(secret), threads, tls, dscp)) {}

Network::~Network() { stop(); }

std::uint16_t Network::listen(const Address& address, ServerHooks hooks) {
  const std::lock_guard lock(impl_->mutex);
  if (impl_->stopped) fail(Errc::io, "cannot listen on {}: the network has stopped", to_string(address));
  if (!impl_->express) impl_->express.emplace(1 + impl_->loops.size() / tuning::threads_per_express);
  if (!impl_->control) impl_->control.emplace(1);
  return accept_on(address, {&impl_->loops, &*impl_->express, &*impl_->control},
                   make_server(impl_->identity, address.host, std::move(hooks)), impl_->identity->dscp);
}

std::shared_ptr<Channel> Network::connect(const Address& address, ChannelHooks hooks) {
  return make_channel(impl_->loops.next(), impl_->identity, address, std::move(hooks),
                      impl_->paths.to(address));
}

std::shared_ptr<Channel> Network::connect_for_bulk(const Address& address, ChannelHooks hooks) {
  const std::lock_guard lock(impl_->mutex);
  // One core is left to the thread that takes the replies.
  if (const unsigned spare = usable_cores() - 1;
      spare > 1 && !impl_->receivers && !impl_->stopped && room_for_extra_thread())
    (void)attempt(
        [&] { impl_->receivers.emplace(std::min(spare, tuning::bulk_threads), impl_->backs_off()); });
  Loops& loops = impl_->receivers ? *impl_->receivers : impl_->loops;
  return make_channel(loops.next(), impl_->identity, address, std::move(hooks), impl_->paths.to(address));
}

std::shared_ptr<Channel> Network::share_on_host(const std::string& name, Millis open_for, ServerHooks server,
                                                ChannelHooks hooks) {
  const auto derived = [&](const char* label) {
    return hex_of(
        hmac_sha256(impl_->identity->credential.key, fmt::format("{}{}/{}", label, ::geteuid(), name)));
  };
  const auto identity = std::make_shared<const Identity>(derived("cairn host secret "), Tls::off);
  const Address address = on_this_host(derived("cairn host name "));
  accept_on_host(address, impl_->loops, open_for,
                 [&] { return make_server(identity, "localhost", std::move(server)); });
  return make_channel(impl_->loops.next(), identity, address, std::move(hooks));
}

void Network::schedule(Millis delay, std::function<void()> work) {
  impl_->loops.next()->schedule(delay, std::move(work));
}

void Network::stop() {
  {
    const std::lock_guard lock(impl_->mutex);
    impl_->stopped = true;
  }
  if (impl_->control) impl_->control->stop();
  if (impl_->express) impl_->express->stop();
  impl_->loops.stop();
  if (impl_->receivers) impl_->receivers->stop();
}

}  // namespace cairn::net
