// The spelling of etcd's JSON requests and replies, and of its members' addresses.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/membership.hpp"
#include "catalog/roster.hpp"

namespace cairn::catalog::etcd {

using Json = nlohmann::json;
using MemberId = std::uint64_t;

struct Request {
  std::string path;
  std::string body;
};

std::string client_url(const NodeRecord& node);
/// The seat's node and token ride in the user part of the URL. So etcd's own list names the seats, and a
/// new member that asks a lagging peer for that list cannot be handed the identity of its predecessor.
std::string peer_url(const AddressBook& book, const Seat& seat);
std::string member_name(const Seat& seat);

std::string to_base64(std::string_view bytes);
/// A field of bytes or a 64-bit number. etcd leaves out those that are empty or zero.
std::string bytes_field(const Json& object, const char* name);
std::uint64_t number_field(const Json& object, const char* name);
std::uint64_t revision_of(const Json& reply);
std::uint64_t raft_term_of(const Json& reply);
MemberId member_of(const Json& reply);

// Parts of a transaction.
Json if_equal(std::string_view key, std::string_view value);
Json if_absent(std::string_view key);
Json put(std::string_view key, std::string_view value);
Json erase(std::string_view key);
Json get(std::string_view key);
/// Either way, it ends by reading what noted_promotion needs.
Request transaction(const Json& condition, Json then, const Json& otherwise);

/// Records that the roster's learner is about to be promoted. A late copy hides no later note.
Request note_promotion(const Roster& roster);
/// The roster in the last such note before a transaction, from its reply. Empty if there is none.
Roster noted_promotion(const Json& reply);

/// A linearizable read of one key. Before 3.4.42, a leader that was paused and deposed may still answer
/// such reads from its old state.
Request read(std::string_view key);
/// A read of one key that is an entry in the log, and so is never stale. It is the reply's first response.
Request read_through_log(std::string_view key);
/// A read of one key as the member has applied it, which needs no leader.
Request read_locally(std::string_view key);
/// A linearizable read of up to `limit` keys in [from, to).
Request read_range(std::string_view from, std::string_view to, std::size_t limit);
/// The value in the reply to `read` or `get`, if the key exists.
std::optional<std::string> value_of(const Json& range);
/// The revision that wrote it. The key must exist.
std::uint64_t revision_of_value(const Json& range);
/// A linearizable read of only the header, and so of the revision.
Request read_revision();
/// Adds an entry to the log, but changes neither a key nor the revision.
Request write_nothing();

Request status();
Request list_members();
Request add_learner(const std::string& peer_url);
Request promote_member(MemberId id);
Request remove_member(MemberId id);
Request move_leader(MemberId id);

struct Members {
  std::vector<Seat> seats;  ///< In a roster's order.
  std::map<Token, MemberId> ids;
};
/// Parses the reply to list_members. Throws Corrupt if it has a member that no keeper added.
Members members_of(const Json& reply);

}  // namespace cairn::catalog::etcd
