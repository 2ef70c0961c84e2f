// A reader's way to whoever fetches common bytes for its host: the host's node, or else one of its ranks.
// That rank serves only processes with its own user and credential. Readers check every byte, and after any
// failure ask the nodes themselves. See journal/common-keys.md.
#pragma once

#include "client/cluster/protocol.hpp"
#include "client/cluster/session.hpp"

namespace cairn::client {

/// Safe on many threads. Make it with std::make_shared.
class HostSharer : public std::enable_shared_from_this<HostSharer> {
 public:
  /// If this process becomes its host's sharer, it stays so after this object has gone, and holds up to
  /// `memory_bytes`. It shares small reads only `in_team`: a lone analyst must not wait for another.
  HostSharer(Session& session, TxnId version, std::size_t memory_bytes, bool in_team)
      : session_(session), version_(version), memory_bytes_(memory_bytes), in_team_(in_team) {}

  /// How many copies of so many bytes a node should send before their readers come here.
  std::uint8_t most_copies(std::size_t bytes) const;
  /// Like Links::call to the holder, which it asks itself if the sharer fails.
  void call(NodeId holder, protocol::ReadShard read, Wait wait, const Callback<Buffer>& done,
            const Buffer& reply_place, const std::stop_token& stop);

 private:
  /// Null once that rank has failed.
  std::shared_ptr<net::Channel> channel_to_rank();

  Session& session_;
  const TxnId version_;
  const std::size_t memory_bytes_;
  const bool in_team_;
  std::mutex mutex_;
  std::shared_ptr<net::Channel> channel_;
  std::atomic<bool> rank_failed_ = false;
};

}  // namespace cairn::client
