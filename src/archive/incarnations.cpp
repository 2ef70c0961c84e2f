#include "archive/incarnations.hpp"

#include "archive/log_format.hpp"
#include "archive/names.hpp"
#include "base/result.hpp"

namespace cairn::archive {

std::string reservation_name(Incarnation incarnation) {
  return fmt::format("{}{:010}", incarnations_prefix, incarnation);
}

std::string head_name(Incarnation incarnation) { return reservation_name(incarnation) + ".head"; }

Incarnations list_incarnations(Archive& archive, const Patience& patience) {
  Incarnations highest;
  for (const std::string& name : archive.list(incarnations_prefix, patience)) {
    const auto number = static_cast<Incarnation>(number_after(incarnations_prefix, name));
    if (!name.starts_with(reservation_name(number))) continue;
    highest.reserved = std::max(highest.reserved, number);
    if (name == head_name(number)) highest.with_head = std::max(highest.with_head, number);
  }
  return highest;
}

std::optional<NumberedEntry> read_head(Archive& archive, Incarnation incarnation, const Patience& patience) {
  const auto bytes = incarnation == 0 ? std::nullopt : archive.get(head_name(incarnation), patience);
  if (!bytes) return std::nullopt;
  try {
    const std::uint64_t position = stated_position(*bytes);
    return NumberedEntry{position, decode_log_entry(position, *bytes)};
  } catch (const Corrupt&) {
    return std::nullopt;
  }
}

void write_head(Archive& archive, const NumberedEntry& latest, const Patience& patience) {
  archive.put(head_name(latest.entry.incarnation),
              {Buffer::copy_of(bytes_of(encode_log_entry(latest.position, latest.entry)))}, patience);
}

void renew_reservation(Archive& archive, Incarnation incarnation, const Patience& patience) {
  archive.put(reservation_name(incarnation) + ".seen", {Buffer::copy_of(bytes_of("\n"))}, patience);
}

}  // namespace cairn::archive
