#include "commit/drain/hurry.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "commit/protocol/needs.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {
namespace {

using testing::ElementsAre;

std::set<TxnId> deferred_for_last(const Attributes& attributes) {
  Ledger ledger(Rig().catalog);
  for (VersionId version = 1; version <= 4; ++version) {
    Record record{txn_of(version), "run", version, "job", 0, 1, State::committed, ledger.next_order()};
    if (version == 4) record.attributes = PackedAttributes(attributes);
    if (version == 4) record.passage = Passage::first;
    ledger.save(record);
  }
  return deferred_for_firsts(ledger, {}, true);
}

TEST(Hurry, ARestartPointPassesNoVersionWhoseFilesItNeeds) {
  EXPECT_THAT(deferred_for_last({}), ElementsAre(txn_of(1), txn_of(2), txn_of(3)));
  EXPECT_THAT(deferred_for_last({{needs_attribute, encode_needs({2})}}), ElementsAre(txn_of(1), txn_of(3)));
  EXPECT_THAT(deferred_for_last({{needs_attribute, encode_needs({2}).append(in_doubt_mark)}}),
              ElementsAre(txn_of(1), txn_of(2), txn_of(3)));
}

}  // namespace
}  // namespace cairn::commit
