#include "commit/versions/quotas.hpp"

#include "base/text.hpp"
#include "base/units.hpp"
#include "commit/ledger/lookups.hpp"
#include "commit/ledger/run_names.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn::commit {
namespace {

// All of them go into one answer.
constexpr std::size_t most_quotas = 2048;

std::string name_quota(std::string_view tier, std::uint64_t bytes, const std::string& prefix) {
  return fmt::format("the {} quota of {} for prefix {}", tier, format_size(bytes), quote(prefix));
}

/// The figure of a run that has just changed may be of versions that are gone, or that count again.
enum class Excuses : std::uint8_t { last_known, current };

// The owner cannot free what others read. But it may be the reader itself, so there is a bound.
std::uint64_t excused(const Ledger& ledger, const Quota& quota, Excuses which) {
  std::uint64_t bytes = 0;
  for (const auto& [run, kept] : ledger.beyond_rule()) {
    if (which == Excuses::current && ledger.has_changed(run)) continue;
    bytes += covers(quota.prefix, run) && ledger.run(run).rule.keep ? kept : 0;
  }
  return std::min(bytes, quota.archive_bytes.value());
}

std::uint64_t archive_left(const Ledger& ledger, const Quota& quota, std::uint64_t freed = 0,
                           Excuses which = Excuses::last_known) {
  if (!quota.archive_bytes) return UINT64_MAX;
  freed += excused(ledger, quota, which);
  const std::uint64_t used = committed_usage(ledger, quota).archive_bytes;
  return *quota.archive_bytes - std::min(*quota.archive_bytes, used - std::min(used, freed));
}

std::uint64_t expiring_under(const Ledger& ledger, const Quota& quota) {
  std::uint64_t bytes = 0;
  for_runs_under(ledger, quota, [&](const std::string& run) { bytes += ledger.expiring_bytes(run); });
  return bytes;
}

// By the last version that was sent whole, and by how the data has grown since.
double stored_if_whole(const Ledger& ledger, const Record& version) {
  double most = 1;
  for (const Record* one = &version; one != nullptr; one = ledger.find(one->base->txn)) {
    const auto stored = static_cast<double>(one->totals.stored_bytes);
    most = std::max(most, stored);
    if (one->base && !(one->borrowed && one->borrowed->empty())) continue;
    const double compression = std::min(stored / (static_cast<double>(one->totals.bytes) + 1), 1.0);
    return std::max(most, static_cast<double>(version.totals.bytes) * compression);
  }
  return most;
}

// How many versions a rule keeps for their age is not known ahead.
bool counts_versions(const Ledger::Run& run) { return run.rule.keep && run.rule.keep->keep_within == 0ms; }

bool stays(const Rule& rule, const Record& record) {
  return record.pinned || record.version <= rule.spared_up_to || record.is_multiple_of(rule.keep->keep_every);
}

// A prefix may be for runs that are yet to come, but a slip must not leave the runs that it meant unlimited.
void check_prefix(const Ledger& ledger, const Quota& quota) {
  const std::string& prefix = quota.prefix;
  bool covers_any = false;
  for_runs_under(ledger, quota, [&](const std::string& run) { covers_any |= ledger.exists(run); });
  if (covers_any) return;
  if (prefix.find_first_of("*?[") != std::string::npos)
    fail(Errc::invalid, "the prefix {} is no pattern, and covers no run; give only how the names begin",
         quote(prefix));
  std::string folded = folded_name(prefix);
  if (!folded.empty()) folded.pop_back();
  for (auto near = ledger.spellings().lower_bound(folded);
       near != ledger.spellings().end() && near->first.starts_with(folded); ++near) {
    if (!covers(folded, near->first) || !ledger.exists(near->second)) continue;
    fail(Errc::invalid,
         "the prefix {} covers no run, and differs only in how it is typed from one that does; "
         "see `cairn du`",
         quote(prefix));
  }
}

}  // namespace

Usage usage_of(const Ledger& ledger, const OpenVersions& versions, const Ledger::Run& run) {
  Usage usage = committed_usage(ledger, run);
  for (const auto& [version, txn] : run.open) usage.buffer_bytes += versions.all().at(txn).room();
  return usage;
}

std::vector<Quota> quotas_for(const Ledger& ledger, const Grant& caller) {
  std::vector<Quota> quotas;
  for (const auto& [prefix, quota] : ledger.quotas()) {
    const auto is_under = std::bind_front(covers, prefix);
    if (caller.allows(Access::read, prefix) || std::ranges::any_of(caller.runs, is_under) ||
        std::ranges::any_of(caller.prefixes, is_under))
      quotas.push_back(quota);
  }
  return quotas;
}

std::vector<PrefixUsage> quota_sums(const Ledger& ledger, const OpenVersions& versions, const Grant& caller) {
  std::vector<PrefixUsage> sums;
  for (const Quota& quota : quotas_for(ledger, caller)) {
    PrefixUsage& sum =
        sums.emplace_back(PrefixUsage{quota.prefix, 0, {}, quota.buffer_bytes, quota.archive_bytes});
    for_runs_under(ledger, quota, [&](const std::string& run) {
      sum.runs += ledger.run(run).takes_bytes() ? 1 : 0;
      add(sum.usage, usage_of(ledger, versions, ledger.run(run)));
    });
  }
  return sums;
}

Answer list_usage(const Ledger& ledger, const OpenVersions& versions, const Grant& caller,
                  const query::ListUsage& query) {
  Answer answer;
  const auto& runs = ledger.runs();
  for (auto next = query.after.empty() ? runs.lower_bound(query.prefix) : runs.upper_bound(query.after);
       next != runs.end() && next->first.starts_with(query.prefix) && answer.usage.size() < page_size;
       ++next) {
    const auto& [name, run] = *next;
    if (run.takes_bytes() && covers(query.prefix, name) && caller.allows(Access::read, name))
      answer.usage.push_back({name, usage_of(ledger, versions, run)});
  }
  return answer;
}

void set_quota(Ledger& ledger, const Quota& quota) {
  check_run_name(quota.prefix);
  const auto old = ledger.quotas().find(quota.prefix);
  const bool fresh = old == ledger.quotas().end();
  if (fresh ? !quota.limits_any() : old->second == quota) return;
  if (fresh && ledger.quotas().size() >= most_quotas)
    fail(Errc::refused, "there are {} quotas, which is the limit; lift some first", most_quotas);
  if (fresh) check_prefix(ledger, quota);
  ledger.save(quota);
}

std::string name_buffer_quota(const Quota& quota) {
  return name_quota("buffer", quota.buffer_bytes.value(), quota.prefix);
}

std::uint64_t archive_headroom(const Ledger& ledger, const std::string& run) {
  std::uint64_t least = UINT64_MAX;
  for (const Quota* quota : quotas_over(ledger, run)) least = std::min(least, archive_left(ledger, *quota));
  return least;
}

Status check_archive_quotas(const Ledger& ledger, const std::string& run, std::uint64_t stored_bytes,
                            bool waits) {
  for (const Quota* quota : quotas_over(ledger, run)) {
    if (stored_bytes <= archive_left(ledger, *quota)) continue;
    if (waits && stored_bytes <= archive_left(ledger, *quota, expiring_under(ledger, *quota))) continue;
    return failure(Errc::buffer_full,
                   "the version would pass {}; see `cairn du`, and delete versions or have the quota raised",
                   name_quota("archive", quota->archive_bytes.value(), quota->prefix));
  }
  return {};
}

Status check_archive_quotas(const Ledger& ledger, OpenVersion& version) {
  const Record& record = version.record;
  version.awaits_prunes = std::ranges::any_of(quotas_over(ledger, record.run), [&](const Quota* quota) {
    return record.totals.stored_bytes > archive_left(ledger, *quota, 0, Excuses::current);
  });
  const bool waits =
      version.options.when_full != WhenFull::refuse && record.times.room_wait <= version.options.room_wait;
  return check_archive_quotas(ledger, record.run, record.totals.stored_bytes, waits);
}

bool loan_could_fill_quota(const Ledger& ledger, const Record& record) {
  if (!record.base || !counts_versions(ledger.run(record.run))) return false;
  return std::ranges::any_of(quotas_over(ledger, record.run), [&](const Quota* quota) {
    if (!quota->archive_bytes) return false;
    const double own_whole = stored_if_whole(ledger, ledger.at(record.base->txn));
    if (own_whole > static_cast<double>(archive_left(ledger, *quota, expiring_under(ledger, *quota))))
      return false;
    double to_renew = 0;  // The last versions of each run, and the next.
    double lasting = 0;
    double open = 0;
    for_runs_under(ledger, *quota, [&](const std::string& name) {
      const Ledger::Run& run = ledger.run(name);
      if (run.readable.empty() || !counts_versions(run)) {
        lasting += static_cast<double>(committed_usage(ledger, run).archive_bytes);
        return;
      }
      const bool own = name == record.run;
      const double whole =
          own ? own_whole : stored_if_whole(ledger, ledger.at(run.readable.rbegin()->second));
      to_renew += whole * (std::max(static_cast<double>(run.rule.keep->keep_last), 1.0) + 1);
      if (own) open = whole * static_cast<double>(run.open.size());
      for (const auto& [version, txn] : run.readable) lasting += stays(run.rule, ledger.at(txn)) ? whole : 0;
    });
    // A quota that is too small for whole versions leaves no choice but to borrow.
    return static_cast<double>(archive_left(ledger, *quota)) < to_renew + open &&
           static_cast<double>(*quota->archive_bytes) >= to_renew + lasting;
  });
}

Status check_quotas_allow_any(const Ledger& ledger, const std::string& run) {
  for (const Quota* quota : quotas_over(ledger, run)) {
    if (quota->buffer_bytes == 0)
      return failure(Errc::buffer_full, "no version fits in {}", name_buffer_quota(*quota));
  }
  return check_archive_quotas(ledger, run, 1);
}

}  // namespace cairn::commit
