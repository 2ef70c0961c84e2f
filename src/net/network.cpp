#include "net/network.hpp"

#include "net/client.hpp"
#include "net/server.hpp"

namespace cairn::net {

struct Network::Impl {
  Impl(std::string secret, unsigned threads, Tls tls)
      : identity(std::make_shared<Identity>(std::move(secret), tls)), loops(threads) {}

  const std::shared_ptr<const Identity> identity;
  Loops loops;
};

Network::Network(std::string secret, unsigned threads, Tls tls)
    : impl_(std::make_shared<Impl>(std::move(secret), threads, tls)) {}

Network::~Network() { stop(); }

std::uint16_t Network::listen(const Address& address, ServerHooks hooks) {
  return accept_on(address, impl_->loops, make_server(impl_->identity, address.host, std::move(hooks)));
}

std::shared_ptr<Channel> Network::connect(const Address& address, ChannelHooks hooks) {
  return make_channel(impl_->loops.next(), impl_->identity, address, std::move(hooks));
}

void Network::schedule(Millis delay, std::function<void()> work) {
  impl_->loops.next()->schedule(delay, std::move(work));
}

void Network::stop() { impl_->loops.stop(); }

}  // namespace cairn::net
