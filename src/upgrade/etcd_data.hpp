// The keys of a stopped or killed etcd member, from its files alone. It knows etcd 3.4 and 3.5, and the
// requests that Cairn made of them.
#pragma once

#include "upgrade/wal.hpp"

namespace cairn::upgrade {

using KeyValues = std::map<std::string, std::string>;

struct EtcdData {
  LogPosition end;            ///< Of its log.
  std::uint64_t applied = 0;  ///< The index as of which it has these keys.
  KeyValues keys;
};

/// Applies the whole log if that ends in `trusted_term` or later, and otherwise only what is known to be
/// committed. Changes no file. Throws Corrupt, or IoError.
EtcdData read_etcd_data(const std::filesystem::path& data_folder, std::uint64_t trusted_term = 0);

}  // namespace cairn::upgrade
