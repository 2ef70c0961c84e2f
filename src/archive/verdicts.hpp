// A recovery and the catalog that it would replace compete to create one object, the recovery's verdict.
#pragma once

#include "archive/archive.hpp"
#include "base/ids.hpp"

namespace cairn::archive {

/// Whether the recovery that has reserved this number may go on.
bool win_verdict(Archive& archive, Incarnation incarnation, const Patience& patience);
/// Whether the verdict is now "void". If not, that recovery has won.
bool void_recovery(Archive& archive, Incarnation incarnation, const Patience& patience);
/// These only read. Neither holds for one that is undecided.
bool has_won(Archive& archive, Incarnation incarnation, const Patience& patience);
bool is_void(Archive& archive, Incarnation incarnation, const Patience& patience);

/// The highest incarnation that has entered the log, or has won its verdict. If that is not above `own` and
/// `overrule` is set, every recovery above `own` is void on return. `known` is a number that is reserved, or
/// 0.
Incarnation settle_recoveries(Archive& archive, Incarnation own, Incarnation known, bool overrule,
                              const Patience& patience);

}  // namespace cairn::archive
