#include "net/paths.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/result.hpp"
#include "net/tuning.hpp"

namespace cairn::net {
namespace {

struct Candidate {
  Path path;
  std::uint64_t megabits = 0;
  bool direct = false;  ///< It needs no router.
  /// In one subnet, paths with the same first number share no card.
  std::pair<std::size_t, std::size_t> place;
};

/// One address of each card in that host's subnet.
std::vector<OwnAddress> cards_beside(const std::string& host, const std::vector<OwnAddress>& own) {
  std::vector<OwnAddress> found;
  for (const OwnAddress& one : own) {
    if (one.neighbours(host) && std::ranges::count(found, one.interface, &OwnAddress::interface) == 0)
      found.push_back(one);
  }
  return found;
}

std::vector<Candidate> candidates(const std::vector<std::string>& hosts, const Cards& cards) {
  const auto speed_of = [&](const OwnAddress& own) {
    const auto said = cards.megabits.find(own.interface);
    return said == cards.megabits.end() ? UINT32_MAX : said->second;
  };
  std::vector<Candidate> found;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const std::string& host = hosts[index];
    const std::vector<OwnAddress> beside = cards_beside(host, cards.addresses);
    for (std::size_t step = 0; step < beside.size(); ++step) {
      const OwnAddress& own = beside[(index + step) % beside.size()];
      found.push_back({{beside.size() > 1 ? own.host : "", host}, speed_of(own), true, {step, index}});
    }
    if (!beside.empty()) continue;
    // Nothing is known of a name, so it comes last.
    const std::string source = numeric_host(host) ? cards.source_towards(host) : "";
    const auto own = std::ranges::find(cards.addresses, source, &OwnAddress::host);
    found.push_back({{"", host}, own == cards.addresses.end() ? 0 : speed_of(*own), false, {0, index}});
  }
  std::ranges::sort(found, {}, &Candidate::place);
  return found;
}

}  // namespace

Tiers plan_paths(const Address& server, const Cards& cards) {
  std::vector<std::string> hosts;
  Tiers tiers;
  // Within a host no card is used, but one that fails may take its address with it.
  for (const std::string& host : server.hosts()) {
    const bool own = std::ranges::count(cards.addresses, host, &OwnAddress::host) > 0;
    own ? tiers.push_back({{"", host}}) : hosts.push_back(host);
  }

  for (std::vector<Candidate> left = candidates(hosts, cards); !left.empty();) {
    const auto fast = [most = std::ranges::max(left, {}, &Candidate::megabits).megabits](
                          const Candidate& one) { return keeps_up(one.megabits, most); };
    const bool direct =
        std::ranges::any_of(left, [&](const Candidate& one) { return fast(one) && one.direct; });
    const auto good = [&](const Candidate& one) { return fast(one) && one.direct == direct; };
    std::vector<Path>& tier = tiers.emplace_back();
    for (const Candidate& one : left) {
      if (good(one)) tier.push_back(one.path);
    }
    std::erase_if(left, good);
  }
  return tiers;
}

bool Paths::has_lost(const Path& path) const {
  const auto found = health_.find(path);
  return found != health_.end() && found->second.lost;
}

Tiers Paths::sorted(Instant now) {
  if (tiers_.empty() || now - planned_ >= tuning::card_period) {
    planned_ = now;
    if (const Tiers before = std::exchange(tiers_, plan_()); !before.empty() && before != tiers_) ++revivals_;
  }
  Tiers groups;
  std::vector<Path> losers;
  for (const std::vector<Path>& tier : tiers_) {
    std::vector<Path> working;
    for (std::size_t step = 0; step < tier.size(); ++step) {
      const Path& path = tier[(turn_ + step) % tier.size()];
      (has_lost(path) ? losers : working).push_back(path);
    }
    if (!working.empty()) groups.push_back(std::move(working));
  }
  groups.push_back(std::move(losers));
  return groups;
}

std::vector<Path> Paths::in_order(Instant now) {
  const std::lock_guard lock(mutex_);
  std::vector<Path> all;
  for (const std::vector<Path>& group : sorted(now)) all.insert(all.end(), group.begin(), group.end());
  return all;
}

std::vector<Path> Paths::best(Instant now) {
  const std::lock_guard lock(mutex_);
  const Tiers groups = sorted(now);
  std::vector<Path> chosen;
  for (const int least_new_cards : {2, 1}) {
    for (const Path& path : groups.front()) {
      const int new_cards = static_cast<int>(std::ranges::count(chosen, path.from, &Path::from) == 0) +
                            static_cast<int>(std::ranges::count(chosen, path.to, &Path::to) == 0);
      if (new_cards >= least_new_cards) chosen.push_back(path);
    }
  }
  return chosen;
}

bool Paths::is_spare(const Path& path) const {
  const std::lock_guard lock(mutex_);
  return !tiers_.empty() && std::ranges::count(tiers_.front(), path) == 0;
}

void Paths::note_lost(const Path& path, Instant now) {
  const std::lock_guard lock(mutex_);
  Health& health = health_[path];
  if (health.lost) return;
  const bool again = health.revived && now - *health.revived < tuning::flap_memory;
  health.rest = again ? std::min(2 * health.rest, tuning::longest_rest) : tuning::revival_period;
  health.lost = now;
  health.next_try = now + health.rest;
}

void Paths::note_choked(const Path& path, Instant now) {
  const std::lock_guard lock(mutex_);
  Health& health = health_[path];
  if (now < health.choked_until) return;
  const bool again = now - health.choked_until < tuning::longest_choked_rest;
  health.choked_rest =
      std::clamp(again ? 4 * health.choked_rest : 0ms, tuning::longest_rest, tuning::longest_choked_rest);
  health.lost = now;
  health.next_try = health.choked_until = now + health.choked_rest;
}

void Paths::note_answer(const Path& path, Instant now) {
  const std::lock_guard lock(mutex_);
  if (!has_lost(path)) return;
  Health& health = health_[path];
  if (now < health.choked_until) return;
  if (now - *std::exchange(health.lost, {}) < tuning::straggler) return;
  health.revived = now;
  ++revivals_;
}

bool Paths::dead(const Path& path, Instant heard, Instant now) const {
  const std::lock_guard lock(mutex_);
  if (!has_lost(path)) return false;
  const Instant lost = *health_.at(path).lost;
  return heard < lost && now - lost >= tuning::straggler;
}

std::vector<Path> Paths::take_due(Instant now) {
  const std::lock_guard lock(mutex_);
  std::vector<Path> due;
  for (auto& [path, health] : health_) {
    if (!health.lost || now < health.next_try) continue;
    health.next_try = now + tuning::revival_period;
    due.push_back(path);
  }
  return due;
}

std::uint64_t Paths::revivals() const {
  const std::lock_guard lock(mutex_);
  return revivals_;
}

struct PathBook::Host {
  /// Where a sandbox hides the cards, the routes choose.
  static std::vector<OwnAddress> look() {
    auto found = attempt(own_addresses);
    return found.ok() ? std::move(found.value()) : std::vector<OwnAddress>();
  }

  Tiers plan(const Address& server) {
    const std::lock_guard lock(mutex);
    if (!looked || Clock::now() - *looked >= tuning::card_period) {
      cards.addresses = looked ? look() : at_first;
      looked = Clock::now();
      // Asking a driver can take milliseconds, so its first answer stands.
      for (const OwnAddress& own : cards.addresses) {
        if (cards.megabits.contains(own.interface)) continue;
        if (const auto said = megabits_of(own.interface)) cards.megabits[own.interface] = *said;
      }
    }
    return plan_paths(server, cards);
  }

  const std::vector<OwnAddress> at_first = look();
  std::mutex mutex;
  std::optional<Instant> looked;
  Cards cards;
};

std::shared_ptr<Paths> PathBook::to(const Address& server) {
  if (server.others.empty() && (!numeric_host(server.host) || server.host.starts_with("127.")))
    return nullptr;
  const std::lock_guard lock(mutex_);
  if (!host_) host_ = std::make_shared<Host>();
  if (server.others.empty() && cards_beside(server.host, host_->at_first).size() < 2) return nullptr;
  std::shared_ptr<Paths>& paths = known_[server];
  if (!paths) paths = std::make_shared<Paths>([host = host_, server] { return host->plan(server); }, turn_++);
  return paths;
}

}  // namespace cairn::net
