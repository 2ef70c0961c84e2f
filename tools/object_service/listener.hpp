#pragma once

#include "service.hpp"

namespace cairn::object_service {

/// Listens on "HOST:PORT", prints where, and gives each connection a thread until the process ends.
/// Throws if it cannot listen.
[[noreturn]] void serve_for_ever(Service& service, const std::string& address, const TlsContext& tls);

}  // namespace cairn::object_service
