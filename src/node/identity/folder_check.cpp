#include "node/identity/folder_check.hpp"

#include <spdlog/spdlog.h>

#include "archive/incarnations.hpp"
#include "base/membership.hpp"
#include "catalog/sqlite_store.hpp"
#include "client/cluster/protocol.hpp"
#include "commit/ledger/ledger.hpp"
#include "net/rpc.hpp"
#include "node/common/sealed.hpp"
#include "node/identity/blank_folder.hpp"
#include "node/identity/lineage.hpp"
#include "node/identity/map_store.hpp"

namespace cairn::node {
namespace {

constexpr Millis archive_patience = 10s;
constexpr Millis archive_retry = 1s;
/// The archive's word is better, since it also shows a wrong url. So it gets this start on the nodes.
constexpr Millis archive_lead = 2s;
constexpr Millis node_patience = 1s;
constexpr Millis node_retry = 100ms;

/// This also names the folders of releases up to 0.3.0, if they have had a seat.
ClusterName read_catalog(const std::filesystem::path& folder, commit::Ancestors& ancestors) {
  if (!exists(catalog::store_file(folder))) return {};
  const auto store = catalog::open_store(folder);
  const catalog::Page page = store->read(std::string(commit::cluster_key), 0);
  if (page.records.empty() || page.records.front().key != commit::cluster_key) return {};
  const auto cluster = commit::decode_stored<commit::ClusterRecord>(page.records.front().value.value());
  if (!cluster.founded) return {};
  ancestors = cluster.ancestors.value_or(commit::Ancestors());
  return {store->state().head.incarnation(), cluster.founding};
}

/// For a folder with no other name. A map of 0.3.0 or earlier shows at least that its cluster is as old.
ClusterName name_in_map(const std::filesystem::path& folder) {
  const auto map = read_sealed<commit::ClusterMap>(map_file(folder));
  return {static_cast<Incarnation>(map.stamp.term >> 32),
          map.founding == 0 ? some_odd_founding : map.founding};
}

/// Those of the folder's map, if that gives the node its address. Otherwise none.
Membership members_in_map(const NodeConfig& own, NodeId self) {
  auto map = attempt([&] { return read_sealed<commit::ClusterMap>(map_file(own.folder)); });
  if (!map.ok()) return {};
  const Membership& members = map.value().members;
  return self < members.size() && members[self].address == own.address ? members : Membership{};
}

/// The other nodes of one list.
class Witnesses {
 public:
  Witnesses(net::Network& network, const Membership& members, NodeId self) {
    const auto check = std::make_shared<NodeCheck>(members);
    for (const NodeId node : present_nodes(members)) {
      if (node == self) continue;
      channels_.push_back(network.connect(members[node].address,
                                          {.check_node = std::bind_front(&NodeCheck::require, check, node)}));
    }
  }

  std::ptrdiff_t size() const { return std::ssize(channels_); }

  /// Of those that answer. A node with a blank folder has no founding.
  std::vector<ClusterName> names() const {
    std::vector<std::future<Result<ClusterName>>> calls;
    calls.reserve(channels_.size());
    for (const auto& channel : channels_)
      calls.push_back(net::start(*channel, GetClusterName{}, node_patience));
    std::vector<ClusterName> names;
    for (auto& call : calls) {
      if (auto name = call.get(); name.ok()) names.push_back(name.value());
    }
    return names;
  }

  /// Whether one of that name has passed its own check. Until then, it answers nothing else.
  bool any_serves(const ClusterName& own) const {
    return std::ranges::any_of(channels_, [&](const auto& channel) {
      auto name = net::start(*channel, GetClusterName{}, node_patience).get();
      return name.ok() && name.value() == own &&
             net::start(*channel, protocol::GetKeptMap{}, node_patience).get().ok();
    });
  }

 private:
  std::vector<std::shared_ptr<net::Channel>> channels_;
};

/// One other node must agree, so that one wrong disk never passes. What an earlier incarnation has left
/// counts for nothing, whoever's it is.
bool most_agree(const ClusterName& own, const std::vector<ClusterName>& others) {
  const auto agreeing = std::ranges::count_if(others, [&](const ClusterName& other) {
    return own.fits(other.founding) || other.incarnation > own.incarnation;
  });
  return agreeing > 0 && 2 * agreeing >= std::ssize(others);
}

/// Each recovery draws a new name, so a copy of the archive from before one looks like a stranger's.
bool predates(archive::Archive& archive, const ClusterName& name, const archive::Patience& patience) {
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  const auto latest = archive::latest_entry(archive, listed, name.incarnation, 0, patience);
  return latest && latest->entry.incarnation < name.incarnation;
}

}  // namespace

FolderCheck::FolderCheck(const ClusterConfig& config, NodeId self) : config_(config), self_(self) {
  // What cannot be read twice is a failed disk, which the node reports as it starts.
  const auto add = [this](const std::filesystem::path& folder, const auto& read) {
    auto name = attempt([&] { return read(folder); });
    if (!name.ok()) name = attempt([&] { return read(folder); });
    if (name.ok() && name.value().founding != 0) names_.try_emplace(name.value(), folder);
  };
  const auto name_in_catalog = [this](const std::filesystem::path& folder) {
    return read_catalog(folder, ancestors_);
  };
  for (const std::filesystem::path& folder : folders_of(config.nodes.at(self))) add(folder, read_name);
  add(config.nodes.at(self).folder, name_in_catalog);
  if (names_.empty()) add(config.nodes.at(self).folder, name_in_map);
}

ClusterName FolderCheck::own_name() const {
  const ClusterName& latest = names_.rbegin()->first;
  return latest.founding == some_odd_founding ? ClusterName{} : latest;
}

bool FolderCheck::pass(const std::stop_token& stop, const std::function<bool()>& replaced) {
  if (names_.empty()) return !replaced();
  asker_ = start_thread([this](const std::stop_token& enough) { ask_archive(enough); });
  const bool passed = (archive_confirms(archive_lead, stop) || await_nodes(stop, replaced)) && !replaced();
  asker_.request_stop();
  if (passed && own_name().founding != 0) write_name(config_.nodes.at(self_), own_name());
  return passed;
}

void FolderCheck::ask_archive(const std::stop_token& stop) {
  const auto judge = [&]() -> std::optional<Status> {
    const auto archive = archive::open(config_.archive);
    for (const auto& [name, folder] : names_) {
      const LogOwner owner = owner_of_log(*archive, name, {archive_patience, stop});
      archive_is_empty_ = owner == LogOwner::none;
      if (owner == LogOwner::none) return Status{Errc::unavailable, "no cluster has written to it"};
      if (owner != LogOwner::other) continue;
      if (predates(*archive, name, {archive_patience, stop})) {
        archive_differs_ = true;
        archive_is_backup_ = why_no_backup(*archive, ancestors_, {archive_patience, stop}).empty();
        return Status{Errc::unavailable, "it may be a copy from before a recovery"};
      }
      return failure(
          Errc::refused,
          "{} belongs to another cluster than the archive {}; correct the archive's url, or if "
          "that is right, move the folder aside, as it may have that cluster's only copy of a version",
          folder.string(), config_.archive.url);
    }
    return std::nullopt;
  };
  for (bool again = true; again;) {
    auto judged = attempt(judge);
    const Status verdict =
        judged.ok() ? judged.value().value_or(Status{}) : Status{Errc::unavailable, judged.failure().message};
    {
      const std::lock_guard lock(mutex_);
      verdict_ = verdict;
    }
    answered_.notify_all();
    again = verdict.code == Errc::unavailable && sleep_for(archive_retry, stop);
  }
}

bool FolderCheck::archive_confirms(Millis wait, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!answered_.wait_for(lock, stop, wait, [this] { return verdict_.has_value(); })) return false;
  if (verdict_->code == Errc::refused) raise(*verdict_);
  return verdict_->ok();
}

// The others may be waiting too, so it answers their question meanwhile, and nothing else.
bool FolderCheck::await_nodes(const std::stop_token& stop, const std::function<bool()>& replaced) {
  const std::string problem = fmt::format(
      "node {} waits for the archive or the other nodes to confirm that {} is this cluster's; if it is left "
      "from another, move it aside",
      self_, names_.rbegin()->second.string());
  spdlog::warn("{}", problem);
  net::Router router;
  net::serve_now<GetClusterName>(router, [this](GetClusterName) { return own_name(); });
  std::atomic<bool> recovering = false;
  net::Network network(config_.secret, 1, config_.tls);
  const auto receive = [&](const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond) {
    if (orders_recovery(*peer, in)) recovering = true;
    if (in.type != GetClusterName::type) fail(Errc::unavailable, "{}", problem);
    router.route(peer, std::move(in), std::move(respond));
  };
  const Membership members = membership_of(config_.nodes);
  network.listen(config_.nodes.at(self_).address,
                 {.on_message = receive, .name = name_in(members, self_, config_.name)});
  const Witnesses configured(network, members, self_);
  // An old file may list only nodes that have retired. But the map is the folder's word, so it comes second.
  const Witnesses mapped(network, members_in_map(config_.nodes.at(self_), self_), self_);
  for (; !stop.stop_requested() && !replaced(); sleep_for(node_retry, stop)) {
    const auto has_no_name = [](const ClusterName& name) { return name.founding == 0; };
    std::vector<ClusterName> others = configured.names();
    const bool by_map = std::ranges::all_of(others, has_no_name) && mapped.size() > 0;
    if (by_map) others = mapped.names();
    const Witnesses& asked = by_map ? mapped : configured;
    const bool some_are_blank = std::erase_if(others, has_no_name) > 0;
    const auto agreed = [&](const auto& own) {
      if (!archive_differs_) return most_agree(own.first, others);
      const auto same = [&](const ClusterName& other) { return own.first.fits(other.founding); };
      return 2 * (std::ranges::count_if(others, same) + 1) > asked.size() + 1;
    };
    if (archive_confirms(0ms, stop) || std::ranges::all_of(names_, agreed)) return true;
    // Too few folders are left to be most. That takes the operator's word, and the catalog's for an archive.
    const ClusterName& own = names_.rbegin()->first;
    if (recovering && some_are_blank && (others.empty() || most_agree(own, others)) &&
        (archive_is_empty_ || archive_is_backup_ || (archive_differs_ && asked.any_serves(own))))
      return true;
  }
  return false;
}

}  // namespace cairn::node
