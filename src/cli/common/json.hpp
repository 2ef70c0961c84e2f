// Output for --json. It is ASCII, and valid whatever bytes users' text holds.
#pragma once

#include <cairn/types.hpp>

#include "monitor/json.hpp"

namespace cairn::cli {

using monitor::Json;
using monitor::json_of;

/// Prints one line. Bytes that are not UTF-8 become U+FFFD.
void print_json(const Json& value);

/// Prints an array as its elements arrive. Unless it is finished, the output is not valid JSON, so a
/// listing that failed half-way cannot pass for a whole one.
class JsonArray {
 public:
  void add(const Json& element);
  void finish() const;

 private:
  bool empty_ = true;
};

Json json_of(const BlockInfo& block);

}  // namespace cairn::cli
