// What counts against an archive quota, and what `reuse` may add to it.
#include <gtest/gtest.h>

#include <random>

#include "commit/ledger/stored_bytes.hpp"
#include "commit/protocol/needs.hpp"
#include "commit/versions/quotas.hpp"
#include "unit/commit/samples.hpp"

namespace cairn::commit {
namespace {

struct ArchiveQuota : testing::Test, Rig {
  static Record persisted(VersionId id, std::uint64_t bytes) {
    Record record = sample_record();
    record.txn = txn_of(id);
    record.order = record.version = id;
    record.job = "job";
    record.unfit = false;
    record.published = record.revision;
    record.totals.bytes = record.totals.stored_bytes = bytes;
    return record;
  }

  std::uint64_t counted() const { return committed_usage(ledger, ledger.run("run")).archive_bytes; }

  void keep_three_in(std::uint64_t quota) {
    ledger.save("run", Rule{rule, 1});
    ledger.save(Quota{"run", {}, quota});
    store(ledger.take_changes());
    fail_over();
    settle();
  }

  /// Whether the second version may reuse the first, of 1 MiB, under a rule that keeps three.
  bool lends_under(std::uint64_t quota) {
    ledger.save(persisted(1, MiB));
    keep_three_in(quota);
    Report writer = writer_of(1, 2);
    writer.writing->options.reuse = 9;
    writer.writing->options.history = History::trust;
    report(0, writer);
    settle();
    EXPECT_FALSE(verdicts.at(1).final());
    return verdicts.at(1).lender != TxnId::none;
  }

  /// Of versions of 1 MiB under a quota of 4 MiB.
  void keep_three_of(VersionId count, const std::set<VersionId>& unfit) {
    for (VersionId id = 1; id <= count; ++id) {
      Record record = persisted(id, MiB);
      record.unfit = unfit.contains(id);
      ledger.save(record);
    }
    keep_three_in(4 * MiB);
  }

  /// Whether `save --base` may leave unchanged files to that version.
  bool offers_base(VersionId base, std::uint64_t quota) {
    keep_three_in(quota);
    Report writer = writer_of(1, base + 1);
    writer.writing->options.base = base;
    writer.intent.base_is = BaseIs::bytes;
    writer.writing->options.history = History::trust;
    report(0, writer);
    settle();
    EXPECT_FALSE(verdicts.at(1).final());
    return ask(query::MayBorrow{"run", base + 1}).checked.value().ok();
  }

  void save(VersionId id) {
    Report writer = writer_of(id, id);
    writer.writing->options.history = History::trust;
    report(0, writer);
    settle();
    writer = finished(writer);
    writer.writing->receipt->totals = {.bytes = MiB, .stored_bytes = MiB};
    report(0, writer);
    settle();
  }

  State state_of(VersionId id) { return ask(query::Outcome{"run", id, "job"}).records.at(0).state; }

  void add_neighbour(std::uint64_t bytes) {
    Record record = persisted(9, bytes);
    record.run = "run/other";
    ledger.save(record);
    ledger.save(record.run, Rule{rule, 1});
  }

  Retention rule{3};
  Ledger ledger{catalog};
};

// No check of packs ends, so the rule cannot prune version 1.
TEST_F(ArchiveQuota, DoesNotExcuseAnUnfitVersionThatHasJustBeenDeleted) {
  keep_three_of(5, {3});
  save(6);
  ASSERT_EQ(state_of(6), State::finished);
  ASSERT_TRUE(ask(query::Remove{"run", 3, txn_of(3)}).status.ok());
  settle();
  EXPECT_EQ(state_of(6), State::finished);
  ASSERT_TRUE(ask(query::Remove{"run", 1, txn_of(1)}).status.ok());
  settle();
  EXPECT_EQ(state_of(6), State::committed);
}

TEST_F(ArchiveQuota, ExcusesAnUnfitVersionOnlyAmongTheRulesLast) {
  keep_three_of(4, {2});
  save(5);
  EXPECT_EQ(state_of(5), State::committed);
  ASSERT_TRUE(ask(query::Remove{"run", 1, txn_of(1)}).status.ok());
  save(6);
  EXPECT_NE(state_of(6), State::committed);
}

TEST_F(ArchiveQuota, ExcusesNoMoreThanItsOwnSize) {
  keep_three_of(8, {2, 3, 4, 5, 6, 7, 8});
  save(9);
  EXPECT_EQ(verdicts.at(9).ending.code, Errc::buffer_full);
}

TEST_F(ArchiveQuota, CountsAnUnfitVersionThatIsPinned) {
  keep_three_of(4, {2});
  ASSERT_TRUE(ask(query::Mark{txn_of(2), {.pinned = true}}).status.ok());
  save(5);
  EXPECT_NE(state_of(5), State::committed);
}

// No check of packs ends, so a save that waited for the rule's prunes would wait for ever.
TEST_F(ArchiveQuota, AwaitsNoPruneOfVersionsThatARestartNeeds) {
  for (VersionId id = 1; id <= 5; ++id) {
    Record record = persisted(id, MiB);
    if (id == 5) record.attributes = PackedAttributes({{needs_attribute, encode_needs({2})}});
    ledger.save(record);
  }
  keep_three_in(4 * MiB);
  const PruneReport plan = ask(query::PlanPrune{"run", rule}).prune;
  EXPECT_EQ(plan.pruned, std::vector<VersionId>{1});
  ASSERT_EQ(plan.spared.size(), 1);
  EXPECT_NE(plan.spared[0].second.find("--self-contained"), std::string::npos);
  EXPECT_EQ(ask(query::Remove{"run", 2, txn_of(2)}).status.code, Errc::refused);
  Report writer = writer_of(6, 6);
  writer.writing->options.history = History::trust;
  report(0, writer);
  settle();
  EXPECT_EQ(verdicts.at(6).ending.code, Errc::buffer_full);
}

TEST(Needs, AListNamesAtLeastItsVersionsAndStaysShort) {
  std::mt19937 dice(1);
  for (int round = 0; round < 200; ++round) {
    std::set<VersionId> versions;
    for (int count = 1 + round * 3; count > 0; --count) versions.insert(dice() % 900);
    const std::string text = encode_needs(versions);
    std::set<VersionId> named;
    for (const auto& [first, last] : decode_needs(text)) {
      for (VersionId id = first; id <= last; ++id) named.insert(id);
    }
    EXPECT_LT(text.size(), KiB);
    EXPECT_TRUE(versions.size() < 100 ? named == versions : std::ranges::includes(named, versions)) << text;
  }
}

TEST_F(ArchiveQuota, CountsALostVersionOnlyOnceItIsBack) {
  Record record = persisted(1, MiB);
  ledger.save(record);
  record.loss = {.outlook = ArchiveLoss::Outlook::unreadable};
  ledger.save(record);
  EXPECT_EQ(counted(), 0);
  ledger.save(persisted(1, MiB));
  EXPECT_EQ(counted(), MiB);
}

TEST_F(ArchiveQuota, CountsWhatALaterHeirOfAPrunedBaseBorrows) {
  Record base = persisted(1, 8 * MiB);
  base.state = State::pruned;
  ledger.save(base);
  for (VersionId id = 2; const std::uint64_t borrowed : {MiB, 6 * MiB, 6 * MiB}) {
    Record heir = persisted(id++, 0);
    heir.base = Base{1, base.txn};
    heir.borrowed.emplace()[1] = borrowed;
    ledger.save(heir);
  }
  EXPECT_EQ(counted(), 6 * MiB);
}

TEST_F(ArchiveQuota, ExcusesWhatOnlyAnUnfitCopyBorrows) {
  Record original = persisted(1, MiB);
  original.state = State::pruned;
  ledger.save(original);
  Record copy = persisted(4, 0);
  copy.unfit = true;
  copy.base = Base{1, original.txn};
  copy.borrowed.emplace()[1] = MiB;
  for (const Record& record : {persisted(2, MiB), persisted(3, MiB), copy, persisted(5, MiB)})
    ledger.save(record);
  keep_three_in(4 * MiB);
  save(6);
  EXPECT_EQ(state_of(6), State::committed);
}

TEST_F(ArchiveQuota, ThatJustHoldsWholeVersionsLetsAFolderBorrow) {
  ledger.save(persisted(1, MiB));
  EXPECT_TRUE(offers_base(1, 4 * MiB));
}

TEST_F(ArchiveQuota, ThatTheDataHasOutgrownAllowsALoan) {
  ledger.save(persisted(1, MiB));
  for (VersionId id = 2; id <= 3; ++id) {
    Record heir = persisted(id, MiB);
    heir.totals.bytes = id * MiB;
    heir.base = Base{id - 1, txn_of(id - 1)};
    auto& borrowed = heir.borrowed.emplace();
    for (VersionId lender = 1; lender < id; ++lender) borrowed[lender] = MiB;
    ledger.save(heir);
  }
  ledger.save("run", Rule{rule, 1});
  ledger.save(Quota{"run", {}, 7 * MiB});
  Record next = persisted(4, 0);
  next.base = Base{3, txn_of(3)};
  EXPECT_FALSE(loan_could_fill_quota(ledger, next));
}

TEST_F(ArchiveQuota, ThatANeighbourLeavesNoRoomForAWholeVersionAllowsALoan) {
  Record older = persisted(8, 4 * MiB);
  older.run = "run/other";
  ledger.save(older);
  add_neighbour(KiB);
  EXPECT_TRUE(lends_under(5 * MiB + 512 * KiB));
}

TEST_F(ArchiveQuota, ThatIsSharedWithASmallRunAllowsNoLoan) {
  add_neighbour(KiB);
  EXPECT_FALSE(lends_under(4 * MiB + 4 * KiB));
}

TEST_F(ArchiveQuota, ThatIsTooSmallForTheWholeVersionsOfTwoRunsAllowsALoan) {
  add_neighbour(MiB);
  EXPECT_TRUE(lends_under(7 * MiB));
}

TEST_F(ArchiveQuota, AllowsNoLoanUnderARuleThatKeepsMultiplesToo) {
  rule.keep_every = 1000;
  EXPECT_FALSE(lends_under(4 * MiB));
}

TEST_F(ArchiveQuota, ThatJustHoldsWholeVersionsAllowsNoLoan) { EXPECT_FALSE(lends_under(4 * MiB)); }
TEST_F(ArchiveQuota, WithAVersionToSpareAllowsALoan) { EXPECT_TRUE(lends_under(5 * MiB)); }
TEST_F(ArchiveQuota, ThatIsTooSmallForWholeVersionsAllowsALoan) { EXPECT_TRUE(lends_under(3 * MiB)); }

}  // namespace
}  // namespace cairn::commit
