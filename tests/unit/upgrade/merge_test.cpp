#include "upgrade/merge.hpp"

#include <gmock/gmock.h>

#include "commit/prune/retention.hpp"
#include "commit/prune/sweep_plan.hpp"
#include "commit/versions/loss.hpp"

namespace cairn::upgrade {
namespace {

using commit::Ledger;
using commit::Record;
using testing::ElementsAre;
using testing::HasSubstr;

Record version(VersionId id, State state, std::uint64_t order, std::uint64_t attempt = 0) {
  Record record{.txn = TxnId{id + 100 * attempt},
                .run = "sim",
                .version = id,
                .job = "job",
                .ranks = 1,
                .state = state,
                .order = order};
  if (!record.readable()) return record;
  record.root = {.segment = {.length = 1, .placement = {.slots = 0b111}}, .length = 1};
  record.revision = 1;
  record.published = state == State::persisted ? 1 : 0;
  return record;
}

/// The records of a member that has made these changes to a run of the job "job".
KeyValues member(const std::function<void(Ledger&)>& change) {
  Ledger ledger({});
  ledger.save("sim", commit::RunRecord{"job"});
  change(ledger);
  KeyValues records;
  for (const catalog::Change& one : ledger.take_changes()) {
    if (one.value) {
      records[one.key] = *one.value;
    } else {
      records.erase(one.key);
    }
  }
  return records;
}

KeyValues with_versions(const std::vector<Record>& records) {
  return member(
      [&](Ledger& ledger) { std::ranges::for_each(records, [&](auto& one) { ledger.save(one); }); });
}

Merge::Merged merge(const KeyValues& base, const KeyValues& other) {
  Merge merge(base);
  merge.add(Ledger(other));
  return std::move(merge).finish();
}

std::vector<VersionId> drain_order(const Ledger& ledger) {
  std::vector<VersionId> order;
  for (const auto& [turn, txn] : ledger.unpersisted()) order.push_back(ledger.at(txn).version);
  return order;
}

TEST(Merge, DoubtsOnlyAnOpenVersionThatMayHaveOutlivedACoordinator) {
  constexpr Term first = (Term{1} << 32) + 1;
  const auto doubts = [](Term committed_in, std::uint64_t order, Term last) {
    Record other = version(1, State::committed, order);
    other.commit_term = committed_in;
    return Merge(with_versions({other, version(2, State::open, 2)})).find_in_doubt(last) != nullptr;
  };
  EXPECT_TRUE(doubts(first, 1, first + 1));
  EXPECT_TRUE(doubts(first + 1, 3, first + 1));
  EXPECT_FALSE(doubts(first + 1, 1, first + 1));
  EXPECT_FALSE(doubts(first, 3, first));
}

void early_changes(Ledger& ledger) {
  ledger.save(version(1, State::committed, 1));
  ledger.save(version(2, State::open, 2));
  ledger.save("sim", commit::Rule{Retention{}, 1});
  ledger.save(commit::Grant{.id = CredentialId{7}});
  ledger.save(Membership(4));
}

void all_changes(Ledger& ledger) {
  early_changes(ledger);
  Record marked = version(1, State::persisted, 1);
  marked.pinned = true;
  marked.published = ++marked.revision;
  ledger.save(marked);
  ledger.save(version(2, State::aborted, 2));
  ledger.fence("sim", "job");
  ledger.save("sim", commit::RunRecord{"next"});
  ledger.save("sim", commit::Rule{std::nullopt, 2});
  ledger.save(commit::Grant{.id = CredentialId{7}, .revoked = true});
  ledger.save(commit::Grant{.id = CredentialId{8}});
  Membership members(5);
  members[0].tenure = Tenure::leaving;
  ledger.save(members);
}

TEST(Merge, AMemberThatLagsAddsNothing) {
  const KeyValues bundled = member([](Ledger& ledger) {
    all_changes(ledger);
    ledger.bundle(2);
  });
  const auto merged = merge(bundled, member(early_changes));
  EXPECT_EQ(merged.records, bundled);
  EXPECT_THAT(merged.findings, ElementsAre());
}

TEST(Merge, TakesEveryKindOfChangeThatTheBaseMissed) {
  EXPECT_EQ(merge(member(early_changes), member(all_changes)).records, member(all_changes));
}

TEST(Merge, KeepsACommitOfOneMemberAndDrainsItInIdOrder) {
  // The coordinator that missed version 2's commit gave its turn to version 1 of another run.
  Record other = version(1, State::committed, 9, 1);
  other.run = "other";
  const auto merged =
      merge(with_versions({version(2, State::open, 1), version(3, State::committed, 4), other}),
            with_versions({version(2, State::committed, 9)}));
  EXPECT_THAT(drain_order(Ledger(merged.records)), ElementsAre(1, 2, 3));
  EXPECT_THAT(merged.findings, ElementsAre(HasSubstr("version 2 of run \"sim\" was not committed on all")));
}

TEST(Merge, NoRestartGetsAVersionBelowOneThatIsKept) {
  const KeyValues picked = member([](Ledger& ledger) {
    ledger.save(version(1, State::persisted, 1));
    ledger.save("sim", commit::RunRecord{"job", commit::Pick{0, TxnId{1}}});
  });
  EXPECT_FALSE(
      Ledger(merge(picked, with_versions({version(2, State::committed, 2)})).records).run("sim").record.pick);
}

// Every bit of one member's keys and values, in turn. A member that cannot be decoded counts as empty.
TEST(Merge, NoWrongBitInOneMemberChangesWhatTheOthersAgreeOn) {
  const KeyValues sound = member([](Ledger& ledger) {
    all_changes(ledger);
    ledger.save(version(3, State::persisted, 3));
    ledger.save(version(4, State::committed, 4));
    ledger.save("sim", commit::Rule{Retention{.keep_last = 9}, 2});
  });
  const Ledger agreed(sound);
  const Summary whole{.last_write = {1, 9}, .digest = digest_of(sound)};
  int decodable = 0;
  const auto check = [&](const KeyValues& damaged) {
    if (!attempt([&] { return Ledger(damaged); }).ok()) return;
    ++decodable;
    Merge merge(sound);
    merge.add(damaged, whole.last_write,
              {{0, whole}, {1, whole}, {2, {.last_write = {1, 9}, .digest = digest_of(damaged)}}});
    const Ledger merged(std::move(merge).finish().records);
    for (const auto& [version, txn] : agreed.run("sim").readable) {
      ASSERT_EQ(merged.run("sim").readable.at(version), txn);
      Record kept = merged.at(txn);
      kept.order = agreed.at(txn).order;
      ASSERT_EQ(kept, agreed.at(txn));
    }
    ASSERT_EQ(merged.last_swept(), TxnId::none);
    ASSERT_EQ(serial::encode(merged.run("sim").rule), serial::encode(agreed.run("sim").rule));
    ASSERT_EQ(merged.members(), agreed.members());
  };
  for (const auto& [key, value] : sound) {
    for (std::size_t bit = 0; bit < 8 * (key.size() + value.size()); ++bit) {
      std::string bytes = key + value;
      bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
      KeyValues damaged = sound;
      damaged.erase(key);
      damaged[bytes.substr(0, key.size())] = bytes.substr(key.size());
      ASSERT_NO_FATAL_FAILURE(check(damaged)) << key << ", bit " << bit;
    }
  }
  EXPECT_GT(decodable, 1000);
}

TEST(Merge, NamesACommitWhoseBaseIsGone) {
  Record heir = version(2, State::committed, 2);
  heir.base = commit::Base{1, TxnId{1}};
  const Record base = version(1, State::lost, 1);
  const auto merged = merge(with_versions({base}), with_versions({heir}));
  const Ledger ledger(merged.records);
  EXPECT_EQ(ledger.at(heir.txn).state, State::lost);
  EXPECT_EQ(ledger.at(base.txn), base);
  EXPECT_THAT(merged.findings, ElementsAre(HasSubstr("base is gone")));
}

TEST(Merge, GivesDisplacedCommitsARunOfTheirOwnAndKeepsWhatTheyBorrow) {
  const Record base = version(1, State::persisted, 1);
  const Record rival = version(2, State::persisted, 7, 1);
  Record second = version(2, State::committed, 2);
  second.base = commit::Base{1, base.txn};
  Record third = version(3, State::committed, 3);
  third.base = commit::Base{2, second.txn};
  const KeyValues theirs = with_versions({base, second, third});
  const auto merged = merge(with_versions({base, version(2, State::aborted, 2), rival}), theirs);
  EXPECT_THAT(merged.findings, ElementsAre(HasSubstr("is kept as version 2 of run \"sim.diverged-2\""),
                                           HasSubstr("is kept as version 3 of run \"sim.diverged-2\"")));
  EXPECT_EQ(merge(merged.records, theirs).records, merged.records);
  Ledger ledger(merged.records);
  EXPECT_EQ(ledger.at(rival.txn), rival);
  EXPECT_EQ(ledger.run("sim").readable.size(), 2);
  EXPECT_EQ(ledger.run("sim.diverged-2").readable.size(), 2);
  EXPECT_THAT(drain_order(ledger), ElementsAre(2, 3));

  const auto kept_after_pruning = [&](TxnId txn) {
    Record record = ledger.at(txn);
    record.state = State::pruned;
    record.published = ++record.revision;
    ledger.save(record);
    return commit::patch_of(ledger, record).kept.size();
  };
  EXPECT_EQ(kept_after_pruning(base.txn), 1);
  EXPECT_EQ(kept_after_pruning(second.txn), 1);
  EXPECT_EQ(kept_after_pruning(third.txn), 0);
}

/// Version 1 is the base of a displaced version 2, and that of a version 3.
Ledger with_displaced_line() {
  const Record base = version(1, State::persisted, 1);
  Record second = version(2, State::committed, 2);
  second.base = commit::Base{1, base.txn};
  Record third = version(3, State::committed, 3);
  third.base = commit::Base{2, second.txn};
  return Ledger(
      merge(with_versions({base, version(2, State::persisted, 7, 1)}), with_versions({base, second, third}))
          .records);
}

// A recovery gives up an unpersisted version whose base is pruned.
TEST(Merge, APruneSparesTheBaseOfADisplacedCommitUntilThatIsPersisted) {
  Ledger ledger = with_displaced_line();
  const auto pruned = [&] { return commit::plan_prune(ledger, {"sim", Retention{1}}, 0ms).prune.pruned; };
  EXPECT_THAT(pruned(), ElementsAre());
  Record second = ledger.at(version(2, State::committed, 2).txn);
  second.state = State::persisted;
  ledger.save(second);
  EXPECT_THAT(pruned(), ElementsAre(1));
}

TEST(Merge, TheLossOfABaseReachesTheWholeDisplacedLine) {
  Ledger ledger = with_displaced_line();
  Record base = version(1, State::persisted, 1);
  base.state = State::lost;
  ledger.save(base);
  EXPECT_EQ(commit::outliving(ledger, base).size(), 2);
}

TEST(Merge, ADisplacedCommitsRunHasAValidName) {
  std::vector records{version(1, State::committed, 1), version(1, State::persisted, 1, 1)};
  for (Record& record : records) record.run = std::string(243, 'a') + "\u00e9\u00e9\u00e9\u00e9\u00e9\u00e9";
  const Ledger ledger(merge(with_versions({records[1]}), with_versions({records[0]})).records);
  EXPECT_EQ(ledger.at(records[0].txn).run, std::string(243, 'a') + ".diverged-1");
}

TEST(Merge, KeepsACommitThatWasAlsoAbortedWithItsHeir) {
  Record heir = version(2, State::committed, 2);
  heir.base = commit::Base{1, TxnId{1}};
  const auto merged = merge(with_versions({version(1, State::aborted, 1)}),
                            with_versions({version(1, State::committed, 1), heir}));
  EXPECT_EQ(Ledger(merged.records).run("sim").readable.size(), 2);
  EXPECT_THAT(merged.findings, ElementsAre(HasSubstr("also aborted"), HasSubstr("is kept")));
}

TEST(Merge, AnAbortedCommitYieldsToARivalThatIsAddedLater) {
  const Record first = version(1, State::committed, 1), rival = version(1, State::committed, 2, 1);
  Merge merge(with_versions({version(1, State::aborted, 1)}));
  merge.add(first);
  merge.add(rival);
  const Ledger ledger(std::move(merge).finish().records);
  EXPECT_EQ(ledger.at(first.txn).state, State::committed);
  EXPECT_EQ(ledger.at(first.txn).run, "sim.diverged-1");
  EXPECT_EQ(ledger.at(rival.txn), rival);
}

TEST(Merge, AbortsAndNamesAnOpenVersionThatCanNoLongerCommit) {
  const auto overtaken =
      merge(with_versions({version(1, State::open, 1), version(2, State::committed, 2)}), {});
  const auto fenced = merge(with_versions({version(1, State::open, 1)}), member([](Ledger& ledger) {
                              ledger.fence("sim", "job");
                              ledger.save("sim", commit::RunRecord{"next"});
                            }));
  for (const auto& merged : {overtaken, fenced}) {
    EXPECT_EQ(Ledger(merged.records).at(TxnId{1}).state, State::aborted);
    EXPECT_THAT(merged.findings, ElementsAre(HasSubstr("version 1 of run \"sim\" is aborted")));
  }
}

}  // namespace
}  // namespace cairn::upgrade
