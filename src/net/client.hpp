#pragma once

#include "net/identity.hpp"
#include "net/loop.hpp"
#include "net/network.hpp"

namespace cairn::net {

/// A channel whose connections all live on `loop`.
std::shared_ptr<Channel> make_channel(std::shared_ptr<Loop> loop, std::shared_ptr<const Identity> identity,
                                      Address address, ChannelHooks hooks);

}  // namespace cairn::net
