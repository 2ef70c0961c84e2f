#include "commit/drain/archive_review.hpp"

#include "commit/drain/pack_audit.hpp"
#include "commit/room/archive_loss.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t most_looks = 16;
// It covers all that the buffer can hold, and goes on until this many in a row are whole.
constexpr std::size_t whole_in_a_row = 64;
// A failure is the version's own only if the archive has answered for all of the try.
constexpr Millis longest_try = 30s;

// Another check may have found the loss first, but a mend's verdict can be hours away.
bool needs_look(const Record& record) {
  return record.archived() || (record.state == State::persisted && record.draining_again());
}

}  // namespace

bool ArchiveReview::pending() const {
  return state_.ledger.cluster().log_lacks_records && (!versions_ || next_ < end_ || !looks_.empty());
}

bool ArchiveReview::fails() const {
  return std::ranges::any_of(looks_, [](const auto& entry) { return entry.second.fails(); });
}

void ArchiveReview::restart() {
  versions_.reset();
  looks_.clear();
  next_ = end_ = 0;
}

void ArchiveReview::advance(bool outage) {
  if (outage) outage_at_ = state_.now;
  if (!pending()) return;
  if (!versions_) list_versions();
  for (auto entry = looks_.begin(); entry != looks_.end();) {
    auto& [place, look] = *entry;
    const Record& record = state_.ledger.at(versions_->at(place));
    const bool done = needs_look(record) && look.advance(state_.tasks, state_.now);
    if (done) record_findings(state_, record.txn, look.findings(), look.findings().unreadable);
    if (record.loss) go_past(place);
    // Only an outage is waited out, so that one version cannot keep the log from being mended.
    const Status trouble = look.trouble();
    const bool hopeless = trouble.code != Errc::unavailable ||
                          (look.stands_still(state_.now) && state_.now - outage_at_ > longest_try);
    const bool ended = done || !needs_look(record) || (!trouble.ok() && hopeless);
    entry = ended ? looks_.erase(entry) : std::next(entry);
  }
  start_looks();
}

void ArchiveReview::list_versions() {
  std::vector<const Record*> records;
  for (const auto& [txn, record] : state_.ledger.records()) {
    if (record.state == State::persisted) records.push_back(&record);
  }
  std::ranges::sort(records, std::greater(),
                    [](const Record* record) { return std::pair(record->times.persisted, record->order); });
  const std::uint64_t capacity = state_.roster.full_capacity();
  std::uint64_t later = 0;
  std::size_t buffered = 0;
  versions_.emplace();
  for (const Record* record : records) {
    versions_->push_back(record->txn);
    if (later < capacity) ++buffered;
    later += record->totals.footprint;
  }
  go_past(buffered);
}

void ArchiveReview::start_looks() {
  for (; next_ < end_ && looks_.size() < most_looks; ++next_) {
    const Record& record = state_.ledger.at(versions_->at(next_));
    if (record.loss) go_past(next_);
    if (!needs_look(record)) continue;
    const CheckTask task{
        .portion = sample_of(record, state_.random()), .scope = CheckTask::Scope::sample, .judges = true};
    looks_.try_emplace(next_, record.root, 0, 1, [task](const Portion&) { return Task(task); })
        .first->second.advance(state_.tasks, state_.now);
  }
}

void ArchiveReview::go_past(std::size_t place) {
  end_ = std::clamp(place + 1 + whole_in_a_row, end_, versions_->size());
}

}  // namespace cairn::commit
