"""Checks the catalog's tests: takes out each rule in a copy of the source, and one of them must fail."""

import re
import subprocess
import tempfile
from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path

from .planted import Edit, build, configured_copy, edited

REPLICA, ELECTION = "catalog/replica.cpp", "catalog/election.cpp"
LEADER, PROPOSER = "catalog/leader.cpp", "catalog/proposer.cpp"
RECOVERY = "catalog/recovery.cpp"
SEATED = "std::ranges::count_if(followers_, [&](auto& f) { return head_.seats.contains(f.first) && "
# A coordinator also resigns when it sees a later stamp, which hides the loss of two other rules.
UNSEEN_DEFEAT = (LEADER, "return reply.state.head.stamp > head_.stamp ||", "return false &&")
SEEDS = "seeds"


@dataclass
class Rule:
    removal: list[Edit]
    caught_by: str = SEEDS  # Or the name of a test in tests/sim/catalog/races_test.cpp.


# CI removes each of these too, in tests/system/test_planted_recovery.py.
RECOVERY_RULES = {
    "a-candidate-makes-recoveries-void": Rule([(PROPOSER, "votes >= Votes::cold};", "false};")],
                                              "MembersThatReturnUnheardMakeARecoveryVoid"),
    "a-witness-has-promised-nobody-else": Rule(
        [(RECOVERY, "before->second.state.promised == promised", "true")],
        "MembersThatReturnInSightEndARecovery"),
    "a-disturbed-recovery-must-lose-nothing": Rule([(RECOVERY, "|| would_elect(replies)", "|| true")],
                                                   "MembersThatReturnInSightEndARecovery"),
    "at-most-two-may-be-running-unheard": Rule(
        [(RECOVERY, "silent.size() < quorum", "true"), (RECOVERY, " && unknown.size() < quorum", "")],
        "ThreeNodesThatMayBeRunningStopARecovery"),
    "a-promise-to-a-recovery-takes-the-archive": Rule(
        [(ELECTION, "if (answer.granted) highest =", "if (false) highest =")], "ARecoveryThatHasWonIsFinal"),
    "a-rejoin-asks-the-archive": Rule(
        [(PROPOSER, "if (needs_archive(leader_->head(), votes))", "if (false)"),
         (PROPOSER, "(archive_ || election_->unheard()", "(leader_ || archive_ || election_->unheard()")],
        "ACoordinatorWithWitnessesAsksTheArchiveBeforeItRejoins"),
    "a-rejoin-takes-witnesses": Rule(
        [(PROPOSER, "if (claim() && !stayed_up(", "if (false && !stayed_up(")],
        "ACoordinatorWhoseMembersHaveRestartedBeginsANewTerm"),
    "a-recovery-confirms-its-promises": Rule([(RECOVERY, "promises_.erase(node);", "{}")],
                                             "APromiseThatWasLostDoesNotCount"),
    "a-recovery-adopts-the-latest-records": Rule(
        [(RECOVERY, "*std::ranges::max_element(", "*std::ranges::min_element(")],
        "AFirstStateThatNeverServedDoesNotOutrankWholeMembers"),
    "a-first-state-ranks-as-its-origin": Rule([(RECOVERY, "head.is_first() ? head.adopted : ", "")],
                                              "AFirstStateThatNeverServedDoesNotOutrankWholeMembers"),
    "a-recovery-sends-heartbeats": Rule([(RECOVERY, "if (!holds_nodes()) return;", "return;")],
                                        "NodesDoNotStandWhileTheyHearTheirRecovery"),
}

RULES = RECOVERY_RULES | {
    # Poll and promise.
    "talk-only-to-polled-lives": Rule([(REPLICA, "request.life == life_", "true")]),
    "ballot-above-every-promise": Rule([
        (ELECTION, "std::max({highest, answer.state.promised, answer.remembered.value_or(Stamp{}).ballot})",
         "answers_.at(calls.self()).state.promised")]),
    "promise-is-compare-and-swap": Rule(
        [(REPLICA, "state.promised != promise.polled", "state.promised >= promise.ballot")],
        "APromiseIsRefusedIfAnotherCameAfterThePoll"),
    "promise-is-on-disk": Rule([
        (REPLICA, "history_(sizes.history_bytes) {",
         "history_(sizes.history_bytes) { auto& kept = const_cast<Durable&>(store.state());"
         " kept.promised = kept.latest().stamp.ballot;")]),
    "only-granted-promises-count": Rule([
        (ELECTION, "(ballot_ && !reply->granted)", "false"),
        (ELECTION, "= *reply;", "= *reply; if (ballot_) promises_[node].granted = true;")]),
    # Winning.
    "elect-with-four-of-five": Rule([(ELECTION, "1) + 1 >= set.size()", "1) >= quorum")]),
    "three-must-be-steady": Rule([("catalog/replica.hpp", "bool steady_ = false", "bool steady_ = true")]),
    "steady-quorum-is-three": Rule([(ELECTION, "among(set, steady) >= quorum", "among(set, steady) >= 2")]),
    "at-most-one-empty": Rule(
        [(ELECTION, "std::min<std::size_t>(among(set, empty), 1)", "among(set, empty)")],
        "TwoEmptyDisksDoNotHelpToElect"),
    "adopt-the-highest-stamp": Rule([(ELECTION, "reply.state.head.stamp > own.stamp", "false")]),
    "cold-start-heeds-every-reply": Rule([(ELECTION, "if (ahead) return", "if (ahead && false) return")],
                                         "TwoOldDisksLoseNothingWhileTheThirdHolderAnswers"),
    "no-note-may-be-higher": Rule([(ELECTION, "state.note.stamp > head.stamp || ", "")],
                                  "ANoteKeepsAnOldSetOfMembersFromElecting"),
    "ask-the-archive": Rule(
        [(PROPOSER, "const bool current =", "const bool current = true ? true :")],
        "NodesThatMissedARecoveryAndOneOldDiskElectNobody"),
    "wait-for-the-archive": Rule(
        [(PROPOSER, ": !in_doubt", ": true"),
         (PROPOSER, "(archive_ || election_->unheard()", "(true || election_->unheard()")],
        "NodesThatMissedARecoveryAndOneOldDiskElectNobody"),
    "write-once-before-serving": Rule([(PROPOSER, " || !leader_->acknowledged().exists()", "")]),
    "a-claim-raises-the-term": Rule([(LEADER, "++head_.term;", "head_.term |= 1;")]),
    "rejoin-never-adopts-another-term": Rule(
        [UNSEEN_DEFEAT,
         (PROPOSER, "count_votes(leader_->head(),", "count_votes(latest(leader_->head()),"),
         (PROPOSER, "leader_ ? leader_->head() :", "leader_ ? latest(leader_->head()) :"),
         (PROPOSER, "last_turn = 20;",
          "last_turn = 20; Head latest(Head head) { head.stamp.ballot.number = -1; return head; }")],
        "ADeposedCoordinatorDoesNotRejoinItsWayBack"),
    # Writing and confirming.
    "write-to-three": Rule([
        (LEADER, "quorum_of([&](const Follower& follower) { return follower.stamp == head_.stamp; })",
         SEATED + "f.second.stamp == head_.stamp; }) >= 2")]),
    "write-only-under-the-promise": Rule([(REPLICA, "if (!holds(append.ballot)) return false;", "")]),
    "copy-only-under-the-promise": Rule([(REPLICA, "if (!holds(copy.ballot)) return false;", "")],
                                        "ACopyFromADeposedCoordinatorAcknowledgesNothing"),
    "never-store-a-lower-stamp": Rule([(REPLICA, "copy.head.stamp <= state.head.stamp || ", "")],
                                      "ALateCopyDoesNotOverwriteALaterWrite"),
    "differences-only-from-an-exact-stamp": Rule(
        [("catalog/history.cpp", " || first->previous != from", ""),
         (REPLICA, "std::ranges::find(append.writes, state.head.stamp, &Write::previous)",
          "std::ranges::lower_bound(append.writes, state.head.stamp, {}, &Write::previous)")],
        "AMemberDropsAWriteThatAnElectionMissed"),
    "copy-continues-at-its-position": Rule([(REPLICA, "copy.from != copied_", "!copied_")]),
    "copy-brings-earlier-pages-along": Rule([(LEADER, "return change.key < copy.from->key;",
                                              "return change.key.empty();")]),
    "copy-only-a-state-of-this-ballot": Rule([(LEADER, "else if (caught_up(self_))", "else")]),
    "confirm-with-three": Rule(
        [(LEADER, "!quorum_of([&](const Follower& follower) { return follower.confirmed > after; })",
          SEATED + "f.second.confirmed > after; }) < 2")],
        "ACoordinatorWithOneFollowerConfirmsNothing"),
    "confirm-afresh": Rule([(LEADER, "follower.confirmed > after;", "follower.confirmed > 0;")]),
    "confirm-only-under-the-promise": Rule([
        (REPLICA, "if (!holds(check.ballot)) return false;", "if (!holds(check.ballot)) return true;"),
        UNSEEN_DEFEAT]),
    "note-only-a-state-of-this-ballot": Rule([(REPLICA, "check.note.stamp.ballot == check.ballot && ", "")]),
    # Changing the members.
    "write-old-and-new": Rule([(LEADER, "write_next({seats.current, wanted_}", "write_next({wanted_}")],
                              "TheNewSetCannotChangeTheMembersAlone"),
    "count-in-the-old-set": Rule(
        [("catalog/head.hpp", "test(current) && (next.empty() || test(next))",
          "test(next.empty() ? current : next)")],
        "TheNewSetCannotChangeTheMembersAlone"),
    "count-in-the-new-set": Rule([("catalog/head.hpp", " && (next.empty() || test(next))", "")],
                                 "TheOldSetCannotElectAloneWithBothSets"),
    "write-both-sets-again": Rule(
        [(LEADER, "write({ballot, 1}, head_.seats,",
          "write({ballot, 1}, head_.seats.changing() ? Seats{head_.seats.next} : head_.seats,")],
        "WhoeverAdoptsBothSetsWritesBothAgain"),
    "write-new-once-both-are-acknowledged": Rule(
        [(LEADER, "if (acknowledged_.stamp == head_.stamp)",
          "if (acknowledged_.stamp == head_.stamp || head_.seats.changing())")],
        "WhoeverAdoptsBothSetsWritesBothAgain"),
    # Founding.
    "first-state-only-over-an-empty-store": Rule(
        [(REPLICA, "incarnation() >= found.first", "incarnation() > found.first")],
        "ARepeatedFirstStateDoesNotOverwriteAWrite"),
    "first-state-makes-no-node-steady": Rule(
        [(REPLICA, "proven_ = !head.is_first();", "proven_ = true;")],
        "AFirstStateMakesNoNodeSteady"),
    "first-state-ends-steadiness": Rule(
        [(REPLICA, "steady_ = proven_ = !head.is_first();",
          "if (!head.is_first()) steady_ = proven_ = true;")]),
    "found-only-on-an-unused-archive": Rule([(PROPOSER, "archive_->unused &&", "")],
                                            "AClusterWithNoDisksLeftIsNotFoundedAgain"),
    # Progress.
    "three-steady-suffice": Rule([(ELECTION, "among(set, steady) >= quorum", "among(set, steady) > 5")]),
    "one-empty-counts": Rule([(ELECTION, "(among(set, empty), 1)", "(among(set, empty), 0)")]),
    "candidates-back-off": Rule([(PROPOSER, " && now_ >= rests_until_", "")]),
    "rejoin-only-for-a-node-that-joins": Rule([(PROPOSER, "std::ranges::none_of(election_->answers(), joins)",
                                                "(joins(std::pair(0, Reply{})) && false)")]),
    "change-only-to-a-live-quorum": Rule([(LEADER, "quorum_among(wanted_)", "1")],
                                         "ANewCoordinatorKeepsALeavingMemberThatItNeeds"),
    "a-loss-takes-two-polls": Rule([("catalog/diagnosis.cpp", "last.missing != latest.stamp", "false")],
                                   "APollFromBeforeTheFoundingIsNoSignOfALoss"),
    "two-silent-nodes-are-no-loss": Rule([("catalog/diagnosis.cpp", "unheard() <= 1", "unheard() <= 2")],
                                         "TwoSilentNodesOfFourAreNoSignOfALoss"),
}


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout


def is_missed(name: str, programs: Path, args: Namespace) -> bool:
    """Runs the scripts and the seeds, and prints what failed."""
    scripts = set(re.findall(r"FAILED  \] Races\.(\w+)", output_of(programs / "catalog_races_test")))
    seeds = re.findall(r"^seed \d+: .*", flags=re.MULTILINE, string=output_of(
        programs / "cairn-catalog-sim", "--stop", "--seeds", str(args.seeds), "--threads", str(args.threads)))
    caught_by = RULES[name].caught_by
    missed = not seeds if caught_by == SEEDS else caught_by not in scripts
    print(f"{name}: {'MISSED' if missed else 'caught'} by {caught_by}\n"
          f"  {seeds[0] if seeds else 'no seed fails'}\n"
          f"  scripts that fail: {', '.join(sorted(scripts)) or 'none'}", flush=True)
    return missed


def run(args: Namespace) -> bool:
    for name in args.rules:
        edited(RULES[name].removal)  # An edit that no longer fits should fail before the long build.
    missed = 0
    with tempfile.TemporaryDirectory(prefix="cairn-planted-") as top:
        copy = configured_copy(Path(top))
        for name in args.rules:
            build(RULES[name].removal, copy, ["cairn-catalog-sim", "catalog_races_test"])
            missed += is_missed(name, copy / "build" / "bin", args)
    print(f"{missed} of {len(args.rules)} removals were missed")
    return missed == 0
