#include "archive/counter.hpp"

#include <ranges>

#include "archive/log.hpp"
#include "archive/log_format.hpp"
#include "archive/names.hpp"
#include "base/lived_time.hpp"
#include "base/serial.hpp"
#include "base/text.hpp"

namespace cairn::archive {
namespace {

// Each incarnation has its own, so that a late write of one that has been replaced hides nothing.
std::string counter_name(Incarnation incarnation) {
  return fmt::format("{}{:010}", counters_prefix, incarnation);
}

std::vector<Incarnation> list_counters(Archive& archive, const Patience& patience) {
  std::vector<Incarnation> listed;
  for (const std::string& name : archive.list(counters_prefix, patience)) {
    const auto number = static_cast<Incarnation>(number_after(counters_prefix, name));
    if (name == counter_name(number)) listed.push_back(number);
  }
  return listed;
}

}  // namespace

std::optional<Counter> read_counter(Archive& archive, Incarnation incarnation, const Patience& patience) {
  const auto bytes = archive.get(counter_name(incarnation), patience);
  if (!bytes) return std::nullopt;
  try {
    auto counter = serial::decode<Counter>(decode_log_entry(0, *bytes).payload);
    return counter.incarnation == incarnation ? std::optional(std::move(counter)) : std::nullopt;
  } catch (const Corrupt&) {
    return std::nullopt;
  }
}

std::optional<Counter> latest_counter(Archive& archive, const Patience& patience) {
  // A successor may remove it between the listing and the read.
  for (Incarnation tried = 0;;) {
    const std::vector<Incarnation> listed = list_counters(archive, patience);
    // A listing may omit it.
    if (listed.empty()) return read_counter(archive, highest_incarnation(archive, patience), patience);
    if (std::exchange(tried, listed.back()) == listed.back()) return std::nullopt;
    if (auto counter = read_counter(archive, tried, patience)) return counter;
  }
}

bool write_counter(Archive& archive, const ArchiveConfig& place, Counter counter, const Patience& patience) {
  counter.url = place.url;
  counter.endpoint = place.endpoint;
  counter.written = date_now();
  return archive.replace(counter_name(counter.incarnation),
                         encode_log_entry(0, {counter.incarnation, serial::encode(counter)}), patience);
}

void remove_counters_before(Archive& archive, Incarnation incarnation, const Patience& patience) {
  for (const Incarnation earlier : list_counters(archive, patience)) {
    if (earlier < incarnation) archive.remove(counter_name(earlier), patience);
  }
}

std::string describe(const Counter& counter) {
  return (counter.holder == Holder::job ? "the buffer of " : "the cluster of ") + quote(counter.name);
}

}  // namespace cairn::archive
