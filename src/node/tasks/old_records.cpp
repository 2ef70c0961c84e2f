#include "node/tasks/old_records.hpp"

#include "archive/names.hpp"
#include "client/cluster/record_copies.hpp"
#include "node/identity/cluster_name.hpp"

namespace cairn::node {

void OldRecords::take(const archive::LogEntry& entry) {
  auto parsed = attempt([&] { return commit::parse_log_payload(entry.payload); });
  if (!parsed.ok()) return;
  const commit::LogPayload& payload = parsed.value();
  founding_ = payload.founding;
  if (!copies_ && !ClusterName{.founding = some_odd_founding}.fits(founding_)) return;
  if (!copies_) {
    const auto names = archive_.list(archive::folder_of(client::record_copy_name(TxnId::none)), patience_);
    copies_.emplace(names.begin(), names.end());
  }
  for (const auto* records : {&payload.records, &payload.copies}) {
    for (const commit::Record& record : *records) {
      if (copies_->contains(client::record_copy_name(record.txn))) continue;
      commit::Record& known = lacking_[record.txn];
      if (record.revision > known.revision) known = record;
    }
  }
}

std::uint64_t OldRecords::catch_up(Incarnation incarnation, std::uint64_t position) {
  const auto visit = [&](const archive::LogEntry& entry) {
    take(entry);
    commit::LogPayload payload = commit::parse_log_payload(entry.payload);
    std::erase_if(payload.records,
                  [this](const commit::Record& record) { return !lacking_.contains(record.txn); });
    if (!payload.records.empty()) client::write_record_copies(archive_, incarnation, payload, patience_);
  };
  return archive::scan_log(archive_, position, patience_, visit, [](std::uint64_t) {});
}

// A mark or a prune enters the log, and then rewrites the copy if there is one. This writes the copy, and
// then reads the log. So one of the two sees the other.
void OldRecords::write_copies(Incarnation incarnation, std::uint64_t end) {
  constexpr std::size_t batch = 256;
  for (auto next = lacking_.begin(); next != lacking_.end();) {
    commit::LogPayload payload{founding_};
    for (; next != lacking_.end() && payload.records.size() < batch; ++next) {
      if (next->second.state != State::persisted) continue;
      payload.records.push_back(next->second);
      payload.marked_early.push_back(next->first);
    }
    if (payload.records.empty()) continue;
    auto written = attempt([&] { client::write_record_copies(archive_, incarnation, payload, patience_); });
    end = catch_up(incarnation, end);
    written.value();
  }
}

}  // namespace cairn::node
