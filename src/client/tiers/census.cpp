#include "client/tiers/census.hpp"

#include "client/segments/open_index.hpp"
#include "format/entry.hpp"

namespace cairn::client {
namespace {

// A listing must not wait long for a node, or for an index that is being evicted or pruned.
constexpr Millis patience = 2s;
constexpr unsigned versions_at_once = 16;

bool sums_agree(std::uint64_t written, std::uint64_t held) { return written != 0 && written == held; }

bool is_pruned(const commit::Record& record) { return record.state == State::pruned && !record.skipped(); }

// Throws NotFound for a segment that is not in the buffer, and Unavailable if that is not certain.
void demand_readable(const std::vector<Survey::Finding>& findings) {
  for (const Survey::Finding& finding : findings) {
    if (finding.readable()) continue;
    if (!finding.unanswered.empty()) raise(finding.unanswered.begin()->second);
    fail(Errc::not_found, "a segment is not in the buffer");
  }
}

// It takes an answer to show that a part of an unpersisted version is missing.
bool counts_as_held(const commit::Record& record, Errc survey) {
  return survey == Errc::ok || (survey == Errc::unavailable && record.state == State::committed);
}

}  // namespace

const std::optional<commit::Record>& Owners::find(TxnId txn) {
  if (!records_.contains(txn)) {
    const std::vector<commit::Record> found = context_.ask(commit::query::ByTxn{txn}).records;
    if (!found.empty()) note(found.front());
  }
  return records_[txn];
}

const commit::Record& Owners::of(TxnId txn) {
  const auto& record = find(txn);
  if (!record) fail(Errc::lost, "this version was lost, and the store has since been recovered");
  return *record;
}

bool Owners::unpersisted(TxnId txn) {
  const auto& record = find(txn);
  return record && record->state == State::committed;
}

std::vector<Result<std::vector<protocol::Held>>> list_held(Links& links, Wait wait) {
  std::vector<Result<std::vector<protocol::Held>>> lists;
  for (Result<protocol::HeldPage>& page : links.ask_all(protocol::ListHeld{}, wait)) {
    const auto node = static_cast<NodeId>(lists.size());
    lists.push_back(attempt([&] {
      std::vector<protocol::Held> held = std::move(page.value().held);
      while (const std::optional<TxnId> next = page.value().next) {
        page = await(links.start(node, Lane::small, protocol::ListHeld{*next}, wait));
        std::ranges::copy(page.value().held, std::back_inserter(held));
      }
      return held;
    }));
  }
  return lists;
}

Census::Census(Context& context) : context_(context) {
  for (auto& node : list_held(context.session.links, {patience})) {
    all_answered_ &= node.ok() || node.code() == Errc::not_found;
    const auto id = static_cast<NodeId>(answering_.size());
    answering_.push_back(node.ok());
    if (!node.ok()) continue;
    for (const protocol::Held& held : node.value()) {
      protocol::Held& sum = sums_[held.txn];
      sum.shard_bytes += held.shard_bytes;
      sum.staged_bytes += held.staged_bytes;
      sum.trimmed |= held.trimmed;
      sum.shard_sum += held.shard_sum;
      sum.staged_sum += held.staged_sum;
      if (held.staged_bytes > 0) with_copies_[held.txn].push_back(id);
    }
  }
  for (auto& [txn, sum] : sums_) {
    if (sum.trimmed) sum.shard_bytes = 0;
  }
}

std::vector<bool> Census::buffered(std::vector<commit::Record>& records) {
  for (const commit::Record& record : records) owners_.note(record);
  std::vector<std::uint8_t> answers(records.size());
  ParallelFor(versions_at_once).for_each(records.size(), [&](std::size_t item, unsigned) {
    commit::Record& record = records[item];
    answers[item] = holds_version(record) ? 1 : 0;
    check_interrupt();  // An interrupted survey has no answer.
    if (answers[item] != 0 || record.state != State::committed) return;
    const commit::Record listed = std::exchange(record, Owners(context_).of(record.txn));
    // Only a listing tells of the line.
    record.parent = listed.parent;
    record.abandoned = listed.abandoned && record.readable();
  });
  std::vector<bool> listed;
  for (std::size_t item = 0; item < records.size(); ++item) {
    if (!is_pruned(records[item])) listed.push_back(answers[item] != 0);
  }
  std::erase_if(records, is_pruned);
  return listed;
}

bool Census::holds_own(TxnId txn, Copies copies) {
  const commit::Record& record = record_of(txn);
  const protocol::Held held = held_of(txn);
  if (copies == Copies::anywhere && sums_agree(record.totals.staged_sum, held.staged_sum)) return true;
  // Nothing evicts an unpersisted version, so a silent node is taken to have its shards still.
  if (record.state == State::committed && !all_answered_) return true;
  if (held.shard_bytes + held.staged_bytes < record.totals.stored_bytes) return false;
  if (sums_agree(record.totals.shard_sum, held.shard_sum)) return true;

  std::unique_lock lock(mutex_);
  if (const auto known = surveyed_.find({txn, copies}); known != surveyed_.end()) return known->second;
  lock.unlock();
  const bool whole = survey_own(record, copies);
  lock.lock();
  return surveyed_[{txn, copies}] = whole;
}

const commit::Record& Census::record_of(TxnId txn) {
  const std::lock_guard lock(mutex_);
  return owners_.of(txn);
}

protocol::Held Census::held_of(TxnId txn) const {
  const auto found = sums_.find(txn);
  return found == sums_.end() ? protocol::Held{} : found->second;
}

bool Census::holds_version(const commit::Record& record) {
  if (!record.readable() || !holds_own(record.txn, Copies::anywhere)) return false;
  if (!record.base) return true;
  const auto surveyed = attempt([&] {
    SegmentReader reader(context_.session, {patience});
    Survey survey = start_survey(Copies::anywhere);
    std::map<TxnId, bool> whole;
    format::visit_borrowed(open_index(reader, record.root, &context_.pages),
                           [&](const format::SegmentRef& segment) {
                             const auto [owner, fresh] = whole.try_emplace(segment.id.pack.txn);
                             if (fresh) owner->second = holds_own(owner->first, Copies::anywhere);
                             if (!owner->second) add_to(survey, segment);
                           });
    survey.settle();
  });
  return counts_as_held(record, surveyed.code());
}

bool Census::survey_own(const commit::Record& record, Copies copies) {
  const auto surveyed = attempt([&] {
    // The root goes first, since reading an index that has left the buffer would ask the archive.
    Survey survey = start_survey(copies);
    add_to(survey, record.root.segment);
    survey.settle();
    SegmentReader reader(context_.session, {patience});
    format::visit_segments(open_index(reader, record.root, &context_.pages),
                           [&](const format::SegmentRef& segment) { add_to(survey, segment); });
    survey.settle();
  });
  return counts_as_held(record, surveyed.code());
}

Survey Census::start_survey(Copies copies) const {
  if (copies == Copies::with_owners) return start_survey(demand_readable);
  return start_survey(std::bind_front(&Census::demand_anywhere, this));
}

Survey Census::start_survey(Survey::Round round) const {
  Links& links = context_.session.links;
  const auto answered = [this](NodeId node) { return node < answering_.size() && answering_[node]; };
  return {links, links.map(), answered, {patience}, std::move(round)};
}

// Asking every node about every segment would cost too much, so the others are asked only for what is
// lacking.
void Census::demand_anywhere(const std::vector<Survey::Finding>& findings) const {
  Survey others = start_survey(demand_readable);
  for (const Survey::Finding& finding : findings) {
    if (finding.readable()) continue;
    const auto nodes = with_copies_.find(finding.segment.id.pack.txn);
    if (nodes == with_copies_.end()) return demand_readable({finding});
    others.add(finding.segment, held_of(nodes->first).shard_bytes > 0, nodes->second);
  }
  others.settle();
}

void Census::add_to(Survey& survey, const format::SegmentRef& segment) const {
  const protocol::Held held = held_of(segment.id.pack.txn);
  const NodeId owner = owner_of(context_.session.links, segment.id);
  survey.add(segment, held.shard_bytes > 0, {&owner, held.staged_bytes > 0 ? 1U : 0U});
}

}  // namespace cairn::client
