#include "catalog/rules.hpp"

#include <gmock/gmock.h>

namespace cairn::catalog {
namespace {

using Kind = SeatChange::Kind;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Token token(NodeId node) { return 100 + node; }
constexpr Token offer(NodeId node) { return 200 + node; }

Roster roster_of(NodeId voters, std::uint64_t index = 10) {
  Roster roster{.incarnation = 1, .established = true, .catalog = 7, .index = index};
  for (NodeId node = 0; node < voters; ++node) roster.seats.push_back({node, token(node)});
  return roster;
}

/// One letter for each node: Serving, Running, stopped with its Disk, Empty, or silent (x).
View view_of(std::string_view states, const Roster& roster, NodeId self = 0) {
  View view{.self = self, .nodes = static_cast<std::uint32_t>(states.size())};
  for (NodeId node = 0; node < view.nodes; ++node) {
    const char state = states[node];
    if (state == 'x') {
      view.silent[node] = 1s;
      continue;
    }
    Report& report = view.reports[node];
    report = {.knows = {.roster = roster, .settled = roster, .saved = roster},
              .saved = true,
              .offer = offer(node),
              .serving = state == 'S'};
    if (state != 'E') report.disk = {token(node), roster};
    if (state == 'S' || state == 'R') report.running = token(node);
  }
  return view;
}

std::optional<SeatChange> change_for(std::string_view states, const Roster& roster,
                                     Millis replace_after = 30s) {
  return decide_seats(view_of(states, roster), replace_after);
}

TEST(Rules, ThoseWithoutARecordPlusOneAreNeverAMajority) {
  for (std::size_t voters = min_members; voters <= full_members; ++voters) {
    EXPECT_EQ(voters - guard_count(voters) + 1, majority(voters) - 1);
  }
  const Roster five = roster_of(5);
  const Roster four = roster_of(4);
  EXPECT_TRUE(guarded(five, five, {}, {100, 101, 102, 104}));
  EXPECT_FALSE(guarded(five, five, {}, {100, 101, 102, 999}));
  EXPECT_TRUE(guarded(four, four, {}, {100, 101, 102}));
  EXPECT_FALSE(guarded(four, five, {}, {100, 101, 102}));
  EXPECT_FALSE(guarded(five, four, {}, {100, 101, 102}));
  EXPECT_FALSE(guarded(roster_of(2), roster_of(2), {}, {100, 101}));
  EXPECT_FALSE(guarded(five, {}, {}, {100, 101, 102, 103, 104}));
}

TEST(Rules, ARosterSettlesWhenEnoughNodesHaveSavedAndAppliedIt) {
  View view = view_of("SSSxx", roster_of(5));
  const Roster four = roster_of(4, 11);
  view.reports[0].knows.hear_of(four);
  view.reports[1].knows.hear_of(four);
  view.reports[1].knows.floor = 42;
  EXPECT_EQ(learn(view), (Knowledge{four, roster_of(5), 42, roster_of(5), {{4, {token(4), 10}}}}));
  view.reports[2].knows.roster = four;
  EXPECT_EQ(learn(view).saved, roster_of(5)) << "node 2 has yet to hear who left";
  view.reports[2].knows.departures = view.reports[0].knows.departures;
  EXPECT_EQ(learn(view).saved, four);
  view.reports[2].saved = false;
  EXPECT_EQ(learn(view).saved, roster_of(5));
  view.reports[2].saved = true;
  view.reports[0].disk.roster = view.reports[1].disk.roster = four;
  EXPECT_EQ(learn(view).settled, roster_of(5));
  view.reports[2].disk.roster = four;
  EXPECT_EQ(learn(view).settled, four);

  const Roster next{.incarnation = 2, .catalog = 1, .seats = {{0, 1}, {1, 2}, {2, 3}}};
  view.reports[2].knows = {.roster = next};
  EXPECT_EQ(learn(view), Knowledge{.roster = next});
}

/// The last voter has just been promoted. Nodes that answer have saved and applied that.
View after_promotion(std::string_view states) {
  const auto voters = static_cast<NodeId>(states.size());
  View view = view_of(states, roster_of(voters, 11));
  for (auto& [node, report] : view.reports) report.knows.settled = roster_of(voters - 1);
  return view;
}

TEST(Rules, APromotionSettlesOnlyOnceTheDisksOfTheEarlierVotersShowIt) {
  const auto settled_voters = [](const View& view) { return learn(view).settled.seats.size(); };
  EXPECT_EQ(settled_voters(after_promotion("SSSx")), 4U);
  EXPECT_EQ(settled_voters(after_promotion("SSSxS")), 5U);
  // Node 2 and an old disk of node 1 would be a majority of the three, without what nodes 0, 1 and 3 hold.
  EXPECT_EQ(settled_voters(after_promotion("SSxS")), 3U);
  View lagging = after_promotion("SSSS");
  lagging.reports[2].disk.roster = roster_of(3);
  EXPECT_EQ(settled_voters(lagging), 3U);
  EXPECT_EQ(learn(lagging).saved, roster_of(4, 11));

  // With no earlier roster to compare with, any voter may be the new one.
  View forgetful = after_promotion("SSSx");
  for (auto& [node, report] : forgetful.reports) report.knows.settled = {};
  EXPECT_EQ(settled_voters(forgetful), 0U);
}

TEST(Rules, ASecondPromotionDoesNotExcuseTheThreeFromShowingTheFirst) {
  const auto after_two = [](std::string_view states) {
    View view = after_promotion(states);
    for (auto& [node, report] : view.reports) report.knows.settled = roster_of(3);
    return view;
  };
  EXPECT_EQ(learn(after_two("SSSSx")).settled, roster_of(5, 11));
  EXPECT_EQ(learn(after_two("SSxSS")).settled, roster_of(3));
  EXPECT_EQ(decide_seats(after_two("SSxSS"), 30s), (SeatChange{Kind::remove, {2, token(2)}}));
}

TEST(Rules, AVoterThatKeepsAPromotionFromSettlingLosesItsSeat) {
  const SeatChange removal{Kind::remove, {2, token(2)}};
  EXPECT_EQ(decide_seats(after_promotion("SSxS"), 30s), removal);
  EXPECT_EQ(decide_seats(after_promotion("SSSx"), 30s), std::nullopt);
  EXPECT_EQ(decide_seats(after_promotion("SSxSS"), 30s), std::nullopt);
  View hung = after_promotion("SSRS");
  EXPECT_EQ(decide_seats(hung, 30s), std::nullopt);
  hung.reports[2].stalled = true;
  EXPECT_EQ(decide_seats(hung, 30s), removal);
}

TEST(Rules, DisksResumeOnlyWithNoQuorumAndEnoughPresent) {
  const Roster five = roster_of(5);
  EXPECT_THAT(resumers(view_of("DDDDx", five)), UnorderedElementsAre(0, 1, 2, 3));
  EXPECT_THAT(resumers(view_of("DDRRE", five)), UnorderedElementsAre(0, 1));
  for (const auto* states : {"DDDxx", "DDDEx", "DRRRx", "DDDSx"})
    EXPECT_THAT(resumers(view_of(states, five)), IsEmpty()) << states;
  EXPECT_THAT(resumers(view_of("DRRx", roster_of(4))), UnorderedElementsAre(0));
  EXPECT_THAT(resumers(view_of("DDxE", roster_of(3))), IsEmpty());

  View unfinished = view_of("DDDDx", five);
  unfinished.silent.clear();
  EXPECT_THAT(resumers(unfinished), IsEmpty());
}

TEST(Rules, ARunningMajorityThatCannotElectGetsHelp) {
  View view = view_of("DRRRx", roster_of(5));
  view.reports[1].stalled = view.reports[2].stalled = true;
  EXPECT_THAT(resumers(view), IsEmpty());
  view.reports[3].stalled = true;
  EXPECT_THAT(resumers(view), UnorderedElementsAre(0));
}

TEST(Rules, EnoughResumeForAQuorumOfTheVotersBeforeTheLastChange) {
  View view = view_of("DDDD", roster_of(3, 11));
  view.reports[0].disk.roster = roster_of(4);
  EXPECT_THAT(resumers(view), UnorderedElementsAre(0, 1, 2));
}

TEST(Rules, ALateKeeperFollowsAnEarlyOneUntilSomeoneServes) {
  View view = view_of("DRRRR", roster_of(5));
  EXPECT_EQ(decide_member(view), MemberAction::none);
  view.reports[1].resumed_with = {offer(0), offer(1)};
  EXPECT_EQ(decide_member(view), MemberAction::resume);
  view.reports[2].serving = true;
  EXPECT_EQ(decide_member(view), MemberAction::none);
}

TEST(Rules, ADiskWithOlderVotersResumesOnlyIfNeededAndHarmless) {
  const auto resumers_with_old = [](std::string_view states) {
    View view = view_of(states, roster_of(4, 11));
    view.reports[0].disk.roster = roster_of(5);
    return resumers(view);
  };
  EXPECT_THAT(resumers_with_old("DDDDx"), UnorderedElementsAre(1, 2, 3));
  // Nodes 3 and 4 may be running under the old voters, and would be a majority with node 0.
  EXPECT_THAT(resumers_with_old("DDDxx"), UnorderedElementsAre(1, 2));
  EXPECT_THAT(resumers_with_old("DDDxR"), UnorderedElementsAre(1, 2));
  EXPECT_THAT(resumers_with_old("DDDxD"), UnorderedElementsAre(0, 1, 2));
}

TEST(Rules, ADiskTwoChangesBehindWaitsToSeeEveryRemovedMemberStopped) {
  const auto resumers_with_old = [](std::string_view states) {
    View view = view_of(states, roster_of(3, 12));
    view.reports[0].disk.roster = view.reports[1].disk.roster = roster_of(5);
    return resumers(view);
  };
  // With node 4, nodes 0 and 1 are a majority of the five. A record of the four may be on 2, 3 and once 0.
  EXPECT_THAT(resumers_with_old("DDDDx"), UnorderedElementsAre(2));
  EXPECT_THAT(resumers_with_old("DDDDR"), UnorderedElementsAre(2));
  EXPECT_THAT(resumers_with_old("DDDDD"), UnorderedElementsAre(0, 1, 2));
}

TEST(Rules, TwoDisksOfThreeVotersNeverRunTogetherAmongFive) {
  const auto resumers_with_old = [](std::string_view states) {
    View view = view_of(states, roster_of(5, 12));
    view.reports[0].disk.roster = view.reports[1].disk.roster = roster_of(3);
    return resumers(view);
  };
  EXPECT_THAT(resumers_with_old("DDDDD"), UnorderedElementsAre(1, 2, 3, 4));
  // Node 4 may lead, elected by 2 and 3.
  EXPECT_THAT(resumers_with_old("DDRRx"), UnorderedElementsAre(1));
  EXPECT_THAT(resumers_with_old("RDRDx"), UnorderedElementsAre(3));
}

TEST(Rules, ARestingDiskMakesNoRoomForASecondOldOneBesideARemovedMember) {
  const auto resumers_with_old = [](std::string_view states) {
    View view = view_of(states, roster_of(4, 11));
    view.reports[0].disk.roster = view.reports[1].disk.roster = roster_of(5);
    view.reports[3].resting = true;
    return resumers(view);
  };
  EXPECT_THAT(resumers_with_old("DDDDx"), UnorderedElementsAre(1, 2));
  EXPECT_THAT(resumers_with_old("DDDDD"), UnorderedElementsAre(0, 1, 2));
}

TEST(Rules, AVoterThatCameAndWentLeavesADiskWithTheSameVotersBehind) {
  const auto resumers_with_old = [](std::string_view states) {
    View view = view_of(states, roster_of(4, 12));
    view.reports[0].disk.roster = view.reports[1].disk.roster = roster_of(4);
    view.reports[3].knows.hear_of(roster_of(5, 11));
    view.reports[0].knows = learn(view);
    return resumers(view);
  };
  EXPECT_THAT(resumers_with_old("DDDDx"), UnorderedElementsAre(2, 3));
  EXPECT_THAT(resumers_with_old("DDDDD"), UnorderedElementsAre(1, 2, 3));
}

TEST(Rules, TheVotersChangeAgainOnlyWhenAMajorityOfDisksShowTheLastChange) {
  View view = view_of("SSSSE", roster_of(4, 11));
  view.reports[0].disk.roster = roster_of(5);
  EXPECT_NE(decide_seats(view, 30s), std::nullopt);
  view.reports[1].disk.roster = roster_of(5);
  EXPECT_EQ(decide_seats(view, 30s), std::nullopt);
}

TEST(Rules, ARecordCountsAmongTheVotersOfAPromotionUntilALaterRosterSettles) {
  Roster noted = roster_of(5, 11);
  noted.seats.back().voter = false;
  const Roster four = roster_of(4, 13);
  // Nodes 3 and 4 and one old disk would be a majority of the five.
  EXPECT_FALSE(guarded(four, roster_of(4), noted, {100, 101, 102}));
  EXPECT_TRUE(guarded(four, roster_of(4), noted, {100, 101, 102, 104}));
  EXPECT_TRUE(guarded(four, four, noted, {100, 101, 102}));
  Roster still_learning = noted;
  ++still_learning.index;
  EXPECT_FALSE(guarded(four, still_learning, noted, {100, 101, 102}));
}

TEST(Rules, ANodeTakesOnlyTheSeatThatBearsItsOffer) {
  Roster roster = roster_of(4);
  EXPECT_EQ(decide_member(view_of("SSSSS", roster, 4)), MemberAction::stop);
  roster.seats.push_back({4, token(4), false});
  EXPECT_EQ(decide_member(view_of("SSSSE", roster, 4)), MemberAction::none);
  roster.seats.back().token = offer(4);
  EXPECT_EQ(decide_member(view_of("SSSSD", roster, 4)), MemberAction::take);
}

TEST(Rules, ARejoinIsRemoveAddPromote) {
  EXPECT_EQ(change_for("SSSSS", roster_of(5)), std::nullopt);
  EXPECT_EQ(change_for("SSSSD", roster_of(5)), (SeatChange{Kind::remove, {4, token(4)}}));
  Roster roster = roster_of(4);
  EXPECT_EQ(change_for("SSSSD", roster), (SeatChange{Kind::add_learner, {4, offer(4), false}}));
  const Seat learner{4, token(4), false};
  roster.seats.push_back(learner);
  View catching_up = view_of("SSSSR", roster);
  catching_up.reports[4].disk = {};
  EXPECT_EQ(decide_seats(catching_up, 30s), std::nullopt);
  EXPECT_EQ(change_for("SSSSR", roster), (SeatChange{Kind::promote, learner}));
  EXPECT_EQ(change_for("SSSSD", roster), (SeatChange{Kind::remove, learner}));
  EXPECT_EQ(change_for("SSSSx", roster), (SeatChange{Kind::remove, learner}));
}

TEST(Rules, ASilentVoterKeepsItsSeatUnlessItBlocksWritesOrCanBeReplaced) {
  const Roster five = roster_of(5);
  EXPECT_EQ(change_for("SSSSxE", five), std::nullopt);
  EXPECT_EQ(change_for("SSSSx", five, 1s), std::nullopt);
  EXPECT_EQ(change_for("SSSSxE", five, 1s), (SeatChange{Kind::remove, {4, token(4)}}));
  EXPECT_EQ(change_for("SSSxx", five), (SeatChange{Kind::remove, {4, token(4)}}));
  EXPECT_EQ(change_for("SSSxx", roster_of(4)), std::nullopt);
  EXPECT_EQ(change_for("SSxxx", five), std::nullopt);

  View unsaved = view_of("SSSxx", five);
  unsaved.reports[0].knows.saved = roster_of(4, 9);
  EXPECT_EQ(decide_seats(unsaved, 30s), std::nullopt);
}

TEST(Rules, ALeavingNodeGivesUpItsSeatOnlyWhenFourOthersServe) {
  const auto change = [](std::string_view states, const Roster& roster, NodeId leaving) {
    View view = view_of(states, roster);
    view.tenures.resize(states.size());
    view.tenures[leaving] = Tenure::leaving;
    return decide_seats(view, 30s);
  };
  EXPECT_EQ(change("SSSSS", roster_of(5), 2), std::nullopt) << "it stops its member first";
  EXPECT_EQ(change("SSDSS", roster_of(5), 2), (SeatChange{Kind::remove, {2, token(2)}}));
  EXPECT_EQ(change("SSxSS", roster_of(5), 2), (SeatChange{Kind::remove, {2, token(2)}}));
  EXPECT_EQ(change("SSSSx", roster_of(5), 2), std::nullopt);
  EXPECT_EQ(change("SSSSS", roster_of(5), 0), (SeatChange{Kind::hand_lead, {1, token(1)}}));
  EXPECT_EQ(change("SSSSx", roster_of(4), 2), std::nullopt);
  EXPECT_EQ(change("SSSSE", roster_of(4), 2), (SeatChange{Kind::add_learner, {4, offer(4), false}}));
  EXPECT_EQ(change("SSSSD", roster_of(4), 4), std::nullopt);
}

TEST(Rules, OneLeavingNodeAtATimeStopsItsMemberAndNeverTheLeader) {
  const auto action = [](std::string_view states, NodeId self) {
    View view = view_of(states, roster_of(5), self);
    view.tenures = {Tenure::leaving, Tenure::active, Tenure::leaving, Tenure::leaving, Tenure::active};
    view.reports[0].leads = true;
    return decide_member(view);
  };
  EXPECT_EQ(action("SSSSS", 2), MemberAction::stop);
  for (const NodeId other : {0, 1, 3}) EXPECT_EQ(action("SSSSS", other), MemberAction::none);
  EXPECT_EQ(action("SSSSx", 2), MemberAction::none);
  EXPECT_EQ(action("SSDSS", 3), MemberAction::none);
}

TEST(Rules, ALeavingNodeKeepsItsMemberWhileAnotherDiskLags) {
  View view = view_of("SSSSS", roster_of(5, 11), 2);
  view.tenures.resize(5);
  view.tenures[2] = Tenure::leaving;
  EXPECT_EQ(decide_member(view), MemberAction::stop);
  view.reports[3].disk.roster = roster_of(4);
  EXPECT_EQ(decide_member(view), MemberAction::none);
}

TEST(Rules, ARemovedMembersNodeIsNeededUntilEveryDiskShowsTheRemoval) {
  // Node 4 was promoted and removed again, and the disk of node 0 shows neither.
  const auto lagging = [](std::string_view states) {
    View view = view_of(states, roster_of(4, 12));
    view.reports[0].disk.roster = roster_of(4);
    view.reports[0].knows.hear_of(roster_of(5, 11));
    return view;
  };
  View one_gone_back = lagging("DDDDx");
  one_gone_back.reports[1].disk.roster = roster_of(4);
  EXPECT_THAT(resumers(one_gone_back), UnorderedElementsAre(2, 3)) << "without node 4 they are no majority";

  View view = lagging("SSSSD");
  EXPECT_THAT(witnesses(view), UnorderedElementsAre(4));
  view.reports[0].disk.roster = view.roster();
  EXPECT_THAT(witnesses(view), IsEmpty());
  view.reports.erase(3);
  EXPECT_THAT(witnesses(view), UnorderedElementsAre(4)) << "a silent voter's disk may be of any age";
}

TEST(Rules, ARetiredNodeThatIsOffLosesItsSeatWithoutTheUsualWait) {
  View view = view_of("SSSxE", roster_of(4));
  view.tenures.resize(5);
  view.tenures[3] = Tenure::retired;
  EXPECT_EQ(decide_seats(view, 30s), (SeatChange{Kind::remove, {3, token(3)}}));
}

TEST(Rules, SeatsSpreadOverFailureDomains) {
  const Domains racks{DomainKind::rack, {0, 0, 0, 1, 1, 1, 2, 3}};
  View crowded = view_of("SSSSSEEx", roster_of(5));
  crowded.domains = racks;
  EXPECT_EQ(decide_seats(crowded, 30s), std::nullopt) << "it stops its member first";
  for (const char* states : {"SDSSSEEx", "SxSSSEEx"}) {
    View stopped = view_of(states, roster_of(5));
    stopped.domains = racks;
    EXPECT_EQ(decide_seats(stopped, 30s), (SeatChange{Kind::remove, {1, token(1)}}));
  }

  View short_of_one = view_of("SSSSEEEE", roster_of(4));
  short_of_one.domains = racks;
  EXPECT_EQ(decide_seats(short_of_one, 30s), (SeatChange{Kind::add_learner, {6, offer(6), false}}));
}

TEST(Rules, ACrowdedMemberStopsWhenTheLeaderNamesItAndFourOthersServe) {
  const auto seen_by = [](NodeId self, std::string_view states = "SSSSSEEx") {
    View view = view_of(states, roster_of(5), self);
    view.domains = {DomainKind::rack, {0, 0, 0, 1, 1, 1, 2, 3}};
    view.reports[0].leads = true;
    return view;
  };
  EXPECT_EQ(crowded_out(seen_by(0)), token(1));
  EXPECT_EQ(crowded_out(seen_by(2)), 0U);
  EXPECT_EQ(crowded_out(seen_by(0, "SSSSSExx")), 0U);
  View troubled = seen_by(0);
  troubled.reports[6].troubled = true;
  EXPECT_EQ(crowded_out(troubled), 0U);
  View leaving = seen_by(0);
  leaving.tenures = {Tenure::active, Tenure::active, Tenure::leaving};
  EXPECT_EQ(crowded_out(leaving), 0U);

  const auto once_named = [](View view) {
    view.reports[0].crowded_out = token(1);
    return decide_member(view);
  };
  EXPECT_EQ(decide_member(seen_by(1)), MemberAction::none);
  EXPECT_EQ(once_named(seen_by(1)), MemberAction::stop);
  EXPECT_EQ(once_named(seen_by(2)), MemberAction::none);
  EXPECT_EQ(once_named(seen_by(1, "SSSSxEEx")), MemberAction::none);
}

TEST(Rules, OnlyNodeZeroFoundsAndOnlyWithAllFoundersEmpty) {
  EXPECT_TRUE(should_found(view_of("EEEEEx", {})));
  EXPECT_FALSE(should_found(view_of("EEEEEx", {}, 1)));
  EXPECT_FALSE(should_found(view_of("EEEExE", {})));
  EXPECT_FALSE(should_found(view_of("EEEEEE", roster_of(5))));
  Roster unfinished = roster_of(5);
  unfinished.established = false;
  EXPECT_FALSE(should_found(view_of("DDDRE", unfinished)));
  EXPECT_TRUE(should_found(view_of("DDDEE", unfinished)));

  const auto again = plan_founding(view_of("DDxEEEE", unfinished), 1, 3).value();
  EXPECT_EQ(again.seats.back(), (Seat{5, offer(5)}));
  EXPECT_EQ(newest(unfinished, again), again);
  EXPECT_EQ(newest(roster_of(5), again), roster_of(5));
  EXPECT_EQ(plan_founding(view_of("EExx", {}), 2, 3), std::nullopt);
}

TEST(Rules, RecoveryIsAskedForOnlyOnProof) {
  const auto needed = [](std::string_view states, const Roster& roster, bool founded_before = true) {
    return assess(view_of(states, roster), founded_before).needs_recovery;
  };
  for (const auto* states : {"EEEDD", "EEDDD", "EEExx", "EEDRx"})
    EXPECT_TRUE(needed(states, roster_of(5))) << states;
  for (const auto* states : {"EDDDD", "EDxxx", "EExxx", "EERRx", "EESSS"})
    EXPECT_FALSE(needed(states, roster_of(5))) << states;
  EXPECT_TRUE(needed("EEEExx", {}));
  EXPECT_FALSE(needed("EEExxx", {}));
  EXPECT_FALSE(needed("EEEEEE", {}, false));

  EXPECT_TRUE(assess(view_of("SSSSSE", roster_of(5)), true).full_strength);
  const Health one_dead = assess(view_of("SSSSx", roster_of(5)), true);
  EXPECT_FALSE(one_dead.full_strength);
  EXPECT_EQ(one_dead.problem, "");
  EXPECT_NE(assess(view_of("SSSxx", roster_of(5)), true).problem, "");
}

}  // namespace
}  // namespace cairn::catalog
