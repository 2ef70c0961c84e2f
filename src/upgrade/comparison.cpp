#include "upgrade/comparison.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/file.hpp"
#include "upgrade/merge.hpp"

namespace cairn::upgrade {
namespace {

using client::Lane;

/// Nodes that were started together may take different times to import their records.
constexpr Millis late_voter_wait = 15s;
constexpr client::Wait read_wait{10min, 2s};
constexpr std::size_t page_bytes = 4 * MiB;

std::vector<catalog::Change> changes_between(const KeyValues& from, const KeyValues& to) {
  std::vector<catalog::Change> changes;
  for (const auto& [key, value] : to) {
    if (const auto old = from.find(key); old == from.end() || old->second != value)
      changes.push_back({key, value});
  }
  // Last, since a record's key may go only once its bundle is there.
  for (const auto& [key, value] : from) {
    if (!to.contains(key)) changes.push_back({key});
  }
  return changes;
}

}  // namespace

struct Comparison::GetSummary {
  static constexpr std::uint16_t type = 190;
  using Reply = std::optional<Summary>;
  std::uint64_t trusted_term = 0;
};

/// The next records after a key. None is the end.
struct Comparison::GetRecords {
  static constexpr std::uint16_t type = 191;
  using Reply = KeyValues;
  std::uint64_t trusted_term = 0;
  std::string after;
};

Comparison::Comparison(std::filesystem::path node_folder, client::Links& links, net::Router& router)
    : folder_(std::move(node_folder)),
      report_file_(folder_ / "catalog" / "diverged.txt"),
      links_(links),
      reported_(exists(report_file_)) {
  serve_on<GetSummary>(reader_, router, [this](const GetSummary& request) -> std::optional<Summary> {
    const auto member = read_old_member(folder_, request.trusted_term);
    return member ? std::optional(summary_of(*member)) : std::nullopt;
  });
  serve_on<GetRecords>(reader_, router, std::bind_front(&Comparison::next_page, this));
}

void Comparison::run(KeyValues& records, catalog::Catalog& catalog, const Testimonies& testimonies,
                     const std::stop_token& stop) {
  const auto stored = records.extract(std::string(pending_key));
  if (stored.empty()) return;
  const auto pending = commit::decode_stored<Pending>(stored.mapped());
  std::vector<NodeId> unheard = present_nodes(*links_.book().read());
  const Summaries members = gather_summaries(pending, unheard, stop);

  const Digest claimed = digest_of(records);
  const auto base = choose_base(members, pending.last_write);
  const Digest of_base = base ? members.at(*base).digest : claimed;
  Merge merge(of_base == claimed ? records : fetch_records(*base, pending.end.term, stop));
  if (of_base != claimed) merge.add(records, pending.last_write, members);
  std::set<Digest> merged_so_far{claimed, of_base};
  for (const auto& [node, member] : members) {
    if (merged_so_far.insert(member.digest).second)
      merge.add(fetch_records(node, pending.end.term, stop), member.last_write, members);
  }
  for (const commit::NodeInventory& testimony : testimonies()) {
    if (testimony.incarnation == pending.incarnation) merge.add(testimony.record);
  }
  const Term last = (base ? members.at(*base).last_write : pending.last_write).first;
  if (const commit::Record* open = merge.find_in_doubt(last); open != nullptr && !unheard.empty()) {
    fail(Errc::unavailable,
         "the upgrade waits for node {}, which alone may know that {} has committed; start it, or give that "
         "up with `cairn recover --yes --stopped {}`",
         fmt::join(unheard, " and node "), name_of(*open), fmt::join(unheard, " --stopped "));
  }
  for (const NodeId node : unheard)
    spdlog::warn("node {} does not answer, so the upgrade goes on without its catalog member", node);
  Merge::Merged merged = std::move(merge).finish();

  if (have_diverged(members, pending.end.term) || !merged.findings.empty()) report(members, merged.findings);
  std::vector<catalog::Change> changes = changes_between(records, merged.records);
  changes.push_back({std::string(pending_key)});
  catalog.write(changes, stop);
  records = std::move(merged.records);
  spdlog::info("the catalog is upgraded; {} old members were compared", members.size());
}

Summaries Comparison::gather_summaries(const Pending& pending, std::vector<NodeId>& unheard,
                                       const std::stop_token& stop) {
  Summaries members;
  const auto votes = [&](NodeId node) { return std::ranges::count(pending.voters, node) > 0; };
  for (const Instant end = after(late_voter_wait);; sleep_for(100ms, stop)) {
    check_stop(stop);
    std::map<NodeId, std::future<Result<GetSummary::Reply>>> calls;
    for (const NodeId node : unheard)
      calls[node] = links_.start(node, Lane::small, GetSummary{pending.end.term}, read_wait);
    for (auto& [node, call] : calls) {
      auto reply = call.get();
      if (!reply.ok()) continue;
      std::erase(unheard, node);
      if (reply.value() && reply.value()->incarnation == pending.incarnation) members[node] = *reply.value();
    }
    std::erase_if(unheard, std::not_fn(votes));
    if (unheard.empty() || Clock::now() >= end) return members;
  }
}

KeyValues Comparison::fetch_records(NodeId node, std::uint64_t term, const std::stop_token& stop) {
  KeyValues records;
  for (GetRecords request{term};; request.after = records.rbegin()->first) {
    check_stop(stop);
    auto page = links_.start(node, Lane::bulk_read, request, read_wait).get();
    if (page.value().empty()) return records;
    records.merge(page.value());
  }
}

KeyValues Comparison::next_page(const GetRecords& request) {
  if (!being_fetched_ || being_fetched_->first != request.trusted_term) {
    auto member = read_old_member(folder_, request.trusted_term);
    if (!member) fail(Errc::unavailable, "the old catalog member in {} is gone", folder_.string());
    being_fetched_.emplace(request.trusted_term, std::move(member->records));
  }
  const KeyValues& records = being_fetched_->second;
  KeyValues page;
  std::size_t bytes = 0;
  for (auto next = records.upper_bound(request.after); next != records.end() && bytes < page_bytes; ++next) {
    bytes += next->first.size() + next->second.size();
    page.insert(page.end(), *next);
  }
  if (page.empty()) being_fetched_.reset();
  return page;
}

void Comparison::report(const Summaries& members, const std::vector<std::string>& findings) {
  std::vector<std::string> lines{
      "the members of the old catalog had diverged, and their records were merged"};
  for (const auto& [node, member] : members) {
    lines.push_back(fmt::format(
        "node {} had write {} of term {} at log index {}, and records with the digest {:016x}", node,
        member.last_write.second, member.last_write.first, member.applied, member.digest.first));
  }
  lines.insert(lines.end(), findings.begin(), findings.end());
  for (const std::string& line : lines) spdlog::error("upgrade: {}", line);
  create_private_folder(report_file_.parent_path());
  write_file_durably(report_file_, fmt::format("{}\n", fmt::join(lines, "\n")));
  reported_ = true;
}

std::string Comparison::notice() const {
  std::error_code unreadable;
  if (!reported_ || !exists(report_file_, unreadable)) return {};
  return fmt::format("found at the upgrade that the old catalog had diverged; read {}, then delete it",
                     report_file_.string());
}

}  // namespace cairn::upgrade
