// Reads shards for others who all want the same bytes, once for all of them. A node does so for its host's
// ranks, and on a host without one a rank does. When many hosts want a shard, a few nodes relay it to them.
// See journal/common-keys.md.
#pragma once

#include "base/budget.hpp"
#include "base/lru.hpp"
#include "client/cluster/links.hpp"
#include "client/cluster/protocol.hpp"

namespace cairn::client {

/// What a node is to blame for comes back from a go-between as one of these. Any other failure is that one's
/// own.
constexpr bool from_node(Errc code) {
  return code == Errc::not_found || code == Errc::corrupt || code == Errc::io;
}
inline Status blame_node(const Status& why) {
  return {from_node(why.code) ? why.code : Errc::io, why.message};
}

/// Safe on many threads. Make it with std::make_shared. Whoever calls it has checked the caller's rights.
class CommonReads : public std::enable_shared_from_this<CommonReads> {
 public:
  /// Half of the memory is for what it remembers, and a quarter each for the loads of ranks and of hosts.
  CommonReads(Links& links, std::size_t memory_bytes)
      : links_(links),
        loaded_(memory_bytes / 2),
        for_ranks_(memory_bytes / 4),
        for_hosts_(memory_bytes / 4) {}

  void serve(const protocol::ReadCommon& request, const net::Call<protocol::ReadCommon>& call);
  bool short_of_memory() const { return for_ranks_.contended() || for_hosts_.contended(); }

 private:
  using Place = std::tuple<format::ShardId, NodeId, std::uint32_t, std::uint32_t>;
  /// A load for ranks may wait for one for hosts, here too, so they share neither memory nor waiters.
  using LoadName = std::pair<Place, bool>;
  struct Load;

  void fetch(const protocol::ReadCommon& request, const std::stop_token& stop, const Callback<Buffer>& done);
  void leave(const LoadName& name, const std::shared_ptr<Load>& load);
  void end(const LoadName& name, const std::shared_ptr<Load>& load, Result<Buffer> bytes,
           const Budget::Share& memory);
  /// Needs the lock.
  void forget_when_idle();

  Links& links_;
  std::mutex mutex_;
  Lru<Place, Buffer> loaded_;
  std::map<LoadName, std::shared_ptr<Load>> loading_;
  std::optional<Instant> used_;  ///< When it was last, while it remembers anything.
  Budget for_ranks_;
  Budget for_hosts_;
};

}  // namespace cairn::client
