#include "cli/job/agent.hpp"

#include <netdb.h>

#include <ranges>
#include <semaphore>

#include "base/own_addresses.hpp"
#include "base/text.hpp"
#include "cli/common/spawn.hpp"
#include "cli/job/allocation.hpp"
#include "cli/job/child.hpp"
#include "cli/job/closing.hpp"
#include "cli/job/protocol.hpp"
#include "cli/job/scratch.hpp"
#include "cli/local/folder.hpp"
#include "cli/local/ports.hpp"
#include "client/launch/self.hpp"
#include "net/paths.hpp"
#include "net/rpc.hpp"

namespace cairn::cli::job {
namespace {

namespace fs = std::filesystem;

/// A scheduler's SIGTERM reaches some hosts so much later than it has killed the job's process.
constexpr Millis signal_lag = 2s;

constexpr Millis knock_period = 200ms;
constexpr Millis glance = 50ms;

std::atomic<bool> terminated = false;

std::set<std::string> addresses_of(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &hints, &found) != 0) return {};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  std::set<std::string> addresses;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(one->ai_addr, one->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    addresses.insert(text.data());
  }
  return addresses;
}

/// That of the host's name, which all can reach, and those of its fast cards.
std::vector<std::string> usual_addresses(const std::vector<OwnAddress>& own) {
  // Many hosts resolve their own name to a loopback address.
  const std::set<std::string> by_name = addresses_of(client::own_host());
  const OwnAddress named = std::ranges::min(
      own, {}, [&](const OwnAddress& one) { return std::pair(one.loopback, !by_name.contains(one.host)); });
  std::map<std::string, std::uint32_t> speeds;
  std::uint32_t most = 0;
  for (const OwnAddress& one : own) {
    const auto speed = is_card(one.interface) ? megabits_of(one.interface) : std::nullopt;
    if (speed) most = std::max(most, speeds[one.interface] = *speed);
  }
  const auto named_speed = megabits_of(named.interface);
  if (!named_speed) return {named.host};
  most = std::max(most, *named_speed);
  speeds.erase(named.interface);
  std::vector<std::string> hosts;
  // Others tell a slow card only by its subnet.
  bool misleads = false;
  for (const OwnAddress& one : own) {
    const auto card = speeds.extract(one.interface);
    if (!card || !net::keeps_up(card.mapped(), most)) continue;
    hosts.push_back(one.host);
    misleads |= !net::keeps_up(*named_speed, most) && one.neighbours(named.host);
  }
  if (!misleads) hosts.insert(hosts.begin(), named.host);
  return hosts;
}

/// Whether the job's process is gone, as its host says, or another has its port.
bool proves_death(const Status& failure) {
  return failure.code == Errc::not_found || failure.code == Errc::refused;
}

class Agent {
 public:
  Agent(const fs::path& shared, Invitation invitation, std::uint32_t launch, HostCommand* command = nullptr)
      : shared_(shared),
        command_(command),
        invitation_(std::move(invitation)),
        state_{random_u64(), launch, {.name = listed_name()}},
        network_(invitation_.secret, 1, invitation_.tls),
        leader_(network_.connect(invitation_.leader,
                                 {.on_notice = [this](const net::Incoming&) { news_.release(); },
                                  .on_broken = [this](const Status&) { news_.release(); },
                                  .tells_closed_port = true})) {
    state_.archive = invitation_.archive;
    if (const auto made = attempt([this] { make_offer(); }); !made.ok())
      state_.offer.trouble = made.failure().message;
  }
  ~Agent() { network_.stop(); }

  /// The leader may have yet to start, or be that of the job before.
  void await_leader(Millis timeout, const std::stop_token& stop) {
    bool dismissed = false;
    for (const Instant end = after(timeout);; std::this_thread::sleep_for(knock_period)) {
      auto orders = report();
      if (orders.ok() && !orders.value().leave) return;
      if (orders.ok()) dismiss();
      dismissed |= orders.ok();
      const std::string leader = to_string(invitation_.leader);
      if (orders.code() == Errc::refused)
        fail(Errc::refused, "the leader at {} refuses this host; check {}, --tls and --archive: {}", leader,
             secret_variable, orders.failure().message);
      if (Clock::now() < end && !stop.stop_requested()) continue;
      fail(Errc::unavailable, "the job's leader at {} {}", leader,
           dismissed ? "has all its hosts, or has gone on without this one"
                     : "does not answer: " + orders.failure().message);
    }
  }

  /// Returns the job's exit code, if it has given one.
  std::optional<int> serve(const std::stop_token& stop = {}) {
    std::optional<int> exit_code;
    // On the job's own host its death is always seen, and it may be suspended for any time.
    const Millis patience =
        invitation_.leader.host == state_.offer.address.host ? Millis::max() : longest_cut;
    for (Instant end = after(patience); Clock::now() < end; await_news()) {
      if (stop.stop_requested() && !state_.has_cluster) break;
      note_ended_nodes();
      auto orders = report();
      if (orders.ok() && orders.value().leave) {
        exit_code = orders.value().exit_code;
        break;
      }
      if (!orders.ok() && proves_death(orders.failure())) {
        finish_alone();
        break;
      }
      if (!orders.ok()) {
        std::this_thread::sleep_for(50ms);
        continue;
      }
      end = after(patience);
      follow(orders.value());
    }
    if (command_ != nullptr) command_->end();
    for (auto& [node, process] : nodes_) process.signal(SIGKILL);
    // A large folder takes a while, and silence would pass for this host's death.
    const auto cleared = std::async(std::launch::async, [this] {
      nodes_.clear();
      scratch_.reset();
    });
    while (cleared.wait_for(beat_period) != std::future_status::ready) (void)report();
    state_.left = true;
    (void)report();
    return exit_code;
  }

 private:
  /// Tells a leader that has no use for it not to wait, and becomes another agent for the next.
  void dismiss() {
    state_.left = true;
    (void)report();
    state_.left = false;
    state_.agent = random_u64();
  }

  void await_news() {
    if (command_ == nullptr) return (void)news_.try_acquire_for(beat_period);
    for (const Instant end = after(beat_period);
         command_->look() == state_.command && Clock::now() < end && !news_.try_acquire_for(glance);)
      continue;
    state_.command = command_->look();
  }

  void follow(const Orders& orders) {
    if (!orders.cluster.empty()) {
      write_file_durably(shared_ / cluster_file, orders.cluster);
      state_.has_cluster = true;
    }
    if (!started_) start_nodes(orders.nodes);
    if (command_ != nullptr) command_->follow(orders.command, shared_);
  }

  Result<Orders> report() { return net::start(*leader_, state_, 2 * beat_period).get(); }

  void finish_alone() {
    if (command_ != nullptr) command_->end();
    // One that the job has launched belongs to it, and a user who kills that means these too.
    if (nodes_.empty() || (command_ == nullptr && !wait_until(after(invitation_.scheduled ? signal_lag : 0ms),
                                                              [] { return terminated.load(); })))
      return;
    const auto own = nodes_ | std::views::keys;
    // The next job reports what comes of a failure.
    (void)attempt([&] { close_in_place_of_job(shared_, {own.begin(), own.end()}, longest_cut); });
  }

  void make_offer() {
    Offer& offer = state_.offer;
    offer.address = reachable_address(invitation_.interface);
    offer.address.port = ports_.claim(2 * most_nodes_on_host);
    scratch_.emplace(invitation_.folder.empty() ? temporary_folder() : fs::path(invitation_.folder));
    offer.folder = scratch_->path();
    offer.free_bytes = scratch_->free_bytes();
    offer.memory_bytes = memory_bytes();
    offer.in_memory = scratch_->in_memory();
  }

  fs::path log_of(NodeId node) const { return scratch_->path() / (local::Folder::node_name(node) + ".log"); }

  void start_nodes(const std::vector<NodeId>& nodes) {
    started_ = !nodes.empty();
    for (const NodeId node : nodes) {
      const auto started = attempt([&] {
        nodes_.try_emplace(
            node,
            Words{own_program(), "node", "--config", shared_ / cluster_file, "--node", std::to_string(node)},
            Child::Options{.log = log_of(node), .deaf = true, .on_our_death = SIGKILL});
      });
      if (!started.ok()) state_.ended[node] = started.failure().message;
    }
  }

  void note_ended_nodes() {
    for (auto& [node, process] : nodes_) {
      if (state_.ended.contains(node) || !process.exit_code()) continue;
      auto tail = attempt([&] { return tail_of(log_of(node)); });
      state_.ended[node] = fmt::format("it ended with code {}. The end of its log:\n{}", *process.exit_code(),
                                       tail.ok() ? tail.value() : tail.failure().message);
    }
  }

  const fs::path shared_;
  HostCommand* const command_;
  const Invitation invitation_;
  Beat state_;
  local::Ports ports_{true};
  std::optional<Scratch> scratch_;
  bool started_ = false;
  std::map<NodeId, Child> nodes_;
  std::counting_semaphore<> news_{0};
  net::Network network_;
  const std::shared_ptr<net::Channel> leader_;
};

}  // namespace

Address reachable_address(const std::string& interfaces) {
  const std::vector<OwnAddress> own = own_addresses();
  std::vector<std::string> hosts;
  for (const auto name : std::views::split(interfaces, ',')) {
    const auto found = std::ranges::find(own, std::string(name.begin(), name.end()), &OwnAddress::interface);
    if (found != own.end() && std::ranges::count(hosts, found->host) == 0) hosts.push_back(found->host);
  }
  if (interfaces.empty() && !own.empty()) hosts = usual_addresses(own);
  if (hosts.empty()) fail(Errc::invalid, "this host has no address on an interface {}", quote(interfaces));
  return {hosts.front(), 0, {hosts.begin() + 1, hosts.end()}};
}

void run_agent(const fs::path& shared, std::uint32_t launch) {
  for (const int number : job_signals) std::signal(number, SIG_IGN);
  std::signal(SIGTERM, [](int) { terminated = true; });
  auto invitation = serial::decode<Invitation>(read_file(shared / invitation_file));
  for (const auto& [name, value] : invitation.variables) setenv(name.c_str(), value.c_str(), 1);
  Agent(shared, std::move(invitation), launch).serve();
}

int join_job(const Invitation& invitation, HostCommand& command, Millis timeout,
             const std::stop_token& stop) {
  const Scratch files(temporary_folder());
  Agent agent(files.path(), invitation, 0, &command);
  agent.await_leader(timeout, stop);
  if (const auto code = agent.serve(stop)) return *code;
  fail(Errc::unavailable, "the job has failed, or has lost its leader; see what that has said, at {}",
       to_string(invitation.leader));
}

}  // namespace cairn::cli::job
