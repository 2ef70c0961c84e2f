#include "client/begun_versions.hpp"

#include <atomic>
#include <mutex>

#include "base/fork.hpp"
#include "base/serial.hpp"

namespace cairn::client {
namespace {

struct Table {
  OwningProcess owner;
  std::mutex mutex;
  /// By cluster, run, job, rank and rank count.
  std::map<std::tuple<std::string, std::string, std::string, std::uint32_t, std::uint32_t>, VersionId>
      highest;
};

/// Never destroyed, and a child leaves its parent's alone, whose lock may be held.
Table& table() {
  static constinit std::atomic<Table*> current = nullptr;
  Table* known = current;
  if (known != nullptr && known->owner.is_current()) return *known;
  auto fresh = std::make_unique<Table>();
  return current.compare_exchange_strong(known, fresh.get()) ? *fresh.release() : *known;
}

}  // namespace

BegunVersions::BegunVersions(const ClientConfig& config) : cluster_(serial::encode(config.nodes)) {}

VersionId BegunVersions::highest(const std::string& run, const Participant& me) const {
  Table& all = table();
  const std::lock_guard lock(all.mutex);
  const auto found = all.highest.find({cluster_, run, me.job, me.rank, me.ranks});
  return found == all.highest.end() ? 0 : found->second;
}

void BegunVersions::note(const std::string& run, const Participant& me, VersionId version) const {
  Table& all = table();
  const std::lock_guard lock(all.mutex);
  VersionId& highest = all.highest[{cluster_, run, me.job, me.rank, me.ranks}];
  highest = std::max(highest, version);
}

}  // namespace cairn::client
