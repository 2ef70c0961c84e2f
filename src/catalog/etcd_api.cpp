#include "catalog/etcd_api.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "base/result.hpp"
#include "base/serial.hpp"

namespace cairn::catalog::etcd {
namespace {

constexpr std::string_view unused_key = "-";
constexpr std::string_view notes_begin = "promotion/";
constexpr std::string_view notes_end = "promotion0";

Json key_only(std::string_view key) { return {{"key", to_base64(key)}}; }

Json key_range(std::string_view from, std::string_view to) {
  return {{"key", to_base64(from)}, {"range_end", to_base64(to)}};
}

Request about_member(const char* verb, MemberId id) {
  return {fmt::format("/v3/cluster/member/{}", verb), Json{{"ID", std::to_string(id)}}.dump()};
}

}  // namespace

std::string client_url(const NodeRecord& node) {
  return "https://" + to_string(Address{node.address.host, node.catalog_client_port});
}

std::string member_name(const Seat& seat) { return fmt::format("{}-{:016x}", seat.node, seat.token); }

std::string peer_url(const AddressBook& book, const Seat& seat) {
  const NodeRecord node = book.at(seat.node);
  return fmt::format("https://{}@{}", member_name(seat),
                     to_string(Address{node.address.host, node.catalog_peer_port}));
}

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::string bytes_field(const Json& object, const char* name) {
  if (!object.contains(name)) return {};
  const auto& text = object.at(name).get_ref<const std::string&>();
  std::string bytes(text.size(), '\0');
  const int size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  const int padding = static_cast<int>(text.ends_with('=')) + static_cast<int>(text.ends_with("=="));
  if (size < padding) fail(Errc::corrupt, "etcd sent a {} that is not base64", name);
  bytes.resize(size - padding);
  return bytes;
}

std::uint64_t number_field(const Json& object, const char* name) {
  return std::stoull(object.value(name, "0"));
}
std::uint64_t revision_of(const Json& reply) { return number_field(reply.at("header"), "revision"); }
std::uint64_t raft_term_of(const Json& reply) { return number_field(reply.at("header"), "raft_term"); }
MemberId member_of(const Json& reply) { return number_field(reply.at("header"), "member_id"); }

Json if_equal(std::string_view key, std::string_view value) {
  return {{"key", to_base64(key)}, {"target", "VALUE"}, {"value", to_base64(value)}};
}
Json if_absent(std::string_view key) {
  return {{"key", to_base64(key)}, {"target", "VERSION"}, {"version", "0"}};
}
Json put(std::string_view key, std::string_view value) {
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}};
}
Json erase(std::string_view key) { return {{"request_delete_range", key_only(key)}}; }
Json get(std::string_view key) { return {{"request_range", key_only(key)}}; }

Request transaction(const Json& condition, Json then, const Json& otherwise) {
  const Json get_notes = {{"request_range", key_range(notes_begin, notes_end)}};
  then.push_back(get_notes);
  const Json body = {{"compare", Json::array({condition})},
                     {"success", std::move(then)},
                     {"failure", Json::array({otherwise, get_notes})}};
  return {"/v3/kv/txn", body.dump()};
}

Request note_promotion(const Roster& roster) {
  const std::string key = fmt::format("{}{:020}", notes_begin, roster.index);
  const Json erase_earlier = {{"request_delete_range", key_range(notes_begin, key)}};
  return {"/v3/kv/txn",
          Json{{"success", Json::array({erase_earlier, put(key, serial::encode(roster))})}}.dump()};
}

Roster noted_promotion(const Json& reply) {
  const Json& notes = reply.at("responses").back().at("response_range");
  return notes.contains("kvs") ? serial::decode<Roster>(bytes_field(notes.at("kvs").back(), "value"))
                               : Roster{};
}

Request read(std::string_view key) { return {"/v3/kv/range", key_only(key).dump()}; }

Request read_through_log(std::string_view key) {
  return {"/v3/kv/txn", Json{{"success", Json::array({get(key), erase(unused_key)})}}.dump()};
}

Request read_locally(std::string_view key) {
  return {"/v3/kv/range", Json{{"key", to_base64(key)}, {"serializable", true}}.dump()};
}

Request read_range(std::string_view from, std::string_view to, std::size_t limit) {
  return {"/v3/kv/range",
          Json{{"key", to_base64(from)}, {"range_end", to_base64(to)}, {"limit", limit}}.dump()};
}

std::optional<std::string> value_of(const Json& range) {
  if (!range.contains("kvs")) return std::nullopt;
  return bytes_field(range.at("kvs").at(0), "value");
}

std::uint64_t revision_of_value(const Json& range) {
  return number_field(range.at("kvs").at(0), "mod_revision");
}

Request read_revision() { return read(unused_key); }
Request write_nothing() { return {"/v3/kv/deleterange", key_only(unused_key).dump()}; }

Request status() { return {"/v3/maintenance/status", "{}"}; }
Request list_members() { return {"/v3/cluster/member/list", "{}"}; }
Request add_learner(const std::string& peer_url) {
  return {"/v3/cluster/member/add", Json{{"peerURLs", Json::array({peer_url})}, {"isLearner", true}}.dump()};
}
Request promote_member(MemberId id) { return about_member("promote", id); }
Request remove_member(MemberId id) { return about_member("remove", id); }
Request move_leader(MemberId id) {
  return {"/v3/maintenance/transfer-leadership", Json{{"targetID", std::to_string(id)}}.dump()};
}

Members members_of(const Json& reply) {
  Members members;
  for (const Json& member : reply.at("members")) {
    const std::string url = member.at("peerURLs").at(0);
    Seat seat{0, 0, !member.value("isLearner", false)};
    // Not std::regex: threads that compile one at the same time race on a cache in libstdc++'s locale.
    if (std::sscanf(url.c_str(), "https://%9" SCNu32 "-%16" SCNx64, &seat.node, &seat.token) != 2 ||
        !url.starts_with(fmt::format("https://{}@", member_name(seat))))
      fail(Errc::corrupt, "the catalog has a foreign member at {}", url);
    members.seats.push_back(seat);
    members.ids[seat.token] = number_field(member, "ID");
  }
  std::ranges::sort(members.seats, {}, [](const Seat& seat) { return std::pair(seat.node, seat.token); });
  return members;
}

}  // namespace cairn::catalog::etcd
