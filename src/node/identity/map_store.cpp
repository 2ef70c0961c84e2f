#include "node/identity/map_store.hpp"

#include <spdlog/spdlog.h>

#include "node/common/sealed.hpp"

namespace cairn::node {

namespace {

using protocol::GetKeptMap;
using protocol::KeepMap;

bool has_retired(NodeId node, const commit::ClusterMap& map) {
  return node < map.members.size() && map.members[node].retired();
}

void log_retirement(NodeId node) { spdlog::info("node {} has retired, and may be switched off", node); }

}  // namespace

void add_to_members(Membership& members, const Membership& other) {
  if (first_misplaced(members, other)) return;
  for (NodeId node = 0; node < other.size(); ++node) {
    if (node == members.size()) members.push_back(other[node]);
    if (other[node].retired() && other[node].address == members[node].address)
      members[node].tenure = Tenure::retired;
  }
}

MapStore::MapStore(Resources& node, MetNodes& met, net::Router& router)
    : node_(node), met_(met), file_(map_file(node.own().folder)) {
  if (const auto loaded = attempt([this] { load(); }); !loaded.ok()) {
    if (loaded.code() == Errc::refused) raise(loaded.failure());
    unread_ = loaded.failure();
    chores_.run(file_, [this] { load(); });
  }
  serve_now<GetKeptMap>(router, [this](const GetKeptMap& request) {
    const std::lock_guard lock(mutex_);
    if (!unread_.ok()) raise(unread_);
    if (!has_map()) return list_as_map();
    return kept_.stamp > request.known ? kept_ : commit::ClusterMap{.stamp = kept_.stamp};
  });
  if (auto name = attempt([&] { return read_name(node.own().folder); }); name.ok()) name_ = name.value();
  serve_now<GetClusterName>(router, [this](GetClusterName) { return name(); });
  serve_now<KeepMap>(router, [this](const KeepMap& request) {
    note(request.map);
    return Done{};
  });
}

void MapStore::load() {
  auto map =
      attempt([&] { return exists(file_) ? read_sealed<commit::ClusterMap>(file_) : commit::ClusterMap{}; });
  if (map.code() == Errc::refused || map.code() == Errc::io) raise(map.failure());
  const std::lock_guard lock(mutex_);
  unread_ = {};
  if (!map.ok() || map.value().stamp <= kept_.stamp) return;
  kept_ = std::move(map.value());
  learn(kept_.members, kept_.edition());
  if (has_retired(node_.self, kept_)) log_retirement(node_.self);
}

void MapStore::learn(const Membership& members, AddressBook::Edition edition) {
  node_.links().book().learn(members, edition);
  node_.book.learn(members, edition);
}

commit::ClusterMap MapStore::list_as_map() const {
  commit::ClusterMap map;
  map.members = *node_.book.read();
  return map;
}

void MapStore::add_to_list(const Membership& other) {
  Membership members = *node_.book.read();
  add_to_members(members, other);
  if (members != *node_.book.read()) learn(members, {});
}

void MapStore::note(const commit::ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  if (map.stamp == commit::MapStamp{} && !has_map()) return add_to_list(map.members);
  if (const ClusterName name{static_cast<Incarnation>(map.stamp.term >> 32), map.founding};
      name.founding != 0 && name.incarnation >= name_.incarnation && std::exchange(name_, name) != name)
    chores_.run(node_.own().folder, [this, name] { write_name(node_.own(), name); });
  if (!map.stamp.outdates(kept_.stamp)) return;
  if (has_retired(node_.self, map) && !has_retired(node_.self, kept_)) log_retirement(node_.self);
  kept_ = map;
  unread_ = {};
  node_.links().book().learn(map.members, map.edition());
  // The catalog learns last, so that after a power cut the node still knows every member that it has seated.
  chores_.run(file_, [this, map] {
    const auto written = attempt([&] { write_file_durably(file_, seal(map)); });
    node_.book.learn(map.members, map.edition());
    if (!written.ok()) raise(written.failure());
  });
}

ClusterName MapStore::name() const {
  const std::lock_guard lock(mutex_);
  return name_;
}

commit::MapStamp MapStore::kept_stamp() const {
  const std::lock_guard lock(mutex_);
  return kept_.stamp;
}

void MapStore::compare_with(NodeId node) {
  node_.links().call(node, client::Lane::small, GetKeptMap{kept_stamp()}, {2s},
                     [this, node](Result<commit::ClusterMap> map) {
                       if (!map.ok()) return;
                       note(map.value());
                       offer(node, map.value().stamp);
                     });
}

void MapStore::offer(NodeId node, const commit::MapStamp& theirs) {
  std::unique_lock lock(mutex_);
  if (has_map() ? !kept_.stamp.outdates(theirs) : theirs != commit::MapStamp{}) return;
  const KeepMap request{has_map() ? kept_ : list_as_map()};
  lock.unlock();
  node_.links().call(node, client::Lane::small, request, {2s}, [](const Result<Done>&) {});
}

std::optional<Tenure> MapStore::tenure() const {
  const std::lock_guard lock(mutex_);
  if (!kept_.members.empty() && node_.self >= kept_.members.size()) return std::nullopt;
  return node_.links().book().at(node_.self).tenure;
}

MapStore::Legacy MapStore::gather() {
  client::Links& links = node_.links();
  // A later map may name nodes that have a later one still.
  for (std::uint32_t asked = 0; std::exchange(asked, links.size()) != links.size();) {
    for (auto& reply : links.ask_all(GetKeptMap{kept_stamp()}, {10s, 2s})) {
      if (reply.ok()) note(reply.value());
      if (reply.code() == Errc::io) {
        fail(Errc::unavailable, "a node cannot tell where shards are: {}; mend its disk, or delete that file",
             reply.failure().message);
      }
    }
  }
  const std::lock_guard lock(mutex_);
  node_.book.learn(kept_.members, kept_.edition());
  Legacy legacy{*node_.book.read()};
  // A map of the first release has no members, and fits only a cluster of its size.
  if (!kept_.members.empty() || kept_.groups.size() == legacy.members.size()) legacy.groups = kept_.groups;
  return legacy;
}

}  // namespace cairn::node
