// A deleted run's records move to a run of their own, its grave, so that its name is free. No user can write
// such a run, as its name has a zero byte.
#pragma once

#include <string>

#include "base/ids.hpp"

namespace cairn::commit {

inline std::string grave_name(const std::string& run, TxnId last) {
  return run + '\0' + std::to_string(number_of(last));
}

constexpr bool is_grave(std::string_view run) { return run.find('\0') != std::string_view::npos; }

/// The name that users gave the run, whether or not it is deleted.
constexpr std::string_view given_name(std::string_view run) { return run.substr(0, run.find('\0')); }

}  // namespace cairn::commit
