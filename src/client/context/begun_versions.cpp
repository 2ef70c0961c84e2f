#include "client/context/begun_versions.hpp"

#include <mutex>

#include "base/fork.hpp"
#include "base/serial.hpp"

namespace cairn::client {
namespace {

struct Rank {
  BegunVersions::Begun highest;
  std::optional<commit::MeetingId> ticket;
};

struct Table {
  std::mutex mutex;
  /// By cluster, run, job, rank and rank count.
  std::map<std::tuple<std::string, std::string, std::string, std::uint32_t, std::uint32_t>, Rank> ranks;
};

template <class Use>
auto with_rank(const std::string& cluster, const std::string& run, const Participant& me, const Use& use) {
  auto& all = per_process<Table>();
  const std::lock_guard lock(all.mutex);
  return use(all.ranks[{cluster, run, me.job, me.rank, me.ranks}]);
}

}  // namespace

BegunVersions::BegunVersions(const ClientConfig& config) : cluster_(serial::encode(config.nodes)) {}

BegunVersions::Begun BegunVersions::highest(const std::string& run, const Participant& me) const {
  return with_rank(cluster_, run, me, [](const Rank& rank) { return rank.highest; });
}

void BegunVersions::note(const std::string& run, const Participant& me, Begun begun) const {
  with_rank(cluster_, run, me, [&](Rank& rank) {
    if (begun.txn == TxnId::none) begun.txn = rank.highest.txn;
    if (begun.version >= rank.highest.version) rank.highest = begun;
  });
}

void BegunVersions::forget(const std::string& run, const Participant& me) const {
  with_rank(cluster_, run, me, [](Rank& rank) { rank.highest = {}; });
}

std::optional<commit::MeetingId> BegunVersions::ticket(const std::string& run, const Participant& me) const {
  return with_rank(cluster_, run, me, [](const Rank& rank) { return rank.ticket; });
}

void BegunVersions::note_ticket(const std::string& run, const Participant& me,
                                commit::MeetingId ticket) const {
  with_rank(cluster_, run, me, [&](Rank& rank) { rank.ticket = ticket; });
}

}  // namespace cairn::client
