#include "cli/job/crew.hpp"

#include "cli/common/output.hpp"
#include "cli/common/spawn.hpp"
#include "cli/job/agent.hpp"

namespace cairn::cli::job {
namespace {

/// With no new agent for this part of the timeout, those that are missing are not waited for.
constexpr int lag_divisor = 6;
/// A launch that fails is repeated in so many parts, which finds a dead host among 1,000 in two more.
constexpr std::size_t parts_of_failed = 32;

// A job's own options, as Slurm leaves them for its steps.
const std::vector<std::string> step_options{
    "SLURM_CPUS_PER_",     "SLURM_NTASKS_PER_",  "SLURM_TRES_PER_TASK",
    "SLURM_GPUS_PER_TASK", "SLURM_DISTRIBUTION", "SLURM_HOSTFILE",
    "SLURM_HINT",          "SLURM_CPU_BIND",     "SRUN_CPUS_PER_TASK"};

}  // namespace

Crew::Crew(const Allocation& allocation, std::filesystem::path shared, Invitation invitation)
    : allocation_(&allocation), shared_(std::move(shared)) {
  invitation.secret = random_token(32);
  invitation.leader = reachable_address(invitation.interface);
  listen(invitation);
  write_file_durably(shared_ / invitation_file, serial::encode(invitation));
}

Crew::Crew(const Invitation& invitation, std::uint32_t hosts) : archive_(invitation.archive) {
  launches_.emplace_back().hosts.resize(hosts);
  Invitation own = invitation;
  listen(own);
}

void Crew::listen(Invitation& invitation) {
  const net::ServerHooks hooks{std::bind_front(&Crew::hear, this), std::bind_front(&Crew::lose, this)};
  invitation.leader.port =
      network_.emplace(invitation.secret, 2, invitation.tls).listen(invitation.leader, hooks);
}

Crew::~Crew() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
    for (auto& [agent, member] : members_)
      order(member, {.leave = true, .exit_code = member.orders.leave ? std::nullopt : exit_code_});
  }
  wait_until(after(10min), [this] {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(members_, [this](const auto& entry) {
      return entry.second.state.left || entry.second.closed || is_dead(entry.second);
    });
  });
  // A launcher that has lost a host may wait for it.
  const auto has_ended = [](Launch& one) { return !one.process || one.process->exit_code(); };
  wait_until(after(1s), [&] { return std::ranges::all_of(launches_, has_ended); });
  network_->stop();
  for (Launch& one : launches_) {
    if (one.process) one.process->signal(SIGTERM);
  }
  wait_until(after(1s), [&] { return std::ranges::all_of(launches_, has_ended); });
}

void Crew::hear(const std::shared_ptr<net::Peer>& peer, const net::Incoming& in,
                const net::Respond& respond) {
  Beat beat = net::parse<Beat>(in);
  if (beat.archive != archive_)
    return respond(failure(Errc::refused, "its job has the archive {}", archive_));
  const std::lock_guard lock(mutex_);
  Launch& launch = launches_.at(beat.launch);
  const auto [entry, fresh] = members_.try_emplace(beat.agent);
  Member& member = entry->second;
  if (fresh) {
    member.orders.leave = ending_ || launch.given_up || launch.agents.size() == launch.hosts.size();
    if (!member.orders.leave) {
      launch.agents.push_back(beat.agent);
      last_news_ = Clock::now();
    }
    const auto listed = std::ranges::find_if(launch.hosts, std::bind_front(same_host, beat.offer.name));
    if (listed != launch.hosts.end()) beat.offer.name = *listed;
    if (launch.hosts.size() == 1 && !run_commands()) beat.offer.name = launch.hosts.front();
  } else {
    beat.offer = std::move(member.state.offer);
  }
  agents_[peer->id()] = beat.agent;
  member = {std::move(beat), std::move(member.orders), peer, Clock::now()};
  Orders orders = member.orders;
  if (run_commands() && !orders.leave) {
    if (!member.state.has_cluster) orders.cluster = cluster_;
    if (orders.command.start != member.state.command.start) orders.command.hosts = command_hosts_;
  }
  respond(net::Outgoing{Beat::type, serial::encode(orders)});
}

void Crew::lose(std::uint64_t peer, bool expelled) {
  const std::lock_guard lock(mutex_);
  const auto agent = agents_.extract(peer);
  if (!agent) return;
  if (Member& member = members_.at(agent.mapped()); member.peer->id() == peer) {
    member.killed = !expelled && !is_dead(member);
    member.closed = true;
  }
}

void Crew::order(Member& member, Orders orders) {
  member.orders = std::move(orders);
  member.peer->notify(net::pack(Nudge{}));
}

void Crew::launch(const HostList& hosts) {
  const Words agent{own_program(), "job", "--join", shared_, "--launch", std::to_string(launches_.size())};
  Launch& added = launches_.emplace_back();
  added.hosts = hosts;
  added.process.emplace(allocation_->launcher(hosts, agent),
                        Child::Options{.without = step_options, .log = log()});
}

void Crew::launch_in_parts(const HostList& hosts, std::size_t parts) {
  parts = allocation_->launches_groups() ? std::min(parts, hosts.size()) : hosts.size();
  for (std::size_t part = 0; part < parts; ++part) {
    const auto edge = [&](std::size_t number) {
      return hosts.begin() + static_cast<std::ptrdiff_t>(number * hosts.size() / parts);
    };
    launch({edge(part), edge(part + 1)});
  }
}

// A launcher that lacks a host may end all its processes at any time, so none of those is kept.
void Crew::give_up(Launch& failed, bool try_again) {
  failed.given_up = true;
  std::set<std::string> answered;
  for (const std::uint64_t agent : failed.agents) {
    answered.insert(members_.at(agent).state.offer.name);
    order(members_.at(agent), {.leave = true});
  }
  if (failed.hosts.size() == 1) return;
  HostList sound;
  HostList doubtful;
  for (const std::string& host : failed.hosts) (answered.contains(host) ? sound : doubtful).push_back(host);
  if (doubtful.empty()) std::swap(sound, doubtful);
  launch_in_parts(sound, 1);
  if (try_again || sound.empty()) launch_in_parts(doubtful, parts_of_failed);
  if (last_news_ != Instant::max()) last_news_ = Clock::now();
}

std::vector<Offer> Crew::await_all(Millis timeout, const std::function<void()>& check) {
  std::unique_lock lock(mutex_);
  Launch& all = launches_.front();
  const auto has_died = [this](std::uint64_t agent) {
    Member& member = members_.at(agent);
    return member.orders.leave = member.state.left || is_dead(member);
  };
  const auto has_answered = [this](std::uint64_t agent) { return members_.at(agent).heard >= last_news_; };
  Instant asked_about;
  // Nothing has launched them together, so one that is late may well come, also in the place of a dead one.
  for (const Instant end = after(timeout);;) {
    std::erase_if(all.agents, has_died);
    const bool full = all.agents.size() == all.hosts.size();
    if ((full && std::ranges::all_of(all.agents, has_answered)) || Clock::now() >= end) break;
    if (full && std::exchange(asked_about, last_news_) != last_news_) {
      for (const std::uint64_t agent : all.agents) members_.at(agent).peer->notify(net::pack(Nudge{}));
    }
    lock.unlock();
    std::this_thread::sleep_for(5ms);
    check();
    lock.lock();
  }
  all.given_up = true;
  if (all.agents.empty()) fail(Errc::unavailable, "no host has joined, not even this one");
  if (all.agents.size() < all.hosts.size())
    tell(fmt::format("only {} of {} hosts have joined, so the job goes on with those", all.agents.size(),
                     all.hosts.size()));
  chosen_ = all.agents;
  std::ranges::sort(chosen_, {}, [this](std::uint64_t agent) {
    const std::string& name = members_.at(agent).state.offer.name;
    return std::pair(name.size(), name);
  });
  std::vector<Offer> offers;
  offers.reserve(chosen_.size());
  for (const std::uint64_t agent : chosen_) offers.push_back(members_.at(agent).state.offer);
  return offers;
}

std::vector<Offer> Crew::gather(Millis timeout, const std::function<void()>& check) {
  if (run_commands()) return await_all(timeout, check);
  std::unique_lock lock(mutex_);
  launch_in_parts(allocation_->hosts(), 1);
  for (Instant first_due = after(timeout);;) {
    const bool joined = last_news_ != Instant::max();
    const bool late = Clock::now() >= (joined ? last_news_ + timeout / lag_divisor : first_due);
    bool settled = true;
    for (std::size_t number = 0, count = launches_.size(); number < count; ++number) {
      Launch& one = launches_[number];
      const bool ended = one.process->exit_code().has_value();
      if (one.given_up || (one.agents.size() == one.hosts.size() && !ended)) continue;
      settled = false;
      if (ended || late) give_up(one, ended);
    }
    if (settled) break;
    if (late) first_due = after(timeout);
    lock.unlock();
    std::this_thread::sleep_for(5ms);
    check();
    lock.lock();
  }

  std::map<std::string, std::size_t> places;
  for (const std::string& host : allocation_->hosts()) places.try_emplace(host, places.size());
  std::multimap<std::size_t, std::uint64_t> in_order;
  for (const Launch& one : launches_) {
    if (one.given_up) continue;
    for (const std::uint64_t agent : one.agents) {
      const auto place = places.find(members_.at(agent).state.offer.name);
      in_order.emplace(place == places.end() ? SIZE_MAX : place->second, agent);
    }
    for (const std::string& host : one.hosts) places.erase(host);
  }
  if (in_order.empty()) fail(Errc::unavailable, "no host answers. The launcher says:\n{}", tail_of(log()));
  HostList silent;
  std::ranges::copy_if(allocation_->hosts(), std::back_inserter(silent),
                       [&](const auto& host) { return places.contains(host); });
  if (!silent.empty()) {
    const std::string said = tail_of(log());
    tell(fmt::format("no answer from {}, so the job goes on without{}{}", name_hosts(silent),
                     said.empty() ? "" : ". The launcher says:\n", said));
  }
  std::vector<Offer> offers;
  for (const auto& [place, agent] : in_order)
    offers.push_back(members_.at(chosen_.emplace_back(agent)).state.offer);
  return offers;
}

void Crew::start(const std::vector<std::vector<NodeId>>& nodes, const ClusterConfig& config) {
  const std::lock_guard lock(mutex_);
  if (run_commands()) cluster_ = to_toml(config);
  for (std::size_t host = 0; host < nodes.size(); ++host) order(members_.at(chosen_.at(host)), {nodes[host]});
}

void Crew::nudge() {
  const std::lock_guard lock(mutex_);
  for (const std::uint64_t agent : chosen_) members_.at(agent).peer->notify(net::pack(Nudge{}));
}

void Crew::order_commands(const CommandOrders& orders) {
  const std::lock_guard lock(mutex_);
  const bool starts = std::exchange(command_start_, orders.start) != orders.start;
  HostList hosts;
  for (const std::uint64_t agent : chosen_) {
    Member& member = members_.at(agent);
    Orders own = member.orders;
    if (starts && !member.dead) {
      own.command = {orders.start, static_cast<std::uint32_t>(hosts.size())};
      hosts.push_back(member.state.offer.name);
    }
    own.command.signals = orders.signals;
    // One that returns after a silence must not go on with an earlier start.
    own.command.end = orders.end || own.command.start != orders.start;
    order(member, std::move(own));
  }
  if (starts) command_hosts_ = fmt::format("{}", fmt::join(hosts, ","));
}

std::optional<int> Crew::commands_exit_code() {
  const std::lock_guard lock(mutex_);
  int code = 0;
  for (const std::uint64_t agent : chosen_) {
    const Member& member = members_.at(agent);
    if (member.orders.command.start != command_start_) continue;
    const CommandState& state = member.state.command;
    const auto own = state.start == command_start_ ? state.exit_code : std::nullopt;
    if (!own && !member.dead) return std::nullopt;
    if (code == 0) code = own.value_or(128 + SIGKILL);
  }
  return code;
}

// An agent whose connection breaks makes another at once.
bool Crew::is_dead(const Member& member) const {
  return Clock::now() - std::max(member.heard, awake_since_) >
         (member.closed ? 3 * beat_period : host_silence);
}

Crew::Roll Crew::roll() {
  const std::lock_guard lock(mutex_);
  // A pause of this process condemns no host.
  if (Clock::now() - std::exchange(last_roll_, Clock::now()) > host_silence / 2) awake_since_ = last_roll_;
  Roll roll{.all_heard = Instant::max()};
  for (const std::uint64_t agent : chosen_) {
    Member& member = members_.at(agent);
    member.dead = member.dead || is_dead(member);
    (member.dead ? roll.dead : roll.live).push_back(member.state.offer.name);
    member.dead ? roll.gone.insert(member.orders.nodes.begin(), member.orders.nodes.end())
                : void(roll.all_heard = std::min(roll.all_heard, member.heard));
    roll.may_return |= member.dead && !member.killed;
    for (const auto& [node, why] : member.state.ended) {
      roll.ended[node] = why;
      roll.gone.insert(node);
    }
  }
  return roll;
}

}  // namespace cairn::cli::job
