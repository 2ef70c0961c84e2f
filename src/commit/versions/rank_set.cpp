#include "commit/versions/rank_set.hpp"

#include <fmt/ranges.h>

#include "base/text.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_ranks_named = 12;

using Spans = std::vector<std::pair<std::uint32_t, std::uint32_t>>;

// The rank must be above those before it.
void append(Spans& spans, std::uint32_t rank) {
  if (spans.empty() || spans.back().second + 1 != rank) spans.emplace_back(rank, rank);
  spans.back().second = rank;
}

// Such as "ranks 2, 5-9".
std::string name_ranks(const Spans& spans) {
  std::vector<std::string> names;
  std::uint64_t unnamed = 0;
  for (const auto& [first, last] : spans) {
    if (names.size() == most_ranks_named) {
      unnamed += last - first + 1;
    } else {
      names.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
    }
  }
  const bool one = spans.size() == 1 && spans[0].first == spans[0].second;
  return fmt::format("rank{} {}{}", one ? "" : "s", fmt::join(names, ", "),
                     unnamed > 0 ? fmt::format(" and {} more", unnamed) : "");
}

}  // namespace

std::string name_absent(const RankBits& present, std::uint32_t size) {
  Spans absent;
  std::uint32_t next = 0;
  present.for_each([&](std::uint32_t rank) {
    if (rank > next) absent.emplace_back(next, rank - 1);
    next = rank + 1;
  });
  if (next < size) absent.emplace_back(next, size - 1);
  return absent.empty() ? "" : name_ranks(absent);
}

void RankSet::update(const Report& report, NodeId home) {
  const Writing& writing = *report.writing;
  const bool fresh = find(writing.rank) == nullptr;
  if (fresh) {
    ranks_.emplace_back(writing.rank, Rank{report.party, report.host});
    places_.resize(std::max<std::size_t>(places_.size(), writing.rank / page_ranks + 1));
    std::vector<std::uint32_t>& page = places_[writing.rank / page_ranks];
    page.resize(std::max<std::size_t>(page.size(), writing.rank % page_ranks + 1));
    page[writing.rank % page_ranks] = ranks_.size();
    admit(writing.rank);
  }
  Rank& rank = at(writing.rank);
  rank.home = home;
  rank.progressed = progressed(rank);
  queued_ += static_cast<int>(writing.queued) - static_cast<int>(std::exchange(rank.queued, writing.queued));
  if (std::exchange(rank.progress, writing.progress) != writing.progress || fresh) rank.progressed = clock_;

  if (rank.wanted > rank.room) shortfall_ -= rank.wanted - rank.room;
  if (writing.spent > rank.room) {
    room_ += writing.spent - std::exchange(rank.room, writing.spent);
    grown_ = clock_;
    end_standstill();
  }
  foreseen_ += writing.foreseen - std::exchange(rank.foreseen, writing.foreseen);
  stored_ += writing.stored - std::exchange(rank.stored, writing.stored);
  lowest_ = std::min(lowest_, {writing.rank, writing.thread});
  rank.wanted = writing.wanted;
  if (rank.wanted > rank.room) {
    wanting_.insert(writing.rank);
    shortfall_ += rank.wanted - rank.room;
  } else {
    wanting_.erase(writing.rank);
  }
  held_ += static_cast<int>(writing.held) - static_cast<int>(std::exchange(rank.held, writing.held));

  if (!writing.receipt) {
    unfinish(writing.rank);
    return;
  }
  const Receipt& given = *writing.receipt;
  if (rank.finished && given.early) unfinish(writing.rank);
  if (!std::exchange(rank.has_keys, true)) ++with_keys_;
  rank.receipt = {.totals = given.totals,
                  .index_entries = given.index_entries,
                  .holdings = given.holdings,
                  .keys = given.keys,
                  .revised = given.revised};
  // A party has one list of keys, and at most one revision of it.
  const std::uint64_t digest = mix(mix(static_cast<std::uint64_t>(report.party >> 64) + given.revised) ^
                                   static_cast<std::uint64_t>(report.party));
  keys_digest_ += digest - std::exchange(rank.keys_digest, digest);
  if (given.early) return;
  if (!std::exchange(rank.finished, true)) ++finished_;
  if (std::exchange(rank.has_read, false)) --have_read_;
}

void RankSet::note_read(std::uint32_t number) {
  if (find(number) != nullptr && !at(number).finished && !std::exchange(at(number).has_read, true))
    ++have_read_;
}

bool RankSet::unfinish(std::uint32_t number) {
  Rank& rank = at(number);
  if (!std::exchange(rank.has_keys, false)) return false;
  --with_keys_;
  if (!std::exchange(rank.finished, false)) return true;
  --finished_;
  rank.progressed = clock_;
  return true;
}

void RankSet::expect(const RankBits& ranks) {
  ranks.for_each([this](std::uint32_t rank) { admit(rank); });
}

void RankSet::admit(std::uint32_t rank) {
  if (rank >= size_ || !admitted_.insert(rank)) return;
  ++admitted_count_;
  newcomers_.push_back(rank);
}

RankBits RankSet::take_newcomers() {
  RankBits ranks;
  std::ranges::sort(newcomers_);
  for (const std::uint32_t rank : std::exchange(newcomers_, {})) ranks.insert(rank);
  return ranks;
}

std::string RankSet::missing() const {
  if (admitted_count_ == arrived()) return "";
  Spans spans;
  admitted().for_each([&](std::uint32_t rank) {
    if (find(rank) == nullptr) append(spans, rank);
  });
  return name_ranks(spans);
}

std::vector<std::uint32_t> RankSet::grant(std::uint64_t& free) {
  std::vector<std::uint32_t> granted;
  for (; !wanting_.empty(); wanting_.erase(wanting_.begin())) {
    Rank& rank = at(*wanting_.begin());
    const std::uint64_t more = rank.wanted - rank.room;
    if (more > free) break;
    free -= more;
    room_ += more;
    shortfall_ -= more;
    rank.room = rank.wanted;
    grown_ = clock_;
    end_standstill();
    granted.push_back(*wanting_.begin());
  }
  return granted;
}

void RankSet::pass(Millis elapsed) {
  const bool held_back = held_ > 0 || !wanting_.empty();
  standstill_ = held_back ? standstill_ + elapsed : 0ms;
  if (!held_back && !excused_) clock_ += elapsed;
}

std::string RankSet::overdue(Millis limit) const {
  if (clock_ - all_progressed_ < limit) return {};
  all_progressed_ = ranks_.size() == size_ ? clock_ : 0ms;
  Spans stalled;
  std::set<std::string> hosts;
  RankBits arrived;
  for (const auto& [number, rank] : present()) {
    arrived.insert(number);
    if (!rank.finished) all_progressed_ = std::min(all_progressed_, progressed(rank));
    if (rank.finished || clock_ - progressed(rank) < limit) continue;
    append(stalled, number);
    if (hosts.size() < most_ranks_named) hosts.insert(quote(rank.host));
  }

  std::vector<std::string> parts;
  if (const std::string absent = name_absent(arrived, size_); !absent.empty())
    parts.push_back(fmt::format("{} of {} (never arrived)", absent, size_));
  if (!stalled.empty())
    parts.push_back(fmt::format("{} (on {})", name_ranks(stalled), fmt::join(hosts, ", ")));
  return fmt::format("{}", fmt::join(parts, " and "));
}

}  // namespace cairn::commit
