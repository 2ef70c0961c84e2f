#include "node/identity/start_rule.hpp"

#include <gtest/gtest.h>

#include "node/identity/standing.hpp"

namespace cairn::node {
namespace {

using enum Decision;
using Phase = Standing::Phase;

/// Takes the digits of a number, each in a base of its own.
struct Digits {
  std::size_t rest = 0;

  template <class T = std::size_t>
  T next(std::size_t base) {
    return static_cast<T>(std::exchange(rest, rest / base) % base);
  }
  bool flag() { return next<bool>(2); }
};

/// Every combination, with all parts gathered. The counts lie on either side of what parity covers.
void for_all_evidence(const std::function<void(const Evidence&)>& check) {
  for (std::size_t number = 0; !testing::Test::HasFailure(); ++number) {
    Digits in{number};
    const Evidence evidence{
        in.flag(),
        in.next<Marks>(4),
        in.next<Mounted>(4),
        in.next<Contents>(3),
        in.flag(),
        in.next<ArchiveSays>(9),
        Census{in.flag(), in.flag(), in.flag(), in.flag(), 1 + in.next(2), 1 + in.next(2)},
        Votes{in.flag(), in.flag(), in.flag(), in.flag(), in.flag()}};
    if (in.rest > 0) return;
    check(evidence);
    if (testing::Test::HasFailure()) ADD_FAILURE() << "for combination " << number;
  }
}

/// The first row that holds decides.
Decision by_the_table(const Evidence& all) {
  using enum ArchiveSays;
  const bool blank = all.contents == Contents::blank;
  const Census census = all.census.value();
  const Votes votes = all.votes.value();
  const bool covered = census.doubted < 2;
  const bool unheard_of = blank && !census.met_any;
  const bool by_word = all.recovering && votes.any_nameless && votes.unopposed;
  const std::pair<bool, Decision> rows[] = {
      {all.marks == Marks::foreign, refuse_marks},
      {all.for_job && all.marks != Marks::own, refuse_used_folder},
      {all.mounted != Mounted::yes, await_mount},
      {all.for_job, serve},
      {all.contents == Contents::nameless, serve},
      {blank && all.recovering, serve},
      {blank && census.served && !census.met_self, serve},
      {unheard_of && covered, serve},
      {blank && covered, serve_as_replacement},
      {unheard_of && all.archive == unused, serve},
      {unheard_of && all.archive == unused_by_other && census.any_named, serve},
      {unheard_of && all.archive == unused_by_other, refuse_founding},
      {unheard_of && all.archive == nothing, await_nodes},
      {blank && census.blank >= 2, await_operator},
      {blank, await_nodes},
      {all.archive == own, serve},
      {all.archive == stranger, refuse_archive},
      {all.marks == Marks::lost && !votes.one_serves && !all.recovering, await_confirmation},
      {all.archive == backup && (votes.most_of_all || by_word), serve},
      {all.archive == older && (votes.most_of_all || (by_word && votes.one_serves)), serve},
      {all.archive == backup || all.archive == older, await_confirmation},
      {votes.most_who_answer, serve},
      {all.archive == empty && by_word, serve},
      {true, await_confirmation}};
  return std::ranges::find(rows, true, &std::pair<bool, Decision>::first)->second;
}

/// Gives the rule only what it asks for, as a node does.
Decision by_asking(const Evidence& all, Evidence& asked) {
  asked = {all.for_job, all.marks, all.mounted, all.contents, all.recovering};
  for (int questions = 0; questions < 2; ++questions) {
    const Decision decision = judge_start(asked);
    if (decision == ask_archive) asked.archive = all.archive;
    if (decision == ask_census) asked.census = all.census;
    if (decision == ask_votes) asked.votes = all.votes;
  }
  return judge_start(asked);
}

TEST(StartRule, FollowsTheTableAndDecidesNothingOnWhatItHasNotAsked) {
  std::set<Decision> seen;
  for_all_evidence([&](const Evidence& all) {
    Evidence asked;
    const Decision decision = by_asking(all, asked);
    ASSERT_EQ(decision, by_the_table(all));
    ASSERT_EQ(decision, judge_start(all));
    if (all.for_job) ASSERT_FALSE(asked.archive || asked.census || asked.votes);
    if (all.contents == Contents::named && all.archive == ArchiveSays::own) ASSERT_FALSE(asked.votes);
    seen.insert(decision);
  });
  EXPECT_EQ(seen.size(), 10);
}

Answers among(std::size_t nodes) {
  Answers answers;
  for (std::size_t node = 0; node < nodes; ++node)
    answers.members.push_back({.address = {"host", static_cast<std::uint16_t>(node + 1)}});
  return answers;
}

TEST(Standings, ANodeIsDoubtedUntilItShowsAFolderThatCannotBeHidden) {
  Answers answers = among(7);
  answers.given = {{1, {.met = {0, 1, 2, 3, 4, 5}}},
                   {2, {.phase = Phase::blank}},
                   {3, {.phase = Phase::unconfirmed}},
                   {4, {.replacements = {.unrecorded = 1000}}}};
  EXPECT_EQ(answers.doubted(), (std::set<NodeId>{2, 3, 4, 5, 6}));
  EXPECT_EQ(answers.census().blank, 1);
  answers.given[1].in_touch = true;
  answers.given[1].replacements.known["host:5"] = 1000;
  answers.given[5].replacements.known["host:5"] = 999;
  EXPECT_EQ(answers.doubted(), (std::set<NodeId>{2, 3, 4}));
  answers.given[5].replacements.known["host:5"] = 1000;
  EXPECT_EQ(answers.doubted(), (std::set<NodeId>{2, 3}));
}

TEST(Standings, EveryNameInTheFoldersNeedsItsOwnVotes) {
  constexpr ClusterName name{2, 10}, other{2, 12};
  const FolderNames own{{name, "folder"}};
  Answers answers = among(5);
  answers.given = {{1, {.phase = Phase::blank}}};
  EXPECT_FALSE(answers.votes(own).most_who_answer || answers.votes(own).any_nameless);
  answers.given[2] = {Phase::unconfirmed, name};
  EXPECT_TRUE(answers.votes(own).most_who_answer);
  EXPECT_FALSE(answers.votes(own).most_of_all || answers.votes(own).one_serves);
  answers.given[3] = {Phase::started, name};
  EXPECT_TRUE(answers.votes(own).most_of_all && answers.votes(own).one_serves);
  EXPECT_FALSE(answers.votes({{name, "folder"}, {other, "disk"}}).most_who_answer);
  EXPECT_FALSE(answers.votes({{other, "folder"}}).unopposed);
}

}  // namespace
}  // namespace cairn::node
