// What a starting node asks the others, and what their answers add up to.
#pragma once

#include <set>

#include "base/node_name.hpp"
#include "net/rpc.hpp"
#include "node/identity/cluster_name.hpp"
#include "node/identity/start_rule.hpp"

namespace cairn::node {

/// A folder that has replaced another with no operator has it, until the archive knows that.
inline std::filesystem::path unrecorded_file(const std::filesystem::path& folder) {
  return folder / "unrecorded";
}

/// In counts of FolderMount::moves.
struct Replacements {
  std::optional<std::uint64_t> unrecorded;     ///< The node's own folder, while it has `unrecorded_file`.
  std::map<std::string, std::uint64_t> known;  ///< Those that it has heard of, by address.
};

struct Standing {
  enum class Phase : std::uint8_t { blank, unconfirmed, started };

  Phase phase = Phase::started;
  ClusterName name;
  // Only a node that has started gives the rest.
  bool in_touch = false;
  Replacements replacements;
  std::set<NodeId> met;  ///< Those that it has seen serve.
  Membership members;
};

struct GetStanding {
  static constexpr std::uint16_t type = 153;
  using Reply = Standing;
};

struct Answers {
  NodeId self = 0;
  Membership members;
  std::map<NodeId, Standing> given;  ///< By those that were asked, and have answered.

  /// Those that Census::doubted counts.
  std::set<NodeId> doubted() const;
  Census census() const;
  /// There must be a name.
  Votes votes(const FolderNames& own) const;
};

/// The other nodes of a list, which grows by what they know, since an old configuration lacks nodes.
class Peers {
 public:
  Peers(net::Network& network, Membership members, NodeId self, std::string_view cluster);

  enum class Whom : std::uint8_t {
    few,  ///< Its neighbours, and the first nodes, which found a cluster.
    all,
  };

  /// The list first grows by `heard`.
  const Answers& ask(Whom whom, const Membership& heard = {});
  const Answers& answers() const { return answers_; }

 private:
  net::Network& network_;
  Answers answers_;
  const std::shared_ptr<NodeCheck> check_;
  std::map<NodeId, std::shared_ptr<net::Channel>> channels_;
};

}  // namespace cairn::node
