#include "base/membership.hpp"

#include "base/result.hpp"

namespace cairn {
namespace {

std::vector<NodeId> nodes_before(const Membership& members, Tenure limit) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < members.size(); ++node) {
    if (members[node].tenure < limit) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

NodeRecord record_of(const NodeConfig& node) {
  return {.address = node.address,
          .host = node.host.empty() ? node.address.host : node.host,
          .rack = node.rack,
          .tenure = node.retired ? Tenure::retired : Tenure::active};
}

Membership membership_of(const std::vector<NodeConfig>& nodes) {
  Membership members;
  for (const NodeConfig& node : nodes) members.push_back(record_of(node));
  return members;
}

Membership membership_of(const ClusterConfig& config) {
  Membership members = membership_of(config.nodes);
  for (NodeRecord& member : members) member.protection = config.protection;
  return members;
}

Membership membership_of(const std::vector<Address>& nodes) {
  Membership members;
  for (const Address& address : nodes)
    members.push_back({.address = address, .tenure = address.port == 0 ? Tenure::retired : Tenure::active});
  return members;
}

std::vector<NodeId> active_nodes(const Membership& members) { return nodes_before(members, Tenure::leaving); }

std::vector<NodeId> present_nodes(const Membership& members) {
  return nodes_before(members, Tenure::retired);
}

Protection protection_of(const Membership& members) {
  Protection strongest;
  for (const NodeRecord& member : members) {
    if (member.active()) strongest = std::max(strongest, member.protection);
  }
  return strongest;
}

AddressBook::AddressBook(Membership configured)
    : configured_(std::move(configured)), known_(std::make_shared<Membership>(configured_)) {}

std::shared_ptr<const Membership> AddressBook::read() const {
  const std::lock_guard lock(mutex_);
  return known_;
}

NodeRecord AddressBook::at(NodeId node) const {
  const auto members = read();
  if (node >= members->size()) fail(Errc::unavailable, "the address of node {} is not yet known here", node);
  return (*members)[node];
}

void AddressBook::learn(const Membership& recorded, Edition edition) {
  const std::lock_guard lock(mutex_);
  if (edition < edition_) return;
  edition_ = edition;
  // It never shrinks, so a number that was once valid stays so.
  Membership known = *known_;
  known.resize(std::max(known.size(), recorded.size()));
  for (NodeId node = 0; node < recorded.size(); ++node) {
    known[node] = recorded[node];
    if (node < configured_.size() && !configured_[node].retired())
      known[node].address = configured_[node].address;
  }
  known_ = std::make_shared<Membership>(std::move(known));
}

}  // namespace cairn
