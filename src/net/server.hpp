#pragma once

#include "net/identity.hpp"
#include "net/network.hpp"
#include "net/tcp.hpp"

namespace cairn::net {

/// Returns the function that serves each accepted stream. The streams share one body budget.
OnAccept make_server(std::shared_ptr<const Identity> identity, const std::string& host, ServerHooks hooks);

}  // namespace cairn::net
