// Streams over TCP, or within a host. Every socket is close-on-exec from its creation.
#pragma once

#include "base/config.hpp"
#include "net/loop.hpp"
#include "net/network.hpp"
#include "net/stream.hpp"

namespace cairn::net {

constexpr std::uint8_t code_point(Dscp dscp, Traffic traffic) {
  return traffic == Traffic::bulk ? 0 : traffic == Traffic::express ? dscp.express : dscp.control;
}

/// Looks up the name in the background, and tries its addresses in turn. Call it on the loop's thread,
/// where `done` runs later. Dropping the result, on that thread too, gives up without calling `done`.
/// `from` is one of this host's addresses, or empty. It fails with NotFound if the host says that nothing
/// listens there, and otherwise with Unavailable.
[[nodiscard]] std::shared_ptr<void> dial(Loop& loop, const Address& address, std::uint8_t point,
                                         Callback<std::unique_ptr<Stream>> done,
                                         const std::string& from = {});

/// Runs on the thread of the loop to which the stream belongs.
using OnAccept = std::function<void(const std::shared_ptr<Loop>&, std::unique_ptr<Stream>)>;

/// By Traffic.
using LoopsByKind = std::array<Loops*, 3>;

/// Accepts connections and spreads each kind over its loops, until those stop. Returns the port. Throws
/// IoError. Of several addresses, the host need have only one as yet.
std::uint16_t accept_on(const Address& address, const LoopsByKind& loops, const OnAccept& on_accept,
                        Dscp dscp = {});

/// An abstract socket, which no network carries and the kernel frees with its process. `dial` takes it too.
/// Neither end talks to another user.
Address on_this_host(const std::string& name);
/// Accepts connections at such an address for a time. If it is taken, this does nothing, and makes no server.
void accept_on_host(const Address& address, Loops& loops, Millis time,
                    const std::function<OnAccept()>& make_server);

}  // namespace cairn::net
