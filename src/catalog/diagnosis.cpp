#include "catalog/diagnosis.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace cairn::catalog {

std::optional<NodeId> most_recent(const Replies& answers) {
  const auto best = std::ranges::max_element(
      answers, {}, [](const auto& answer) { return answer.second.state.head.stamp; });
  return best != answers.end() && best->second.state.head.exists() ? std::optional(best->first)
                                                                   : std::nullopt;
}

Diagnosis diagnose(const Election& poll, const std::optional<ArchiveState>& archive, const Diagnosis& last) {
  Replies answers = poll.answers();
  Head latest;
  for (const auto& [node, answer] : answers) {
    if (!answer.granted)
      return {fmt::format("this node does not hear node {}, which others follow", answer.heard->node)};
    if (answer.state.latest().stamp > latest.stamp) latest = answer.state.latest();
  }
  const auto lost = [&](std::string_view cause) -> Diagnosis {
    if (last.missing != latest.stamp) return {"the catalog may be lost", false, latest.stamp};
    return {fmt::format("the catalog is lost: {}; `cairn recover` makes a new one", cause), true,
            latest.stamp};
  };
  // Two silent nodes may be the sound ones among the three that have a write.
  const bool heard_enough = poll.unheard() <= 1;
  if (!latest.exists()) {
    if (!archive) return {"no node that answers has a catalog, and the archive has yet to answer"};
    if (archive->unused) return {"the catalog will be founded when the first five nodes answer"};
    if (heard_enough) return lost("no node that answers has it, and the archive has been used");
    return {fmt::format("no node that answers has the catalog, and {} are silent", poll.unheard())};
  }
  if (archive && archive->incarnation > latest.incarnation()) {
    constexpr std::string_view cause = "a recovery has replaced the one that these nodes have";
    return heard_enough ? lost(cause) : Diagnosis{fmt::format("the catalog is unavailable: {}", cause)};
  }

  const auto holder = most_recent(answers);
  const bool held = holder && answers.at(*holder).state.head.stamp == latest.stamp;
  if (held && count_votes(latest, answers) >= Votes::cold) {
    if (archive || heard_enough) return {"the catalog is electing a coordinator"};
    return {
        fmt::format("{} nodes are silent, so the catalog waits for them or for the archive", poll.unheard())};
  }
  if (latest.is_first() && latest.incarnation() > 1 && heard_enough)
    return lost("a recovery has not finished");
  // Suppose the best of every member that is silent.
  Nodes silent;
  for (const Nodes& set : {latest.seats.current, latest.seats.next}) {
    for (const NodeId node : set) {
      const Reply perfect{.granted = true, .state = {.head = latest}, .steady = true};
      if (answers.try_emplace(node, perfect).second) silent.insert(node);
    }
  }
  if (!held && silent.empty()) return lost("its members are behind a write that was acknowledged");
  if (latest.stamp != Stamp{{1}} && count_votes(latest, answers) == Votes::too_few)
    return lost("too few of its members have their disks");
  if (silent.empty()) return {"the catalog is being founded"};
  return {
      fmt::format("the catalog is unavailable: its members on nodes {} are silent", fmt::join(silent, ", "))};
}

}  // namespace cairn::catalog
