#pragma once

#include "commit/ledger/ledger.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::commit {

/// The base of a version that a writer opens with WriteOptions::reuse: its job's last, unless that may be
/// unsound or ends a row of as many as are allowed. A loan would also keep the drain from skipping it.
inline std::optional<Base> choose_lender(const Ledger& ledger, const Report& report) {
  const auto& readable = ledger.run(report.run).readable;
  if (readable.empty()) return std::nullopt;
  const Record& last = ledger.at(readable.rbegin()->second);
  std::uint32_t depth = last.base ? last.base->lenders : 0;
  // Those that are still open will come between the two.
  for (const auto& [version, txn] : ledger.run(report.run).open) {
    if (const auto& base = ledger.at(txn).base) depth = std::max(depth, base->lenders);
  }
  if (depth >= report.writing->options.reuse || last.job != report.job || last.unfit || last.loss ||
      last.inherits() || last.may_be_skipped())
    return std::nullopt;
  return Base{last.version, last.txn, depth + 1};
}

}  // namespace cairn::commit
