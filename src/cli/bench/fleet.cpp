#include "cli/bench/fleet.hpp"

#include <thread>

#include "base/units.hpp"
#include "client/launch/self.hpp"

namespace cairn::cli::bench {
namespace {

constexpr Millis glance = 50ms;

}  // namespace

Fleet::Fleet(const Plan& plan, const std::string& config, const std::optional<Address>& listen)
    : plan_(plan), local_(plan, 0, config) {
  if (!listen) return;
  listen_on(*listen, load_client_config(config));
  if (remotes_ready(plan_.timeout)) return;
  const std::lock_guard lock(mutex_);
  fail(Errc::unavailable, "only {} of {} hosts are here after {}; run `cairn bench --join` on the others",
       remotes_.size() + 1, plan_.hosts, format_duration(plan_.timeout));
}

void Fleet::listen_on(const Address& address, const ClientConfig& config) {
  router_.on_call<Join>(
      [this](const Join& join, const auto& call) { call.reply(attempt([&] { return admit(join); })); });
  router_.on_call<ReadClock>([](ReadClock, const auto& call) { call.reply(stamp_now()); });
  router_.on_call<NextOrder>([this](NextOrder next, auto call) {
    caller().tally = std::move(next.tally);
    caller().waiting = std::move(call.reply);
  });
  router_.on_call<GiveUp>([this](const GiveUp& give_up, const auto& call) {
    if (failure_.ok()) failure_ = failure(give_up.cause.code, "{}: {}", caller().name, give_up.cause.message);
    call.reply(Done{});
  });

  net::ServerHooks hooks;
  hooks.on_message = std::bind_front(&Fleet::route, this);
  hooks.on_close = [this](std::uint64_t peer, bool) {
    const std::lock_guard lock(mutex_);
    if (remotes_.contains(peer)) remotes_[peer].closed = true;
    changed_.notify_all();
  };
  const std::uint16_t port = network_.emplace(bench_secret(config), 1, config.tls).listen(address, hooks);
  fmt::print(stderr, "waiting for hosts at {}\n", to_string({address.host, port}));
}

void Fleet::route(const std::shared_ptr<net::Peer>& peer, net::Incoming in, net::Respond respond) {
  const std::lock_guard lock(mutex_);
  calling_peer_ = peer->id();
  if (in.type != Join::type) caller().heard = Clock::now();
  router_.route(peer, std::move(in), std::move(respond));
  changed_.notify_all();
}

Welcome Fleet::admit(const Join& join) {
  if (join.version != relay_version) {
    fail(Errc::refused, "it speaks version {} of the benchmark's protocol, and this program speaks {}",
         relay_version, join.version);
  }
  if (!remotes_.contains(calling_peer_)) {
    const auto number = static_cast<std::uint32_t>(remotes_.size() + 1);
    if (number == plan_.hosts) fail(Errc::refused, "it already has its {} hosts", plan_.hosts);
    remotes_[calling_peer_] = {number, join.name, fmt::format("host {} ({})", number, join.name),
                               Clock::now()};
  }
  return {plan_, caller().number};
}

Fleet::Remote& Fleet::caller() {
  const auto found = remotes_.find(calling_peer_);
  if (found == remotes_.end()) fail(Errc::refused, "this is a benchmark, and the caller has not joined it");
  return found->second;
}

bool Fleet::remotes_ready(Millis limit) {
  std::unique_lock lock(mutex_);
  return changed_.wait_until(lock, after(limit), [&] {
    if (!failure_.ok()) raise(failure_);
    std::uint32_t ready = 0;
    for (const auto& [peer, remote] : remotes_) {
      if (remote.closed) fail(Errc::unavailable, "{} left the benchmark", remote.name);
      if (Clock::now() > remote.heard + plan_.timeout) {
        fail(Errc::unavailable, "{} has been silent for {}", remote.name, format_duration(plan_.timeout));
      }
      ready += remote.waiting ? 1 : 0;
    }
    return ready + 1 == plan_.hosts;
  });
}

void Fleet::broadcast(const Order& order) {
  const std::lock_guard lock(mutex_);
  for (auto& [peer, remote] : remotes_) std::exchange(remote.waiting, nullptr)(order);
}

void Fleet::start(Role role, Step step, VersionId version, std::uint32_t attempt) {
  // Time for the order to reach every worker. If it arrives later, the step only looks slower.
  const bool timed = step == Step::write || step == Step::copy || step == Step::restart;
  const std::chrono::nanoseconds travel =
      (plan_.hosts > 1 ? 20ms : 2ms) + 50us * (count_of(role, plan_) / plan_.hosts);
  const auto due = std::chrono::system_clock::now() + (timed ? travel : 0ns);
  const Order order{role, step, version, attempt, stamp_of(due)};
  broadcast(order);
  local_.start(order);
  std::this_thread::sleep_until(due);
}

Tally Fleet::collect() {
  for (; !local_.done(); local_.watch(glance)) remotes_ready(0ms);
  while (!remotes_ready(glance)) local_.watch(0ms);
  Tally tally;
  const auto add = [&](const std::string& name, const Tally& host) {
    tally.add(host);
    if (host.last_finish > 0)
      tally.hosts.push_back({name, host.last_begun, host.last_finish, host.last_end, host.cpu_ns});
  };
  add(client::own_host(), local_.tally());
  const std::lock_guard lock(mutex_);
  for (const auto& [peer, remote] : remotes_) add(remote.host, remote.tally);
  return tally;
}

void Fleet::idle_until(Instant end) {
  do {
    local_.watch(std::min(glance, until(end)));
    remotes_ready(0ms);
  } while (Clock::now() < end);
}

void Fleet::finish() {
  broadcast({.step = Step::finish});
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, after(plan_.timeout), [&] {
    return std::ranges::all_of(remotes_, [](const auto& entry) { return entry.second.closed; });
  });
}

}  // namespace cairn::cli::bench
