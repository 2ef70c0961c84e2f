// Sizes, rates and durations, as people write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.hpp"

namespace cairn {

// The parsers throw Invalid, quoting the text. They allow a fraction, and spaces around the unit.

/// Bytes from "4096", "2GiB" or "1.5 GB". kB, MB, ... are powers of 1000; KiB, MiB, ... and the bare
/// K, M, ... are powers of 1024, as for dd. Case is ignored.
std::uint64_t parse_size(std::string_view text);
/// Bytes a second, from a size with or without "/s".
std::uint64_t parse_rate(std::string_view text);
/// From "250ms", "90s", "15m", "2 hours" or "1h30m". A plain number is seconds. Rounds up.
Millis parse_duration(std::string_view text);
/// The same for an age at which something is deleted, so the unit must be beyond doubt: "90min" or "1h30m",
/// but not "90", nor "1m", which is a month elsewhere.
Millis parse_age(std::string_view text);
/// From decimal digits and nothing else. `what` names the number in the message.
std::uint64_t parse_unsigned(std::string_view text, std::string_view what);

/// Rounded for reading: "512 B", "1.5 GiB".
std::string format_size(std::uint64_t bytes);
/// Exact, so that parse_duration gives the value back: "250ms", "1.5s", "90s", "15m".
std::string format_duration(Millis duration);
/// The same for parse_age: "15min".
std::string format_age(Millis age);
/// Rounded for reading: "0.3s", "42s", "16m2s", "3h5m", "2d4h".
std::string format_roughly(Millis duration);

}  // namespace cairn
