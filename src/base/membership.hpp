// Who belongs to a cluster. A node keeps its number and address for good, and no number is used twice, so an
// old list of nodes is always the start of today's.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "base/config.hpp"
#include "base/ids.hpp"

namespace cairn {

/// It only moves forward.
enum class Tenure : std::uint8_t {
  active,
  leaving,  ///< It takes no new shards, but still serves those that it has.
  retired,  ///< Nothing depends on it.
};

/// Holds the place of a port that records of 0.2.0 have. Its value makes no difference.
enum class FormerPort : std::uint16_t {};
constexpr bool operator==(FormerPort, FormerPort) { return true; }

/// Stored in the catalog: see base/serial.hpp before changing it.
struct NodeRecord {
  Address address;
  FormerPort former_peer_port{};
  FormerPort former_client_port{};
  std::string host;
  std::string rack;
  Tenure tenure = Tenure::active;
  std::optional<NodeId> replaces;  ///< That node leaves once this one is up.
  Protection protection;           ///< As its own configuration has it.

  bool active() const { return tenure == Tenure::active; }
  bool retired() const { return tenure == Tenure::retired; }
  bool operator==(const NodeRecord&) const = default;
};

/// By node number.
using Membership = std::vector<NodeRecord>;

NodeRecord record_of(const NodeConfig& node);
Membership membership_of(const std::vector<NodeConfig>& nodes);
Membership membership_of(const ClusterConfig& config);
/// From a client's list, in which a retired node has no address.
Membership membership_of(const std::vector<Address>& nodes);

/// The numbers of the nodes that are active, or that have not yet retired.
std::vector<NodeId> active_nodes(const Membership& members);
std::vector<NodeId> present_nodes(const Membership& members);

/// Of new stripes and the catalog: the strongest that an active node is set to. So a node that has missed an
/// edit of the configuration never weakens it, whoever coordinates.
Protection protection_of(const Membership& members);

/// What a process knows of the membership: its configuration, brought up to date by the catalog's record.
/// The configuration's addresses stand, since a host may know a node by another name. Safe on many threads.
class AddressBook {
 public:
  /// Orders the records that a process hears of: a coordinator's term, and a count within it.
  using Edition = std::pair<Term, std::uint64_t>;

  explicit AddressBook(Membership configured);

  const Membership& configured() const { return configured_; }
  std::shared_ptr<const Membership> read() const;
  /// Throws Unavailable for a number that it does not know.
  NodeRecord at(NodeId node) const;
  /// Does nothing if it has a later edition.
  void learn(const Membership& recorded, Edition edition);

 private:
  const Membership configured_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Membership> known_;
  Edition edition_;
};

}  // namespace cairn
