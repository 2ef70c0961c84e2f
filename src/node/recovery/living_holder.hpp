// A holder that cannot write its archive cannot object there, so a successor asks its nodes too.
#pragma once

#include <stop_token>

#include "archive/counter.hpp"
#include "net/greeting.hpp"

namespace cairn::node {

/// A test gives its own.
using Greet = std::function<decltype(net::greet)>;

/// Throws Refused if a node of the counter's cluster answers, unless it is at one of the successor's `own`
/// addresses, under any name. So it does if half of them look paused, unless the user has said
/// `even_if_paused`.
void demand_holder_is_gone(const std::optional<archive::Counter>& counter, const std::set<Address>& own,
                           bool even_if_paused, const std::stop_token& stop, const Greet& greet = net::greet);

}  // namespace cairn::node
