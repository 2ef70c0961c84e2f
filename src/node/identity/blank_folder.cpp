#include "node/identity/blank_folder.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/log.hpp"
#include "base/node_name.hpp"
#include "client/cluster/protocol.hpp"
#include "node/common/sealed.hpp"
#include "node/identity/map_store.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

/// As many as a segment has parity shards.
constexpr std::size_t most_blank = 2;
/// One of them may be down when the old folders return.
constexpr std::ptrdiff_t least_witnesses = 2;
constexpr Millis census_patience = 1s;
constexpr Millis census_rest = 200ms;
/// All nodes may be waiting, and each asks all.
constexpr Millis census_rest_per_node = 10ms;

struct Acquaintances {
  std::set<NodeId> met;
  bool in_touch = false;  ///< With a coordinator, so it has met every node that serves.
  Membership members;
  bool blank = false;  ///< It waits on a blank folder, and knows nothing.
  Replacements replacements;
};

struct GetMetNodes {
  static constexpr std::uint16_t type = 153;
  using Reply = Acquaintances;
};

fs::path word_file(const fs::path& folder) { return folder / "new"; }

/// Every release has left one of these. One that cannot be read is a failed disk, which the node reports.
bool is_blank(const fs::path& folder) {
  return std::ranges::none_of(std::array{"node-name", "map", "catalog", "shards"}, [&](const char* name) {
    std::error_code unreadable;
    return exists(folder / name, unreadable) || unreadable;
  });
}

/// Counts the nodes whose folders may be blank.
class FolderCensus {
 public:
  FolderCensus(const ClusterConfig& config, NodeId self, net::Network& network)
      : config_(config), self_(self), network_(network), members_(membership_of(config.nodes)) {}

  /// The other nodes that keep this one from starting: they have had a folder, and do not show one.
  std::set<NodeId> take(const Membership& heard, const std::stop_token& stop) {
    add_to_members(members_, heard);
    std::map<NodeId, Acquaintances> answers;
    // An old configuration lacks nodes.
    for (std::size_t asked = 0; std::exchange(asked, members_.size()) != members_.size();)
      answers = ask_all();
    const std::vector<NodeId> present = present_nodes(members_);
    std::set<NodeId> doubted(present.begin(), present.end());
    doubted.erase(self_);
    archive_trouble_.clear();
    unrecorded_ = false;
    std::set<NodeId> met;
    bool served = false;
    blank_ = std::erase_if(answers, [](const auto& answer) { return answer.second.blank; });
    for (auto& [node, answer] : answers) {
      if (is_remembered(node, answers)) doubted.erase(node);
      unrecorded_ |= doubted.contains(node);
      met.merge(answer.met);
      served |= answer.in_touch;
    }
    // A node that is new to the cluster has no disk that could be missing.
    replaces_ = served ? met.contains(self_) : !met.empty();
    if (served && !replaces_) return {};
    if (served) std::erase_if(doubted, [&](NodeId node) { return !met.contains(node); });
    if (doubted.size() < most_blank || (met.empty() && archive_is_unused(stop))) return {};
    return doubted;
  }

  /// Whether this node may have had a folder.
  bool replaces() const { return replaces_; }
  /// Whether some of those nodes count only until the archive knows of their folders.
  bool awaits_record() const { return unrecorded_; }
  /// Why the archive has not said whether the cluster is new. Empty if it has, or the nodes have.
  const std::string& archive_trouble() const { return archive_trouble_; }
  /// Whether the return of silent nodes could not end the wait.
  bool needs_operator() const { return blank_ >= most_blank; }
  Millis rest() const { return std::max(census_rest, census_rest_per_node * std::ssize(members_)); }

 private:
  /// Whether the node's old folder would be known for that, if it came back with all others that are hidden.
  bool is_remembered(NodeId node, const std::map<NodeId, Acquaintances>& answers) const {
    const std::optional<std::uint64_t> moves = answers.at(node).replacements.unrecorded;
    const auto knows = [&, address = to_string(members_[node].address)](const Acquaintances& other) {
      const auto known = other.replacements.known.find(address);
      return !other.replacements.unrecorded && known != other.replacements.known.end() &&
             known->second >= moves;
    };
    return !moves || std::ranges::count_if(answers | std::views::values, knows) >= least_witnesses;
  }

  std::map<NodeId, Acquaintances> ask_all() {
    std::map<NodeId, std::future<Result<Acquaintances>>> calls;
    for (const NodeId node : present_nodes(members_)) {
      if (node == self_) continue;
      auto& channel = channels_[node];
      if (!channel) {
        channel = network_.connect(members_[node].address,
                                   {.check_node = std::bind_front(&NodeCheck::require, check_, node)});
      }
      calls[node] = net::start(*channel, GetMetNodes{}, census_patience);
    }
    std::map<NodeId, Acquaintances> answers;
    for (auto& [node, call] : calls) {
      auto answer = call.get();
      if (!answer.ok()) continue;
      add_to_members(members_, answer.value().members);
      answers[node] = std::move(answer.value());
    }
    return answers;
  }

  bool archive_is_unused(const std::stop_token& stop) {
    auto unused = attempt([&] {
      if (!archive_) archive_ = archive::open(config_.archive);
      return archive::awaits_first_cluster(*archive_, {2s, stop});
    });
    // A setting that can never work ends the node, as it would on any other folder.
    if (!archive_) raise(unused.failure());
    archive_trouble_ = unused.ok() ? "" : unused.failure().message;
    return unused.ok() && unused.value();
  }

  const ClusterConfig& config_;
  const NodeId self_;
  net::Network& network_;
  Membership members_;
  const std::shared_ptr<NodeCheck> check_ = std::make_shared<NodeCheck>(members_);
  std::map<NodeId, std::shared_ptr<net::Channel>> channels_;
  std::unique_ptr<archive::Archive> archive_;
  std::string archive_trouble_;
  std::size_t blank_ = 0;
  bool replaces_ = false;
  bool unrecorded_ = false;
};

}  // namespace

bool orders_recovery(const net::Peer& peer, const net::Incoming& in) {
  return in.type == protocol::Recover::type &&
         (peer.credential() == CredentialId::node || peer.credential() == CredentialId::owner);
}

void allow_blank_folder(const fs::path& folder) {
  if (!is_blank(folder)) return;
  create_private_folder(folder);
  write_file_durably(word_file(folder), "");
}

void await_folder(const ClusterConfig& config, NodeId self, const std::stop_token& stop) {
  const NodeConfig& own = config.nodes.at(self);
  std::atomic<bool> admitted = false;
  const auto waits = [&] {
    std::error_code unreadable;
    return !remove(word_file(own.folder), unreadable) && is_blank(own.folder) && !admitted;
  };
  if (!waits()) return;

  std::mutex mutex;
  NodeStatus status;
  // An old configuration may list only nodes that have retired. The others then find this one, and give it
  // their map.
  Membership heard = membership_of(config.nodes);
  const auto members = [&] {
    const std::lock_guard lock(mutex);
    return heard;
  };
  net::Router router;
  net::serve_now<protocol::GetKeptMap>(
      router, [&](const protocol::GetKeptMap&) { return commit::ClusterMap{.members = members()}; });
  net::serve_now<protocol::KeepMap>(router, [&](const protocol::KeepMap& request) {
    const std::lock_guard lock(mutex);
    add_to_members(heard, request.map.members);
    return Done{};
  });
  net::serve_now<GetMetNodes>(router, [](GetMetNodes) { return Acquaintances{.blank = true}; });
  net::serve_now<protocol::GetStatus>(router, [&](protocol::GetStatus) {
    const std::lock_guard lock(mutex);
    return protocol::NodeReport{status};
  });
  const auto receive = [&](const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond) {
    const bool is_node = peer->credential() == CredentialId::node;
    const bool is_owner = peer->credential() == CredentialId::owner;
    // A node gets no status, since a recovery's roll call must wait until this one has started.
    if (is_node ? in.type == protocol::GetKeptMap::type || in.type == protocol::KeepMap::type ||
                      in.type == GetMetNodes::type
                : is_owner && in.type == protocol::GetStatus::type)
      return router.route(peer, std::move(in), std::move(respond));
    if (orders_recovery(*peer, in)) admitted = true;
    const std::lock_guard lock(mutex);
    fail(Errc::unavailable, "{}", status.problem);
  };
  net::Network network(config.secret, 1, config.tls);
  FolderCensus census(config, self, network);
  bool listens = false;
  do {
    const std::set<NodeId> doubted = census.take(members(), stop);
    if (doubted.empty()) {
      // Its disk may have been mounted during the census.
      if (!census.replaces() || !waits()) return;
      create_private_folder(own.folder);
      write_file_durably(unrecorded_file(own.folder), "");
      return;
    }
    std::string why = fmt::format(
        "node {} waits, since its folder {} is blank, and {} more nodes have a blank one or do not answer, "
        "such as {}. Mount the disks, or start those nodes. If the disks are new, run `cairn recover --yes`",
        self, own.folder.string(), doubted.size(), fmt::join(doubted | std::views::take(4), ", "));
    if (census.awaits_record())
      why += ". A folder that was blank counts until the archive has taken note of it, or two older ones";
    if (!census.archive_trouble().empty())
      why += ". A new cluster starts once its archive answers: " + census.archive_trouble();
    {
      const std::lock_guard lock(mutex);
      status.problem = why;
      status.needs_operator = status.needs_recovery =
          census.needs_operator() && census.archive_trouble().empty();
    }
    if (std::exchange(listens, true)) continue;
    spdlog::warn("{}", why);
    network.listen(own.address,
                   {.on_message = receive, .name = name_in(membership_of(config.nodes), self, config.name)});
  } while (sleep_for(census.rest(), stop) && waits());
}

MetNodes::MetNodes(Resources& node, net::Router& router, std::function<bool()> in_touch,
                   std::function<Replacements()> replacements)
    : node_(node), file_(node.own().folder / "met") {
  if (auto kept = attempt([&] { return read_sealed<std::set<NodeId>>(file_); }); kept.ok()) {
    met_ = std::move(kept.value());
  } else if (std::error_code unreadable; exists(map_file(node.own().folder), unreadable)) {
    // Releases up to 0.4.0 kept no such file.
    for (const NodeId member : present_nodes(*node.book.read())) met_.insert(member);
  }
  chores_.run(file_, [this] { write_file_durably(file_, seal(met())); });
  net::serve_now<GetMetNodes>(
      router, [this, in_touch = std::move(in_touch), replacements = std::move(replacements)](GetMetNodes) {
        note_map();
        return Acquaintances{met(), in_touch(), *node_.book.read(), false, replacements()};
      });
}

std::set<NodeId> MetNodes::met() const {
  const std::lock_guard lock(mutex_);
  return met_;
}

void MetNodes::note_map() {
  const auto map = node_.links().map();
  const std::lock_guard lock(mutex_);
  const std::size_t before = met_.size();
  for (NodeId node = 0; node < map->nodes.size(); ++node) {
    if (map->up(node)) met_.insert(node);
  }
  if (met_.size() != before) chores_.run(file_, [this] { write_file_durably(file_, seal(met())); });
}

}  // namespace cairn::node
