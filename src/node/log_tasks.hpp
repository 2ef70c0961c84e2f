// What a node does with the archive's log for the coordinator.
#pragma once

#include "archive/archive.hpp"
#include "commit/messages.hpp"

namespace cairn::node {

/// If no cluster has written to the log, `confirm_new_log` must throw unless it is the right one.
commit::TaskResult publish(archive::Archive& archive, const commit::PublishTask& task,
                           const std::function<void(const archive::Patience&)>& confirm_new_log,
                           const std::stop_token& stop);
commit::TaskResult audit(archive::Archive& archive, const commit::AuditTask& task,
                         const std::stop_token& stop);

}  // namespace cairn::node
