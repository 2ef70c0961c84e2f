#include "cli/json.hpp"

#include <boost/algorithm/hex.hpp>
#include <cairn/array.hpp>

#include "cli/output.hpp"

namespace cairn::cli {
namespace {

std::string dump(const Json& value) { return value.dump(-1, ' ', true, Json::error_handler_t::replace); }

}  // namespace

void print_json(const Json& value) { print_line("{}", dump(value)); }

void JsonArray::add(const Json& element) {
  write_out(std::exchange(empty_, false) ? "[\n" : ",\n");
  write_out(dump(element));
}

void JsonArray::finish() const { write_out(empty_ ? "[]\n" : "\n]\n"); }

Json json_of(const VersionInfo& info) {
  return {{"version", info.version},
          {"state", cairn::name_of(info.state)},
          {"buffered", info.buffered},
          {"bytes", info.bytes},
          {"stored_bytes", info.stored_bytes},
          {"blocks", info.blocks},
          {"unfit", info.unfit},
          {"pinned", info.pinned},
          {"ranks", info.ranks},
          {"job", info.job},
          {"attempt", info.attempt},
          {"step", info.step ? Json(*info.step) : Json()},
          {"time", info.time ? Json(*info.time) : Json()},
          {"base", info.base ? Json(*info.base) : Json()},
          {"attributes", info.attributes},
          {"reason", info.reason}};
}

Json json_of(const BlockInfo& block) {
  Json json = {{"key", block.key},
               {"size", block.size},
               {"type", name_of(block.layout.type)},
               {"shape", block.layout.shape}};
  if (!is_utf8(block.key)) json["key_hex"] = boost::algorithm::hex_lower(block.key);
  return json;
}

}  // namespace cairn::cli
