// What a node does with the archive's log for the coordinator.
#pragma once

#include "archive/archive.hpp"
#include "commit/protocol/messages.hpp"

namespace cairn::node {

/// If no cluster has written to the log, `confirm_new_log` must throw unless it is the right one. Nothing is
/// appended if `find_unwhole` names any of the task's drained versions.
commit::TaskResult publish(archive::Archive& archive, const commit::PublishTask& task,
                           const std::function<void(const archive::Patience&)>& confirm_new_log,
                           const std::stop_token& stop,
                           const std::function<std::vector<TxnId>()>& find_unwhole = {});
/// Throws Refused if the log ends before `end`, as that of an older copy does.
void demand_log_end(archive::Archive& archive, std::uint64_t end, const archive::Patience& patience);
/// Deletes an entry that is damaged, and reports it as a gap.
commit::TaskResult audit(archive::Archive& archive, const commit::AuditTask& task,
                         const std::stop_token& stop);

}  // namespace cairn::node
