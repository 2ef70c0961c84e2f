// What the catalog holds: keys and values that mean nothing to it.
#pragma once

#include <map>
#include <optional>
#include <string>

namespace cairn::catalog {

using Records = std::map<std::string, std::string>;

struct Change {
  std::string key;
  std::optional<std::string> value;  ///< Empty to delete.

  /// At least its size in a message.
  std::size_t bytes() const { return 16 + key.size() + (value ? value->size() : 0); }
};

/// The change that ends Head::doubt. No record has its key.
inline Change end_of_doubt() { return {"doubt"}; }

}  // namespace cairn::catalog
