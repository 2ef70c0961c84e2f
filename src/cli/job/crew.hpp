// The agents on a job's hosts, as `cairn job` sees them.
#pragma once

#include <deque>

#include "cli/job/allocation.hpp"
#include "cli/job/child.hpp"
#include "cli/job/protocol.hpp"
#include "net/rpc.hpp"

namespace cairn::cli::job {

/// Then a host counts as dead, until it is heard again. No promise depends on it.
constexpr Millis host_silence = 8s;

/// Use it on one thread, which outlives it.
class Crew {
 public:
  /// It fills in the invitation's secret and leader, and writes it to `shared`.
  Crew(const Allocation& allocation, std::filesystem::path shared, Invitation invitation);
  /// For a job that was started on so many hosts. Throws IoError unless this process is the first to listen
  /// where the invitation says.
  Crew(const Invitation& invitation, std::uint32_t hosts);
  /// Waits for the agents that answer to end their nodes and delete their folders.
  ~Crew();

  /// Launches the agents, and returns the offers of those that answer, in the hosts' order. It says which
  /// hosts are left out. Throws Unavailable if all are, and what `check` does.
  std::vector<Offer> gather(Millis timeout, const std::function<void()>& check);
  /// For each of those offers, the nodes that its host is to run.
  void start(const std::vector<std::vector<NodeId>>& nodes, const ClusterConfig& config);

  struct Roll {
    HostList live;
    HostList dead;
    Instant all_heard;                    ///< Since then, every live host has been.
    std::map<NodeId, std::string> ended;  ///< The nodes that have, and why.
    std::set<NodeId> gone;                ///< Those, and the dead hosts'.
    bool may_return = false;              ///< Some dead host may only be paused or cut off.
  };
  Roll roll();
  /// Has every agent report at once.
  void nudge();

  /// Whether the agents were started with the job, and each runs the command. The next three are for that.
  bool run_commands() const { return allocation_ == nullptr; }
  /// Gives the agents of live hosts these orders, each with its index.
  void order_commands(const CommandOrders& orders);
  /// Of the latest start, once it has ended on every live host: the first that is not 0, in the hosts' order.
  std::optional<int> commands_exit_code();
  /// For the agents to exit with.
  void set_exit_code(int code) { exit_code_ = code; }

 private:
  struct Member {
    Beat state;
    Orders orders;
    std::shared_ptr<net::Peer> peer;
    Instant heard;
    bool closed = false;
    bool killed = false;  ///< Its connection was closed by its host, and not after a silence.
    bool dead = false;
  };
  struct Launch {
    HostList hosts;
    std::optional<Child> process;
    std::vector<std::uint64_t> agents;  ///< That have answered.
    bool given_up = false;
  };

  void listen(Invitation& invitation);
  std::vector<Offer> await_all(Millis timeout, const std::function<void()>& check);
  void hear(const std::shared_ptr<net::Peer>& peer, const net::Incoming& in, const net::Respond& respond);
  void lose(std::uint64_t peer, bool expelled);
  void launch(const HostList& hosts);
  void launch_in_parts(const HostList& hosts, std::size_t parts);
  void give_up(Launch& failed, bool try_again);
  void order(Member& member, Orders orders);
  bool is_dead(const Member& member) const;
  std::filesystem::path log() const { return shared_ / "launcher.log"; }

  const Allocation* const allocation_ = nullptr;
  const std::filesystem::path shared_;
  const std::string archive_;  ///< See Invitation.
  std::mutex mutex_;
  std::deque<Launch> launches_;
  std::map<std::uint64_t, Member> members_;        ///< By agent.
  std::map<std::uint64_t, std::uint64_t> agents_;  ///< By connection.
  std::vector<std::uint64_t> chosen_;              ///< The agents of the offers.
  Instant last_news_ = Instant::max();             ///< When an agent last joined, or a launch was repeated.
  bool ending_ = false;
  std::string cluster_;
  std::string command_hosts_;
  std::uint32_t command_start_ = 0;
  std::optional<std::uint8_t> exit_code_;
  Instant last_roll_ = Clock::now();
  Instant awake_since_ = last_roll_;
  std::optional<net::Network> network_;
};

}  // namespace cairn::cli::job
