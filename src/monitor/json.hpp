// The JSON that the commands, the status page and the log have in common.
#pragma once

#include <cairn/status.hpp>
#include <nlohmann/json.hpp>

#include "base/clock.hpp"
#include "base/ids.hpp"

namespace cairn::monitor {

using Json = nlohmann::ordered_json;

/// One line of ASCII, valid whatever bytes users' text holds: those that are not UTF-8 become U+FFFD, and
/// an object's member NAME that has some gets a sibling NAME_hex with its exact bytes.
std::string dump(Json value);
/// "2027-01-05T02:30:07.250Z", from the time since 1970.
std::string format_time(Millis time);

/// From one moment of VersionTimes to another. Empty unless both are known.
inline std::optional<Millis> between(Millis from, Millis to) {
  return from > 0ms && to > 0ms ? std::optional(std::max(0ms, to - from)) : std::nullopt;
}

inline double seconds(Millis time) { return std::chrono::duration<double>(time).count(); }
inline Json seconds(std::optional<Millis> time) { return time ? Json(seconds(*time)) : Json(); }
template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json json_of(const VersionTimes& times);
Json json_of(const VersionInfo& info);
Json json_of(const Usage& usage);
Json json_of(const PrefixUsage& sum);
Json json_of(const ClusterStatus& status);

/// One counter, over all nodes.
std::uint64_t sum(const ClusterStatus& status, std::uint64_t NodeStatus::* field);

}  // namespace cairn::monitor
