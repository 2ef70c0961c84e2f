// What unit/node/one_holder_test.cpp does not draw: old disks, and archives that take no writes or keep all.
#include "commit/core/tenancy.hpp"

#include <gtest/gtest.h>

namespace cairn::commit {
namespace {

using archive::Holder;
using Kind = ArchiveErrand::Kind;
using Standing = Tenancy::Standing;

/// A term whose errands and writes end at once.
struct QuickTerm {
  explicit QuickTerm(Holder holder, const Tally& tally = {}) {
    ledger.save(ClusterRecord{.tally = tally});
    ledger.take_changes();
    tenancy.emplace(archive::Counter{.incarnation = 1, .holder = holder}, ledger);
  }

  /// Returns whether it may speak at the end.
  bool run(Millis time) {
    for (const Millis end = now + time; now < end; now += 100ms) {
      tenancy->advance({now, now}, doubted, gate);
      if (const auto changes = gate.begin_flush()) writes += changes->empty() ? 0 : 1, gate.end_flush();
      for (const Tenancy::Order& order : tenancy->take_orders())
        tenancy->hear(order.ticket, answer(order.errand));
    }
    return tenancy->advance({now, now}, doubted, gate);
  }

  Result<ErrandResult> answer(const ArchiveErrand& errand) {
    if (errand.kind == Kind::look) return ErrandResult{claims, count, false, false, twin};
    if (read_only) return Status{Errc::refused, "it is read-only"};
    count = errand.counter.count;
    twin.reset();
    ++raises;
    return ErrandResult{.piles_up = piles_up};
  }

  void change() { ledger.save(ledger.cluster()); }

  Ledger ledger{catalog::Records()};
  ReplyGate gate;
  std::optional<Tenancy> tenancy;
  Millis now{0};
  bool doubted = false;
  int writes = 0;

  archive::Claims claims;
  std::optional<std::uint64_t> count;
  std::optional<archive::Counter> twin;
  bool read_only = false;
  bool piles_up = false;
  int raises = 0;
};

TEST(Tenancy, AnIdleClusterRaisesItsCounterWithoutWritingToItsCatalog) {
  QuickTerm term(Holder::site);
  EXPECT_TRUE(term.run(60s));
  EXPECT_EQ(term.raises, 30);
  EXPECT_EQ(term.writes, 1);
  term.change();
  term.run(3s);
  EXPECT_EQ(term.count, 2);
}

TEST(Tenancy, AnArchiveThatKeepsEveryVersionGetsOnlyChanges) {
  QuickTerm term(Holder::job);
  term.piles_up = true;
  EXPECT_TRUE(term.run(60s) && term.tenancy->may_commit());
  EXPECT_EQ(term.raises, 1);
  term.change();
  term.run(60s);
  EXPECT_EQ(term.raises, 2);
}

TEST(Tenancy, AnArchiveThatTakesNoWritesStopsOnlyAJobsCommits) {
  for (const Holder holder : {Holder::site, Holder::job}) {
    QuickTerm term(holder);
    term.run(5s);
    term.read_only = true;
    EXPECT_TRUE(term.run(60s));
    EXPECT_EQ(term.tenancy->may_commit(), holder == Holder::site);
    EXPECT_EQ(term.tenancy->is_overdue(), holder == Holder::job);
    EXPECT_EQ(term.ledger.cluster().tally.ran_on, holder == Holder::site);
    EXPECT_LE(term.writes, 3);
    term.read_only = false;
    EXPECT_TRUE(term.run(5s) && term.tenancy->may_commit());
    EXPECT_FALSE(term.ledger.cluster().tally.ran_on);
  }
}

TEST(Tenancy, AClaimThatCannotBeMadeVoidSilencesASiteForAsLongAsItMayWin) {
  for (const Holder holder : {Holder::site, Holder::job}) {
    QuickTerm term(holder);
    term.read_only = true;
    term.claims = {2, true};
    for (int second = 0; second < 60; ++second) EXPECT_FALSE(term.run(1s));
    EXPECT_EQ(term.run(20s), holder == Holder::site);
  }
}

TEST(Tenancy, FoldersOnOtherHostsServeOnlyIfTheFirstHostsStaySilent) {
  for (const bool first_hosts_run : {false, true}) {
    QuickTerm term(Holder::site, {7});
    term.count = 7;
    term.twin = archive::Counter{.beat = 1};
    for (int second = 0; second < 8; ++second) EXPECT_FALSE(term.run(1s));
    term.twin->beat += first_hosts_run ? 1 : 0;
    EXPECT_TRUE(term.run(30s));
    EXPECT_EQ(term.tenancy->standing(), first_hosts_run ? Standing::behind : Standing::level);
    EXPECT_EQ(term.raises == 0, first_hosts_run);
  }
}

TEST(Tenancy, DisksAreComparedWithTheCounterAndNeitherChangesInDoubt) {
  using Count = std::optional<std::uint64_t>;
  for (const auto& [tally, count, standing] :
       std::vector<std::tuple<Tally, Count, Standing>>{{{0}, {}, Standing::level},
                                                       {{7}, 7, Standing::level},
                                                       {{8}, 7, Standing::level},
                                                       {{6}, 7, Standing::behind},
                                                       {{7, true}, 7, Standing::ran_on},
                                                       {{7}, 3, Standing::ran_on},
                                                       {{7}, {}, Standing::ran_on}}) {
    QuickTerm term(Holder::site, tally);
    term.count = count;
    term.doubted = true;
    EXPECT_TRUE(term.run(60s));
    EXPECT_EQ(term.tenancy->standing(), standing);
    EXPECT_EQ(term.raises + term.writes, 0);

    term.doubted = false;
    term.tenancy->accept_old_disks();
    term.run(5s);
    EXPECT_GT(term.count, std::max<Count>(count, tally.count));
  }
}

TEST(Tenancy, NoRowOfTermsThatEndBeforeTheirRaiseLeavesTheDisksInDoubt) {
  Tally tally{7};
  for (int cuts = 0; cuts < 10; ++cuts) {
    QuickTerm term(Holder::site, tally);
    term.count = 7;
    term.read_only = true;
    term.run(1s);
    ASSERT_EQ(term.tenancy->standing(), Standing::level) << cuts;
    tally = term.ledger.cluster().tally;
  }
  QuickTerm term(Holder::site, tally);
  term.count = 7;
  term.run(3s);
  EXPECT_GT(term.count, tally.count);
}

}  // namespace
}  // namespace cairn::commit
