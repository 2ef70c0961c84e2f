// Readers and the operator.
#pragma once

#include "sim/office.hpp"

namespace cairn::sim {

class Rank;

/// Asks any node, again and again, and replies once unless the client's patience runs out.
void ask(World& world, Process& asker, const commit::Query& query, const CoordinatorHost::Reply& reply);
/// The same for a rank, which starts at its home and goes on as a Session does.
void ask(World& world, Rank& rank, const commit::Query& query, const CoordinatorHost::Reply& reply);

/// Makes one query, mark or abort at random, and checks the answer.
void browse(World& world);
/// Sets or ends a drain rule, or asks for a version to be persisted, perhaps first.
void steer_drain(World& world);
/// Says which run still has one.
std::string end_drain_rules(World& world);
/// As `cairn rm`, but it gives up at the first obstacle.
void try_to_remove(World& world, const std::string& run, std::optional<VersionId> version);

/// Asks for advice on a size drawn at random, and checks the answer against the cluster's size. If `idle`,
/// every node is up and nothing is open or unpersisted, so a version that fits may not be told to wait.
void seek_advice(World& world, const std::string& run, bool idle, const Schedule::Action& done = [] {});

/// The first half of `cairn recover`: replaces the catalog, if this node finds it lost or halted, or
/// `in_vain` has waited for it as long as the command does.
void recover_catalog(World& world, Node& node, bool in_vain);
/// The second half: gives up the committed versions that cannot be read.
void give_up_unreadable(World& world);

}  // namespace cairn::sim
