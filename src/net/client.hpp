#pragma once

#include "net/loop.hpp"
#include "net/network.hpp"

namespace cairn::net {

/// A channel whose connections all live on `loop`.
std::shared_ptr<Channel> make_channel(std::shared_ptr<Loop> loop, std::string secret, Address address,
                                      ChannelHooks hooks);

}  // namespace cairn::net
