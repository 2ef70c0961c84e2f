// What the control endpoint sets and shows: faults, the link, and counters. All safe on many threads.
#pragma once

#include <array>

#include "archive/sigv4.hpp"
#include "link.hpp"
#include "prefix_limit.hpp"

namespace cairn::object_service {

/// README.md here describes each.
enum class Fault : std::uint8_t {
  outage,
  error,
  error_in_200,
  proxy_404,
  lost_reply,
  lost_write,
  damage_upload,
  short_body,
  omit_listing,
  ignore_range,
  ignore_condition,
  ignore_checksum,
  reject_checksum,
  demand_checksum,
  other_region,
  range_as_200,
  unmarked_range,
  cold_storage,
  reject_chunks,
  reject_batches,
  fail_chunks,
  list_by_marker,
  clock_ahead,
  keep_packs,
};
constexpr std::array fault_names = {
    "outage",           "error",           "error_in_200",    "proxy_404",       "lost_reply",
    "lost_write",       "damage_upload",   "short_body",      "omit_listing",    "ignore_range",
    "ignore_condition", "ignore_checksum", "reject_checksum", "demand_checksum", "other_region",
    "range_as_200",     "unmarked_range",  "cold_storage",    "reject_chunks",   "reject_batches",
    "fail_chunks",      "list_by_marker",  "clock_ahead",     "keep_packs"};

struct Counters {
  using Counter = std::atomic<std::uint64_t>;
  Counter bytes_read, bytes_written;  ///< Of objects, whether or not the transfer was completed.
  Counter requests, gets, puts, heads, data_heads, lists, deletes;
  Counter connections, denied, throttled, continues;
};

class Conditions {
 public:
  /// Draws whether the fault happens this time, and counts it if so.
  bool strikes(Fault fault);
  /// Whether even transfers that have begun are to be cut.
  bool in_total_outage() const { return chances_[static_cast<std::size_t>(Fault::outage)] >= 1; }

  /// Changes only what is named. Throws Invalid, and changes nothing, if any setting is bad.
  void change(const archive::Query& settings);
  std::string json() const;

  Link link;
  std::atomic<std::uint64_t> latency_ms = 0;
  std::atomic<std::uint64_t> stream_rate = 0;         ///< For each transfer, in bytes a second; 0 for no cap.
  std::atomic<std::uint32_t> skew_limit_s = 15 * 60;  ///< The greatest age of a signature.
  std::atomic<std::uint64_t> quota_bytes = 0;         ///< For each bucket; 0 for none.
  PrefixLimit prefix_reads, prefix_writes;
  Counters counters;

 private:
  std::array<std::atomic<double>, fault_names.size()> chances_{};
  std::array<std::atomic<std::uint64_t>, fault_names.size()> injected_{};
};

}  // namespace cairn::object_service
