#include "cli/common/json.hpp"

#include <cairn/array.hpp>

#include "cli/common/output.hpp"

namespace cairn::cli {

using monitor::dump;

void print_json(const Json& value) { print_line("{}", dump(value)); }

void JsonArray::add(const Json& element) {
  write_out(std::exchange(empty_, false) ? "[\n" : ",\n");
  write_out(dump(element));
}

void JsonArray::finish() const { write_out(empty_ ? "[]\n" : "\n]\n"); }

Json json_of(const BlockInfo& block) {
  return {{"key", block.key},
          {"size", block.size},
          {"type", name_of(block.layout.type)},
          {"shape", block.layout.shape}};
}

}  // namespace cairn::cli
