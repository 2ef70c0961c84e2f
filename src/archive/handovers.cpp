#include "archive/handovers.hpp"

#include "archive/log_format.hpp"
#include "archive/reserve.hpp"

namespace cairn::archive {
namespace {

constexpr const char* prefix = "handovers/";

std::string name_of(Incarnation incarnation) { return fmt::format("{}{:010}", prefix, incarnation); }

}  // namespace

void write_handover(Archive& archive, Incarnation incarnation, std::string payload,
                    const Patience& patience) {
  // The log has gone on since the earlier ones, so nobody reads them, and this one may need their room.
  for (const std::string& name : archive.list(prefix, patience)) {
    if (name < name_of(incarnation)) archive.remove(name, patience);
  }
  const std::string bytes = encode_log_entry(incarnation, {incarnation, std::move(payload)});
  write_with_reserve(archive, patience, [&] {
    archive.put(name_of(incarnation), {Buffer::copy_of(bytes_of(bytes))}, patience);
  });
}

std::optional<std::string> read_handover(Archive& archive, Incarnation incarnation,
                                         const Patience& patience) {
  const auto bytes = archive.get(name_of(incarnation), patience);
  if (!bytes) return std::nullopt;
  auto entry = attempt([&] { return decode_log_entry(incarnation, *bytes); });
  if (entry.code() == Errc::corrupt) return std::nullopt;
  return std::move(entry.value().payload);
}

}  // namespace cairn::archive
