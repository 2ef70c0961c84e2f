#include "node/identity/lineage.hpp"

#include <ranges>

#include "archive/incarnations.hpp"
#include "commit/ledger/ancestry.hpp"

namespace cairn::node {

LogOwner owner_of_log(archive::Archive& archive, const ClusterName& name, const archive::Patience& patience) {
  bool same = false;
  bool has_list = false;
  const auto look_at = [&](const archive::LogEntry& entry) {
    if (entry.incarnation == 0) return;
    const commit::LogPayload payload = commit::parse_log_payload(entry.payload);
    const auto fits = std::bind_front(&ClusterName::fits, name);
    has_list |= payload.ancestors.has_value();
    same |= fits(payload.founding) ||
            (payload.ancestors && std::ranges::any_of(*payload.ancestors | std::views::keys, fits));
  };
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  const auto latest = archive::latest_entry(archive, listed, name.incarnation, 0, patience);
  if (!latest || latest->entry.incarnation == 0) return LogOwner::none;
  look_at(latest->entry);
  if (same) return LogOwner::same;
  // A catalog that is being recovered may still have the founding of the one before.
  for (const auto& [incarnation, position] : listed.heads) {
    if (const auto head = archive::read_head(archive, listed, incarnation, 0, patience)) look_at(head->entry);
  }
  if (!same && !has_list && latest->entry.incarnation > name.incarnation) return LogOwner::later;
  // With no head, the latest entry was found by a listing, which may have omitted later ones.
  if (!same && latest->entry.incarnation < name.incarnation)
    archive::scan_log(archive, latest->position + 1, patience, look_at, [](std::uint64_t) {});
  return same ? LogOwner::same : LogOwner::other;
}

commit::Ancestors ancestors_in_heads(archive::Archive& archive, Incarnation own,
                                     const archive::Patience& patience) {
  commit::Ancestors ancestors;
  const archive::Incarnations listed = archive::list_incarnations(archive, patience);
  for (const Incarnation incarnation : listed.heads | std::views::keys) {
    if (incarnation >= own) break;
    if (const auto head = archive::read_head(archive, listed, incarnation, 0, patience))
      commit::inherit(ancestors, head->position, commit::parse_log_payload(head->entry.payload));
  }
  return ancestors;
}

std::string why_no_backup(archive::Archive& archive, const commit::Ancestors& ancestors,
                          const archive::Patience& patience,
                          const std::function<bool(std::uint64_t)>& vouch) {
  const archive::NumberedEntry last = archive::last_entry(archive, patience);
  if (last.entry.incarnation == 0) return {};
  const commit::LogPayload payload = commit::parse_log_payload(last.entry.payload);
  if (const auto fork = ancestors.find(payload.founding); fork != ancestors.end()) {
    if (last.position < fork->second) return {};
    return fmt::format(
        "the archive's log goes on to entry {}, past the point that this cluster was recovered from, so it "
        "has "
        "another history and may be in use",
        last.position);
  }
  if (payload.ancestors) return "the archive is another cluster's, from which this one does not descend";
  if (vouch && vouch(last.position)) return {};
  return "an earlier release has written the archive, and it may be another cluster's";
}

}  // namespace cairn::node
