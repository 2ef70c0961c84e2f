#include "node/identity/start.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "node/common/sealed.hpp"
#include "node/identity/map_store.hpp"
#include "node/identity/neighbours.hpp"
#include "upgrade/import.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;
using Phase = Standing::Phase;
using Whom = Peers::Whom;

constexpr Millis least_rest = 200ms;
/// All nodes may be waiting, and each asks all.
constexpr Millis rest_per_node = 10ms;

bool is_small(const Answers& answers) { return present_nodes(answers.members).size() <= most_all_neighbours; }

fs::path word_file(const fs::path& folder) { return folder / "new"; }

/// Uses up the operator's word, if there is one.
bool stays_blank(const fs::path& folder) {
  std::error_code unreadable;
  return !remove(word_file(folder), unreadable) && is_blank(folder);
}

/// Those of the folder's map, if that gives the node its address. Otherwise none.
Membership members_in_map(const NodeConfig& own, NodeId self) {
  auto map = attempt([&] { return read_sealed<commit::ClusterMap>(map_file(own.folder)); });
  if (!map.ok()) return {};
  const Membership& members = map.value().members;
  return self < members.size() && members[self].address == own.address ? members : Membership{};
}

}  // namespace

/// The connections of a node that has not started. Its port is free again once this is destroyed.
class Start::Lobby {
 public:
  Lobby(const ClusterConfig& config, NodeId self) : config_(config), self_(self) {
    // An old configuration may list only nodes that have retired. The others then find this one, and give it
    // their map.
    net::serve_now<protocol::GetKeptMap>(
        router_, [this](const protocol::GetKeptMap&) { return commit::ClusterMap{.members = heard_}; });
    net::serve_now<protocol::KeepMap>(router_, [this](const protocol::KeepMap& request) {
      add_to_members(heard_, request.map.members);
      return Done{};
    });
    net::serve_now<GetStanding>(router_, [this](GetStanding) { return standing_.value(); });
    net::serve_now<GetClusterName>(router_, [this](GetClusterName) { return standing_.value().name; });
    net::serve_now<protocol::GetStatus>(
        router_, [this](protocol::GetStatus) { return protocol::NodeReport{status_}; });
  }

  /// With no standing, nothing in its folder can be trusted, and it answers nobody.
  void wait(const std::string& why, bool needs_operator, std::optional<Standing> standing) {
    {
      const std::lock_guard lock(mutex_);
      status_ = {.problem = why};
      status_.needs_operator = status_.needs_recovery = needs_operator;
      standing_ = std::move(standing);
    }
    if (std::exchange(listens_, true)) return;
    network.listen(config_.nodes.at(self_).address,
                   {.on_message = std::bind_front(&Lobby::receive, this),
                    .name = name_in(membership_of(config_.nodes), self_, config_.name)});
  }

  const Answers& ask(Whom whom) {
    std::unique_lock lock(mutex_);
    const Membership heard = heard_;
    lock.unlock();
    return configured.ask(whom, heard);
  }

  bool recovering() const { return recovering_; }

 private:
  bool answers(CredentialId who, std::uint16_t type) const {
    if (!standing_) return false;
    const bool blank = standing_->phase == Phase::blank;
    // A node gets no status, since a recovery's roll call must wait until this one has started.
    if (who != CredentialId::node)
      return blank && who == CredentialId::owner && type == protocol::GetStatus::type;
    return type == GetStanding::type ||
           (blank ? type == protocol::GetKeptMap::type || type == protocol::KeepMap::type
                  : type == GetClusterName::type);
  }

  void receive(const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond) {
    const CredentialId who = peer->credential();
    if (in.type == protocol::Recover::type && (who == CredentialId::node || who == CredentialId::owner))
      recovering_ = true;
    const std::lock_guard lock(mutex_);
    if (!answers(who, in.type)) fail(Errc::unavailable, "{}", status_.problem);
    router_.route(peer, std::move(in), std::move(respond));
  }

  const ClusterConfig& config_;
  const NodeId self_;
  bool listens_ = false;
  std::atomic<bool> recovering_ = false;
  std::mutex mutex_;
  Membership heard_ = membership_of(config_.nodes);
  NodeStatus status_;
  std::optional<Standing> standing_;
  net::Router router_;

 public:
  net::Network network{config_.secret, 1, config_.tls};
  Peers configured{network, heard_, self_, config_.name};
  std::optional<Peers> mapped;
};

void allow_blank_folder(const fs::path& folder) {
  if (!is_blank(folder)) return;
  create_private_folder(folder);
  write_file_durably(word_file(folder), "");
}

Start::Start(const ClusterConfig& config, NodeId self, std::optional<AwaitedMount> awaited)
    : config_(config), self_(self), own_(config.nodes.at(self)), awaited_(std::move(awaited)) {}

void Start::take_folders() {
  claim_ = disks_.emplace(config_, self_).claim();
  if (claim_.marks == Marks::foreign) return;
  for (const std::string& why : disks_->unmounted()) spdlog::error("{}", why);
  usable_ = disks_->usable_config();
  if (!usable_ || config_.job) return;
  upgrade::import_old_catalog(*usable_, self_);
  names_ = read_names(usable_->nodes[self_], ancestors_);
  // Release 0.3.0 left no mark.
  for (const auto& [name, place] : names_) {
    if (name.founding % 2 == 1) claim_ = disks_->claim_of_earlier_release(place);
  }
}

bool Start::paths_changed() const {
  if (awaited_) return !awaited_->lasts(own_.folder);
  return disks_ && (disks_->covered() || (!usable_ && disks_->missing_has_returned()));
}

ClusterName Start::own_name() const {
  return names_.empty() || names_.rbegin()->first.founding == some_odd_founding ? ClusterName{}
                                                                                : names_.rbegin()->first;
}

bool Start::pass(const std::stop_token& stop) {
  Lobby lobby(config_, self_);
  std::optional<Decision> logged;
  while (!stop.stop_requested()) {
    if (!disks_ && !awaited_ && !stays_blank(own_.folder)) take_folders();
    const Decision decision = decide(lobby, stop);
    const std::string why = explain(decision, lobby.configured.answers());
    if (stop.stop_requested() || paths_changed()) break;
    if (!serves(decision)) {
      if (std::exchange(logged, decision) != decision) spdlog::warn("{}", why);
      const Standing standing{disks_ ? Phase::unconfirmed : Phase::blank, own_name()};
      lobby.wait(why, decision == Decision::await_operator,
                 decision == Decision::await_mount ? std::nullopt : std::optional(standing));
      const auto nodes = std::min(lobby.configured.answers().members.size(), 2 * most_all_neighbours);
      sleep_for(std::max(least_rest, rest_per_node * static_cast<int>(nodes)), stop);
      continue;
    }
    if (auto& inquiry = inquiries_.at(disks_ ? 1 : 0)) inquiry->end();
    if (disks_) {
      if (own_name().founding != 0) write_name(usable_config().nodes[self_], own_name());
      disks_->mark();
      return true;
    }
    // Its disk may have been mounted during the census.
    if (decision == Decision::serve_as_replacement && stays_blank(own_.folder)) {
      create_private_folder(own_.folder);
      write_file_durably(unrecorded_file(own_.folder), "");
    }
    take_folders();  // Its disks need not be blank, so it is judged again.
  }
  return false;
}

// A large cluster's start mostly waits only for the archive or the first nodes, and would never end if all
// asked all meanwhile. A node that has served is the exception, and a refusal needs everybody's word.
Decision Start::decide(Lobby& lobby, const std::stop_token& stop) {
  const Answers& answers = lobby.configured.answers();
  if (is_small(answers)) return decide(lobby, Whom::all, stop);
  const Decision first = decide(lobby, Whom::few, stop);
  if (serves(first)) return first;
  const Millis rest = rest_per_node * std::ssize(answers.members);
  if (!asks_all_at_) asks_all_at_ = after(answers.census().met_self ? 0ms : rest);
  if (Clock::now() < *asks_all_at_ && first != Decision::refuse_founding && !lobby.recovering()) return first;
  const Decision second = decide(lobby, Whom::all, stop);
  asks_all_at_ = after(rest);
  return second;
}

Decision Start::decide(Lobby& lobby, Whom whom, const std::stop_token& stop) {
  Evidence evidence{
      .for_job = config_.job.has_value(), .marks = claim_.marks, .recovering = lobby.recovering()};
  if (disks_) evidence.contents = names_.empty() ? Contents::nameless : Contents::named;
  if (disks_ && !usable_) evidence.mounted = Mounted::no_disk;
  if (awaited_) evidence.mounted = awaited_->hidden ? Mounted::hiding : Mounted::bare;
  for (;;) {
    const Decision decision = judge_start(evidence);
    if (decision == Decision::ask_archive) {
      evidence.archive = ask_archive(stop);
    } else if (decision == Decision::ask_census) {
      evidence.census = lobby.ask(whom).census();
    } else if (decision == Decision::ask_votes) {
      // The neighbours may all have another cluster's folders.
      evidence.votes = whom == Whom::all ? ask_votes(lobby) : Votes{};
    } else {
      return decision;
    }
  }
}

ArchiveSays Start::ask_archive(const std::stop_token& stop) {
  auto& inquiry = inquiries_.at(disks_ ? 1 : 0);
  if (!inquiry) inquiry.emplace(config_, names_, ancestors_);
  archive_ = inquiry->answer(stop);
  return archive_.says;
}

// An old file may list only nodes that have retired. But the map is the folder's word, so it comes second.
Votes Start::ask_votes(Lobby& lobby) const {
  const Answers& answers = lobby.ask(Whom::all);
  if (!lobby.mapped) lobby.mapped.emplace(lobby.network, members_in_map(own_, self_), self_, config_.name);
  const bool by_map = !answers.census().any_named && !lobby.mapped->answers().members.empty();
  return (by_map ? lobby.mapped->ask(Whom::all) : answers).votes(names_);
}

std::string Start::explain(Decision decision, const Answers& answers) const {
  const std::string folder = own_.folder.string();
  switch (decision) {
    case Decision::refuse_marks:
    case Decision::refuse_used_folder:
      fail(Errc::refused, "{}", claim_.why);
    case Decision::refuse_archive:
      fail(Errc::refused,
           "{} belongs to another cluster than the archive {}; correct the archive's url, or if that is "
           "right, move the folder aside, as it may have that cluster's only copy of a version",
           archive_.detail, config_.archive.url);
    case Decision::refuse_founding:
      fail(Errc::refused,
           "the archive {} was prepared for a new cluster of another name, and this one could answer for the "
           "cluster whose name it has. Correct the url, or use the files that `cairn init` wrote for this "
           "archive. If it replaces a lost one, first start the nodes that have their folders. If no other "
           "cluster has this name, run `cairn init --cluster NAME` on the archive",
           config_.archive.url);
    case Decision::await_confirmation:
      return fmt::format(
          "node {} waits for the archive or the other nodes to confirm that {} is this cluster's; if it is "
          "left from another, move it aside{}",
          self_, names_.rbegin()->second.string(),
          claim_.marks == Marks::lost ? ". Its file node-name is lost; if all are, run `cairn recover --yes`"
                                      : "");
    case Decision::await_mount:
      return fmt::format("node {} waits, since {}", self_,
                         awaited_ ? awaited_->describe(own_.folder) : disks_.value().unmounted().front());
    case Decision::await_nodes:
    case Decision::await_operator:
      break;
    default:
      return {};
  }
  const std::set<NodeId> doubted = answers.doubted();
  std::string why = fmt::format(
      "node {} waits, since its folder {} is blank, and {} more nodes have a blank one or do not answer, "
      "such as {}. Mount the disks, or start those nodes. If the disks are new, run `cairn recover --yes`",
      self_, folder, doubted.size(), fmt::join(doubted | std::views::take(4), ", "));
  if (std::ranges::any_of(answers.given, [&](const auto& answer) {
        return answer.second.replacements.unrecorded && doubted.contains(answer.first);
      }))
    why += ". A folder that was blank counts until the archive has taken note of it, or two older ones";
  if (!answers.census().met_any && archive_.says == ArchiveSays::nothing)
    why += ". A new cluster starts once its archive answers: " + archive_.detail;
  return why;
}

}  // namespace cairn::node
