#include "node/pace/trials.hpp"

#include "node/pace/pace_record.hpp"

namespace cairn::node {
namespace {

// Naps are counted, not time, so a process that has to wait for a core gets longer.
constexpr Millis trial_time = 400ms;
constexpr Millis trial_nap = 5ms;
constexpr Millis peers_patience = 10s;
// More than a link lets through in a burst.
constexpr std::uint64_t least_trial_bytes = 768 * KiB;
constexpr std::size_t gentle_filler_bytes = 4 * KiB;
constexpr std::size_t most_filler_bytes = 2 * MiB;
constexpr std::size_t trial_partners = 8;
// One of them may be slow too.
constexpr std::size_t compared_peers = 2;
// A peer must move this many times as much as the suspect did in its own trial.
constexpr std::uint64_t least_lead = 4;

/// Its body is dropped, and the reply has that many bytes.
struct Filler {
  static constexpr std::uint16_t type = 170;
  using Reply = Buffer;
  std::uint64_t bytes = 0;
};

/// Asks whether the node passes that trial.
struct TryWay {
  static constexpr std::uint16_t type = 171;
  using Reply = bool;
  Way way = Way::link_in;
  std::uint64_t bytes = 0;
};

/// Of all trials, since two may share a link. Its gauge leaves these out, so no trial causes another.
std::atomic<std::uint64_t>& filled_bytes(Way way) {
  static std::array<std::atomic<std::uint64_t>, all_ways.size()> bytes;
  return bytes.at(static_cast<std::size_t>(way));
}

std::uint64_t all_bytes(Way way) {
  return Gauge::of(way).read().bytes + bytes_beside(way) + filled_bytes(way);
}

std::uint64_t in_a_trial(std::uint64_t bytes_per_s) { return bytes_per_s * trial_time.count() / 1000; }

// A file system may compress zeros.
Buffer filler_of(std::size_t bytes) {
  static const Buffer noise = [] {
    Buffer all = Buffer::allocate(most_filler_bytes);
    std::uint64_t count = 0;
    std::generate_n(reinterpret_cast<std::uint64_t*>(all.data()), all.size() / 8,
                    [&] { return mix(++count); });
    return all;
  }();
  return noise.slice(0, std::min(bytes, most_filler_bytes));
}

}  // namespace

struct Trials::Goal {
  const Way way;
  const std::uint64_t reading;
  const std::size_t filler_bytes;
  /// Writes count before their sync, so by its bytes alone a disk could pass while all syncs stall.
  std::atomic<bool> awaits_sync = false;
  std::atomic<bool> over = false;

  std::uint64_t left() const {
    return std::max<std::uint64_t>(reading - std::min(reading, all_bytes(way)), awaits_sync ? 1 : 0);
  }
  bool open() const { return !over && left() > 0; }
};

Trials::Trials(Resources& node, net::Router& router) : node_(node) {
  net::serve_now<Filler>(router, [](const Filler& request) { return filler_of(request.bytes); });
  net::serve_on<TryWay>(for_peers_, router, [this](const TryWay& trial) {
    return shortfall(trial.way, trial.bytes, Manner::as_peer) == 0;
  });
}

Trials::Channels Trials::partners() {
  const std::lock_guard lock(mutex_);
  auto former = std::exchange(partners_, {});
  Channels channels;
  for (NodeId peer = node_.self; channels.size() < trial_partners;) {
    peer = node_.links().next_usable(peer);
    if (peer == node_.self || !node_.links().usable(peer) || partners_.contains(peer)) break;
    channels.push_back(partners_[peer] = former[peer] ? former[peer] : node_.links().connect(peer, {}));
    channels.back()->open();
  }
  return channels;
}

void Trials::fill_link(const std::shared_ptr<Goal>& goal, const std::shared_ptr<net::Channel>& partner,
                       std::size_t bytes) {
  const auto next = [goal, weak = std::weak_ptr(partner), bytes](const Result<Buffer>& reply) {
    if (!reply.ok()) return;
    filled_bytes(goal->way) += bytes;
    if (const auto same = weak.lock(); same && goal->open())
      fill_link(goal, same, std::min(bytes + bytes / (bytes < 64 * KiB ? 4 : 1), goal->filler_bytes));
  };
  goal->way == Way::link_out ? net::call(*partner, Filler{}, peers_patience, next, {filler_of(bytes)})
                             : net::call(*partner, Filler{bytes}, peers_patience, next);
}

std::uint64_t Trials::shortfall(Way way, std::uint64_t bytes, Manner manner) {
  const auto goal = std::make_shared<Goal>(way, all_bytes(way) + bytes,
                                           std::min(round_up(bytes / 16 + 1, page_bytes), most_filler_bytes));
  goal->awaits_sync = way == Way::disk_write && manner == Manner::as_peer;
  if (is_link(way)) {
    for (const auto& partner : partners())
      fill_link(goal, partner, manner == Manner::gentle ? gentle_filler_bytes : goal->filler_bytes);
  } else {
    for (unsigned left = disk_threads; left > 0; --left)
      disk_fillers_.run([this, goal] { fill_disks(*goal); });
  }
  for (auto naps = trial_time / trial_nap; naps > 0 && goal->open(); --naps)
    sleep_for(trial_nap, node_.stop());
  return goal->over.exchange(true) ? 0 : goal->left();
}

// The store has its own way to find a disk that is full or broken.
void Trials::fill_disks(Goal& goal) {
  (void)attempt([&] {
    if (goal.awaits_sync) {
      node_.store.exercise(filler_of(page_bytes), false,
                           [first = true]() mutable { return std::exchange(first, false); });
      goal.awaits_sync = false;
    }
    node_.store.exercise(filler_of(goal.filler_bytes), goal.way == Way::disk_read,
                         [&] { return goal.open(); });
  });
  goal.over = true;
}

Trials::Outcome Trials::compare(Way way, std::uint64_t bytes_per_s, bool again) {
  const std::uint64_t bytes = std::max(least_trial_bytes, 2 * in_a_trial(bytes_per_s));
  std::uint64_t& peers_bytes = peers_bytes_.at(static_cast<std::size_t>(way));
  // Most suspects are sound. They show it alone, with no load on the peers or from them.
  if (!again) {
    const std::uint64_t moved = bytes - shortfall(way, bytes);
    if (moved == bytes) return Outcome::well;
    // The suspect rate may be partly from before the fault.
    peers_bytes = std::max(
        {2 * least_trial_bytes, least_lead * moved, slow_factor * std::min(moved, in_a_trial(bytes_per_s))});
  }
  const TryWay trial{way, peers_bytes};
  std::vector<std::future<Result<bool>>> peers;
  for (const auto& partner : partners()) {
    if (peers.size() < compared_peers) peers.push_back(net::start(*partner, trial, peers_patience));
  }
  // A full trial would choke a link that still crawls. And after losses, a slow link's bytes are confirmed in
  // bursts, so it must pass twice.
  const bool may_be_well =
      !again || (shortfall(way, least_trial_bytes / 4, Manner::gentle) == 0 && passes(way, bytes));
  if (may_be_well && passes(way, bytes)) return Outcome::well;
  // A link that has just begun to crawl loses small messages too, for seconds, so only its next trial waits
  // for the peers. But so do sound links that take over another node's work.
  const auto map = node_.links().map();
  const bool first =
      std::ranges::none_of(map->nodes, [](const commit::NodeView& node) { return node.slow.any(); });
  const bool hurries = !again && first && bytes < 2 * least_trial_bytes && is_link(way);
  Outcome outcome = Outcome::unknown;
  for (int naps = 0; !peers.empty() && sleep_for(trial_nap, node_.stop()); ++naps) {
    const bool late = naps * trial_nap >= trial_time / 2;
    if (hurries && late && outcome == Outcome::unknown) return Outcome::slow;
    const auto peer = std::ranges::find_if(peers, [](const auto& each) { return ready_within(each, 0ms); });
    if (peer == peers.end()) continue;
    Result<bool> passed = peer->get();
    peers.erase(peer);
    // A late peer may have begun after a stall that both shared.
    if (passed.ok() && passed.value())
      return late && !again && passes(way, bytes) ? Outcome::well : Outcome::slow;
    if (passed.ok()) outcome = Outcome::like_its_peers;
  }
  return outcome;
}

void Trials::stop() {
  for_peers_.stop();
  disk_fillers_.stop();
}

}  // namespace cairn::node
