#include "node/identity/archive_inquiry.hpp"

#include "archive/incarnations.hpp"
#include "base/result.hpp"
#include "node/identity/cluster_line.hpp"
#include "node/identity/lineage.hpp"

namespace cairn::node {
namespace {

constexpr Millis lineage_patience = 10s;
constexpr Millis inquiry_period = 1s;
constexpr Millis lead = 2s;

/// Each recovery draws a new name, so a copy of the archive from before one looks like a stranger's.
bool predates(archive::Archive& archive, const ClusterName& name, const archive::Patience& patience) {
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  const auto latest = archive::latest_entry(archive, listed, name.incarnation, 0, patience);
  return latest && latest->entry.incarnation < name.incarnation;
}

}  // namespace

ArchiveInquiry::ArchiveInquiry(const ClusterConfig& config, FolderNames names, commit::Ancestors ancestors)
    : line_(config.name),
      names_(std::move(names)),
      ancestors_(std::move(ancestors)),
      archive_(archive::open(config.archive)),
      lead_ends_(after(lead)),
      asker_(start_thread(std::bind_front(&ArchiveInquiry::run, this))) {}

ArchiveInquiry::Answer ArchiveInquiry::ask(const std::stop_token& stop) {
  const archive::Patience patience{names_.empty() ? lead : lineage_patience, stop};
  if (names_.empty()) {
    if (!archive::awaits_first_cluster(*archive_, patience)) return {ArchiveSays::used};
    return {awaits_other_founder(*archive_, line_, patience) ? ArchiveSays::unused_by_other
                                                             : ArchiveSays::unused};
  }
  for (const auto& [name, place] : names_) {
    const LogOwner owner = owner_of_log(*archive_, name, patience);
    if (owner == LogOwner::none) return {ArchiveSays::empty};
    if (owner != LogOwner::other) continue;
    if (!predates(*archive_, name, patience)) return {ArchiveSays::stranger, place.string()};
    return {why_no_backup(*archive_, ancestors_, patience).empty() ? ArchiveSays::backup
                                                                   : ArchiveSays::older};
  }
  return {ArchiveSays::own};
}

void ArchiveInquiry::run(const std::stop_token& stop) {
  do {
    auto asked = attempt([&] { return ask(stop); });
    const std::lock_guard lock(mutex_);
    // An outage does not take back what it has said against a name.
    if (asked.ok() || !answer_ || names_.empty())
      answer_ = asked.ok() ? asked.value() : Answer{ArchiveSays::nothing, asked.failure().message};
    answered_.notify_all();
    if (answer_->says == ArchiveSays::own || answer_->says == ArchiveSays::stranger) return;
  } while (sleep_for(inquiry_period, stop));
}

ArchiveInquiry::Answer ArchiveInquiry::answer(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  answered_.wait_until(lock, stop, lead_ends_, [this] { return answer_.has_value(); });
  return answer_.value_or(Answer{ArchiveSays::nothing, "it is silent"});
}

}  // namespace cairn::node
