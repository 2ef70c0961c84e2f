#include "commit/core/halting.hpp"

#include <algorithm>

namespace cairn::commit {
namespace {

constexpr std::size_t most_marked = 256;

}  // namespace

std::vector<Noted> notes_to_check(const std::map<TxnId, NodeInventory>& notes) {
  if (notes.empty()) return {};
  std::vector<Noted> shown;
  const auto show = [&](const NodeInventory& note) {
    shown.push_back({note.incarnation, note.record.txn, note.record.revision, note.record.version});
  };
  const auto age = [](const auto& note) {
    return std::pair(note.second.incarnation, note.second.record.order);
  };
  show(std::ranges::max_element(notes, {}, age)->second);
  for (const auto& [txn, note] : notes) {
    if (note.record.revision > 1 && shown.size() <= most_marked) show(note);
  }
  return shown;
}

Halting::Halting(CoordinatorState& state)
    : state_(state),
      rechecking_(state.settings.cold_start && state.ledger.cluster().halted == superseded_message) {}

// A coordinator that is merely deposed gets here too. Its write fails, so nothing comes of it.
void Halting::compare(NodeId node, const std::vector<Noted>& noted) {
  for (const Noted& note : noted) {
    // A recovery has ended all that it did not take in.
    if (!lack_.empty() || note.incarnation < state_.settings.incarnation) continue;
    const Record* known = state_.ledger.find(note.txn);
    if (known != nullptr && known->revision >= note.revision) continue;
    lack_ = fmt::format(
        "the catalog is behind node {}, which knows of {} version {} of a run; run `cairn recover`", node,
        known != nullptr && known->revision > 0 ? "a mark on" : "the commit of", note.version);
  }
  if (!lack_.empty() && !state_.halted()) state_.set_halted(lack_);
}

void Halting::advance() {
  if (!rechecking_) return;
  // The last entry that the catalog knows is read again, since it may be that of the later cluster.
  const ClusterRecord& cluster = state_.ledger.cluster();
  const std::uint64_t last = std::max<std::uint64_t>(cluster.log_position, 2) - 1;
  if (!recheck_)
    recheck_ = state_.tasks.start(PublishTask{state_.settings.incarnation, last, {cluster.founding}, false});
  if (!recheck_ || !recheck_->result()) return;
  rechecking_ = false;
  // An empty log, as of a new archive, shows nothing.
  const TaskResult& result = *recheck_->result();
  if (result.status.ok() && !result.superseded && result.position > last) state_.set_halted(lack_);
}

}  // namespace cairn::commit
