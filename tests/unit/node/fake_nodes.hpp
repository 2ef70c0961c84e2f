// Servers on loopback that answer only the calls that a test gives them.
#pragma once

#include "client/cluster/links.hpp"
#include "unit/net/support.hpp"

namespace cairn::node::test {

struct FakeNodes {
  using Serve = std::function<void(NodeId, net::Router&)>;

  FakeNodes(NodeId count, const Serve& serve) : links(network, listen(count, serve)) {}
  ~FakeNodes() { network.stop(); }

  std::vector<Address> listen(NodeId count, const Serve& serve) {
    std::vector<Address> addresses;
    for (NodeId node = 0; node < count; ++node) {
      net::Router router;
      serve(node, router);
      const net::ServerHooks hooks{.on_message = std::bind_front(&net::Router::route, router)};
      addresses.push_back(net::test::loopback(network.listen(net::test::loopback(0), hooks)));
    }
    return addresses;
  }

  net::Network network{net::test::secret, 1};
  client::Links links;
};

}  // namespace cairn::node::test
