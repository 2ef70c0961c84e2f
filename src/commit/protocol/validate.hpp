// Checks of users' input against the limits. Clients run them for a quick answer, and nodes for safety.
#pragma once

#include "commit/protocol/messages.hpp"
#include "commit/protocol/queries.hpp"

namespace cairn::commit {

/// These throw Invalid.
void check_run_name(std::string_view run);
void check_job_token(std::string_view job);
void check_rank(std::uint32_t rank, std::uint32_t ranks);
void check_origin(std::string_view origin);
void check_ancestors(const std::set<std::string>& origins, const std::vector<std::uint64_t>& folder);
void check_key(std::string_view key);
void check_array_name(std::string_view array);
void check_report(const Report& report);
void check_meet(const query::Meet& query);
void check_holdings(const std::vector<Holding>& holdings);

}  // namespace cairn::commit
