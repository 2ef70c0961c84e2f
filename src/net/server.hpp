#pragma once

#include "net/network.hpp"
#include "net/tcp.hpp"

namespace cairn::net {

/// Returns the function that serves each accepted stream. The streams share one body budget.
OnAccept make_server(std::string secret, ServerHooks hooks);

}  // namespace cairn::net
