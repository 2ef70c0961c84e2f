#include "commit/ledger/deeds.hpp"

#include "commit/ledger/line.hpp"
#include "commit/protocol/origin.hpp"

namespace cairn::commit {
namespace {

std::string batch_job_in(const std::string& origin) { return is_batch_job(origin) ? origin : ""; }

Deed saving_of(const Record& record) {
  Deed deed{"saved", record.version, record.step ? fmt::format("step {}", *record.step) : "", record.saver,
            record.times.decided};
  deed.by.batch_job = batch_job_in(record.origin);
  deed.by.job = record.job;
  if (record.fork && record.fork->version == record.version) {
    if (record.step) deed.detail += ", ";
    deed.detail +=
        record.parent ? fmt::format("going back to version {}", *record.parent) : "starting afresh";
  }
  return deed;
}

}  // namespace

Actor actor_of(const Ledger& ledger, CredentialId caller, Actor claimed) {
  const auto grant = ledger.grants().find(caller);
  claimed.credential = grant != ledger.grants().end() ? grant->second.name : "";
  if (caller <= CredentialId::owner) claimed.credential = Grant::unlimited(caller).name;
  for (std::string* name : {&claimed.user, &claimed.host, &claimed.batch_job, &claimed.job})
    name->resize(std::min(name->size(), Actor::most_name_bytes));
  return claimed;
}

Actor actor_of(const Ledger& ledger, const Report& report) {
  return actor_of(ledger, report.caller,
                  {"", report.user, report.host, batch_job_in(report.origin), report.job});
}

Actor saver_of(const Ledger& ledger, const Report& report) {
  return actor_of(ledger, report.caller, {"", report.user, report.host});
}

std::vector<Deed> deeds_of(const Ledger& ledger, const std::string& name) {
  const Ledger::Run& run = ledger.run(name);
  std::vector<Deed> deeds;
  for (const auto& [version, txns] : run.attempts | std::views::reverse | std::views::take(Deed::most_kept)) {
    const Record* record = committed_as(ledger, run, version);
    if (record == nullptr) continue;
    if (record->expired > 0ms)
      deeds.push_back(
          {record->skipped() ? "skipped" : "pruned", version, "by the run's rule", {}, record->expired});
    deeds.push_back(saving_of(*record));
  }
  std::ranges::reverse(deeds);
  std::ranges::copy(run.deeds | std::views::values, std::back_inserter(deeds));
  std::multimap<Millis, Deed> by_time;
  for (const Deed& deed : deeds) by_time.emplace(deed.time, deed);
  std::ranges::move(by_time | std::views::values, deeds.begin());
  return deeds;
}

std::vector<Deed> deeds_of_batch_jobs(const Ledger& ledger, const std::string& name) {
  const Ledger::Run& run = ledger.run(name);
  std::vector<Deed> deeds;
  std::set<std::string> jobs{""};
  const auto add = [&](const Deed& deed) {
    if (jobs.insert(deed.by.batch_job).second) deeds.push_back(deed);
  };
  for (auto tried = run.attempts.rbegin(); tried != run.attempts.rend() && deeds.size() < Deed::most_kept;
       ++tried) {
    if (const Record* record = committed_as(ledger, run, tried->first)) add(saving_of(*record));
  }
  add({"claimed", {}, "", run.record.holder});
  std::multimap<std::uint64_t, const Reads*, std::greater<>> readers;
  for (const Reads& reads : run.reads | std::views::values) {
    if (is_batch_job(reads.origin)) readers.emplace(reads.order, &reads);
  }
  for (const Reads* reads : readers | std::views::values | std::views::take(3 * Deed::most_kept))
    add({"read", {}, "", {.user = reads->user, .batch_job = reads->origin, .job = reads->job}});
  return deeds;
}

std::set<VersionId> noted_as_lost(const Ledger::Run& run, const std::string& job) {
  std::set<VersionId> lost;
  for (const auto& [number, deed] : run.deeds) {
    if (deed.action == lost_action && deed.version && deed.by.job == job) lost.insert(*deed.version);
  }
  return lost;
}

}  // namespace cairn::commit
