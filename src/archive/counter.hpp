// The object that a serving cluster rewrites every few seconds. It says who holds the archive, and how far
// that one's catalog has come. See docs/internals/ownership.md.
#pragma once

#include <set>

#include "archive/archive.hpp"
#include "base/ids.hpp"

namespace cairn::archive {

constexpr Millis counter_period = 2s;
/// A holder may acknowledge for this long from the start of a look that finds no claim.
constexpr Millis holder_lease = 8s;
/// From a claim to its verdict. The rest is for clocks that run at different rates.
constexpr Millis takeover_wait = holder_lease + 1s;

enum class Holder : std::uint8_t { site, job };

struct Counter {
  static constexpr std::size_t most_unpersisted = 256;

  Incarnation incarnation = 0;
  std::uint64_t founding = 0;  ///< Of the holder's catalog, or 0 if that has yet to be founded.
  std::uint64_t count = 0;     ///< The catalog had it first. It rises only if that has changed.
  Term term = 0;
  std::uint64_t beat = 0;  ///< Rises with each write of the term.
  Holder holder = Holder::site;
  bool released = false;  ///< The holder has ended for good, and left nothing behind.
  std::string name;       ///< The holder, in words for people.
  std::string url;        ///< Where the holder had its archive. A copy has the original's.
  std::string endpoint;
  Millis written{0};  ///< Since 1970, by the writer's clock. It is only shown.
  std::string note;   ///< See JobConfig.
  std::vector<std::pair<std::string, VersionId>> unpersisted;  ///< The newest, by run and version.
  /// Of its first nodes. They tell it from a clone of its folders, and a successor asks there.
  std::set<std::string> addresses;
  std::string node_key;       ///< The public half of the key by which they prove themselves,
  std::uint32_t cluster = 0;  ///< and the NodeName::cluster that they give.

  bool operator==(const Counter&) const = default;
};

/// These are empty if it is absent or damaged, and throw Refused for a newer format.
std::optional<Counter> read_counter(Archive& archive, Incarnation incarnation, const Patience& patience);
std::optional<Counter> latest_counter(Archive& archive, const Patience& patience);

/// Fills in the place and the time. Returns what Archive::replace does.
bool write_counter(Archive& archive, const ArchiveConfig& place, Counter counter, const Patience& patience);
void remove_counters_before(Archive& archive, Incarnation incarnation, const Patience& patience);

/// The holder's name, as it may be shown.
std::string describe(const Counter& counter);

}  // namespace cairn::archive
