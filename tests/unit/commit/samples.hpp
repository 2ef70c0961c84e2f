// A value of each stored record and message, with its fields set.
#pragma once

#include "format/entry.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {

constexpr TxnId sample_txn = make_txn(1, 7 << 16);
constexpr format::SegmentRef sample_segment{{{sample_txn, 3, 4, 5}, 6}, 1000, {1, 0b1111}};

inline Record sample_record() {
  return {sample_txn,
          "run",
          9,
          "job",
          1,
          2,
          State::persisted,
          11,
          {},
          {sample_segment, 20, 30},
          {1, 2, 3, 4},
          PackedAttributes(Attributes{{"step", "8"}}),
          12,
          true,
          false,
          2,
          1};
}

inline LogPayload sample_payload() {
  Record lost = sample_record();
  lost.txn = make_txn(1, 8 << 16);
  lost.version = 10;
  lost.state = State::lost;
  lost.ending = {Errc::lost, "gone"};
  return {5, {sample_record(), lost}};
}

inline format::Extent sample_extent() { return {sample_segment, 10, 20, 300, 200, {40, 50}}; }
inline format::BlockEntry sample_block() { return {3, 320, {Type::f64, {4, 10}}, sample_extent()}; }

inline ReportNotice sample_notice() { return {finished(writer_of(3, 2, 1, 2)), {1, 2}}; }

inline Batch sample_batch() {
  const TaskResult result{{}, {Rig::held_by(3)}, {sample_segment, 0, 9}, {1, 2, 3, 4}, 2, {sample_record()}};
  return {1, 2, {3, 4, 5}, NodeFacts{GiB, 1, 2, false, {sample_txn}}, {writer_of(2, 2, 0, 2)}, {{1, result}}};
}

inline NodeUpdate sample_ruling() {
  return {.term = 1,
          .mark = {2, 3, 4},
          .serving = true,
          .map = ClusterMap{{1, 2}, 0, {{true, 5}}, {{{0, 1}}}},
          .verdicts = {{2, {sample_txn, State::aborted, {Errc::aborted, "why"}, 1, 2}}},
          .dismissed = {{2, 0}},
          .fates = {{sample_txn, true, 3}},
          .started = {{1, BuildTask{sample_txn, {{1, {2}}}, 3}}},
          .cancelled = {4}};
}

/// In the form that probe_messages takes.
inline std::vector<std::string> sample_conversation() {
  const auto message = [](int kind, NodeId node, const auto& value) {
    return static_cast<char>(kind + 4 * node) + serial::encode(value);
  };
  Report rival = claim_of(4, "jog");
  rival.writing = writer_of(4, 3).writing;
  return {
      message(0, 2, ReportNotice{writer_of(3, 2, 1, 2)}),
      message(2, 0, sample_batch()),
      message(0, 2, sample_notice()),
      message(1, 0, Ask{query::Meet{"run", "job", 0, 1, 2, {query::Choice::restart_point, true, true, "7"}}}),
      message(0, 1, ReportNotice{finished(writer_of(2, 2, 0, 2), 2)}),
      message(0, 3, ReportNotice{rival}),
      message(1, 0, Ask{query::Versions{"run"}}),
      message(3, 1, sample_ruling())};
}

}  // namespace cairn::commit
