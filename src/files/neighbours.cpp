#include "files/neighbours.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/units.hpp"
#include "client/tree/digest.hpp"
#include "files/notes.hpp"

namespace cairn::files {
namespace {

/// Calls `bind` or `connect` with a rank's name. Empty if that fails.
Descriptor open_name(decltype(connect)& call, std::string_view meeting, std::uint32_t rank_on_host) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof address.sun_path - 1, "cairn-{}-{}", meeting, rank_on_host);
  Descriptor named(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!named || call(named.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return {};
  return named;
}

}  // namespace

Neighbours::Neighbours(const Member& me, std::string_view run, VersionId version)
    : me_(me),
      meeting_(name_for(fmt::format("{} {} {} {} {} {}", me.participant.job, me.participant.attempt,
                                    me.participant.ranks, me.host, version, run))) {}

void Neighbours::show_idle() {
  if (!socket_) socket_ = open_name(bind, meeting_, me_.rank_on_host);
}

void Neighbours::await_idle(Millis deadline) const {
  const std::uint32_t ranks = me_.ranks_on_host.value_or(1);
  std::uint32_t next = 1;
  const auto all_show = [&] {
    while (next < ranks && open_name(connect, meeting_, next)) ++next;
    return next >= ranks;
  };
  if (poll_for(deadline, all_show)) return;
  fail(Errc::unavailable,
       "this host has other ranks than when it saved, and its local rank {} was refused or did not come "
       "within "
       "{}, so a saved folder may fall to that; nothing was written. Restore with the ranks placed as then, "
       "or "
       "with one rank on each host",
       next, format_duration(deadline));
}

}  // namespace cairn::files
