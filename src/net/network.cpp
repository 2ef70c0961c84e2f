#include "net/network.hpp"

#include "net/client.hpp"
#include "net/server.hpp"

namespace cairn::net {

struct Network::Impl {
  Impl(std::string secret, unsigned threads) : secret(std::move(secret)), loops(threads) {}

  const std::string secret;
  Loops loops;
};

Network::Network(std::string secret, unsigned threads)
    : impl_(std::make_shared<Impl>(std::move(secret), threads)) {}

Network::~Network() { stop(); }

std::uint16_t Network::listen(const Address& address, ServerHooks hooks) {
  return accept_on(address, impl_->loops, make_server(impl_->secret, std::move(hooks)));
}

std::shared_ptr<Channel> Network::connect(const Address& address, ChannelHooks hooks) {
  return make_channel(impl_->loops.next(), impl_->secret, address, std::move(hooks));
}

void Network::schedule(Millis delay, std::function<void()> work) {
  impl_->loops.next()->schedule(delay, std::move(work));
}

void Network::stop() { impl_->loops.stop(); }

}  // namespace cairn::net
