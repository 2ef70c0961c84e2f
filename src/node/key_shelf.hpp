// The sorted index entries of the finished writers that call this node home.
#pragma once

#include <mutex>

#include "format/index.hpp"
#include "node/peer_protocol.hpp"

namespace cairn::node {

/// Safe on many threads.
class KeyShelf {
 public:
  /// Returns whether it now has all of the writer's entries.
  bool put(protocol::PutKeys message);
  void forget(commit::PartyId writer);

  /// These throw Unavailable if a writer's entries are not all here.
  std::vector<std::string> sample(const protocol::SampleKeys& request) const;
  protocol::KeyPage fetch(const protocol::FetchKeys& request) const;

 private:
  using Chunks = std::vector<protocol::KeyChunk>;

  std::vector<std::shared_ptr<const Chunks>> find(const std::vector<commit::PartyId>& writers) const;

  mutable std::mutex mutex_;
  std::map<commit::PartyId, Chunks> arriving_;
  std::map<commit::PartyId, std::shared_ptr<const Chunks>> whole_;
};

}  // namespace cairn::node
