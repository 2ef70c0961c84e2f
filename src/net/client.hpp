#pragma once

#include "net/identity.hpp"
#include "net/loop.hpp"
#include "net/network.hpp"
#include "net/paths.hpp"

namespace cairn::net {

/// A channel whose connections all live on `loop`. With no `paths`, there is only one.
std::shared_ptr<Channel> make_channel(std::shared_ptr<Loop> loop, std::shared_ptr<const Identity> identity,
                                      Address address, ChannelHooks hooks,
                                      std::shared_ptr<Paths> paths = nullptr);

}  // namespace cairn::net
