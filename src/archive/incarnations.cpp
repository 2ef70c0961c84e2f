#include "archive/incarnations.hpp"

#include <ranges>
#include <set>

#include "archive/log_format.hpp"
#include "archive/names.hpp"
#include "base/result.hpp"

namespace cairn::archive {
namespace {

constexpr std::uint64_t entries_per_name = 8;
constexpr Millis bulletin_patience = 10s;
constexpr std::string_view head_suffix = ".head";
constexpr std::string_view seen_suffix = ".seen";
constexpr std::string_view bulletin_suffix = ".bulletin";

std::string unserved_name(Incarnation incarnation) { return reservation_name(incarnation) + ".unserved"; }

// The first name has no position. Release 0.3.0 used it for every entry.
std::string renewed_name(Incarnation incarnation, std::uint64_t position, std::string_view suffix) {
  const std::uint64_t first = position - position % entries_per_name;
  return fmt::format("{}{}{}", reservation_name(incarnation), first == 0 ? "" : fmt::format(".{:020}", first),
                     suffix);
}

/// Empty unless renewed_name gives that name.
std::optional<std::uint64_t> position_in(const std::string& name, Incarnation incarnation,
                                         std::string_view suffix) {
  const std::uint64_t position = number_after(reservation_name(incarnation) + ".", name);
  return name == renewed_name(incarnation, position, suffix) ? std::optional(position) : std::nullopt;
}

// The name before the latest stays, for a listing that is under way. What is not removed now goes next time.
void renew(Archive& archive, Incarnation incarnation, std::uint64_t position, std::string_view suffix,
           const std::string& bytes, const Patience& patience) {
  archive.put(renewed_name(incarnation, position, suffix), {Buffer::copy_of(bytes_of(bytes))}, patience);
  if (position % entries_per_name != 0) return;
  (void)attempt([&] {
    std::set<std::uint64_t> bulletins;
    for (const std::string& name : archive.list(reservation_name(incarnation), patience)) {
      if (const auto written = position_in(name, incarnation, bulletin_suffix)) bulletins.insert(*written);
      if (position_in(name, incarnation, suffix).value_or(position) + entries_per_name < position)
        archive.remove(name, patience);
    }
    for (const std::uint64_t old : bulletins | std::views::reverse | std::views::drop(1)) {
      if (old + entries_per_name < position)
        archive.remove(renewed_name(incarnation, old, bulletin_suffix), patience);
    }
  });
}

std::optional<NumberedEntry> read_copy(Archive& archive, const std::string& name, const Patience& patience) {
  const auto bytes = archive.get(name, patience);
  if (!bytes) return std::nullopt;
  try {
    const std::uint64_t position = stated_position(*bytes);
    return NumberedEntry{position, decode_log_entry(position, *bytes)};
  } catch (const Corrupt&) {
    return std::nullopt;
  }
}

}  // namespace

std::string reservation_name(Incarnation incarnation) {
  return fmt::format("{}{:010}", incarnations_prefix, incarnation);
}

std::string head_name(Incarnation incarnation, std::uint64_t position) {
  return renewed_name(incarnation, position, head_suffix);
}

Incarnations list_incarnations(Archive& archive, const Patience& patience) {
  Incarnations listed;
  for (const std::string& name : archive.list(incarnations_prefix, patience)) {
    const auto number = static_cast<Incarnation>(number_after(incarnations_prefix, name));
    if (!name.starts_with(reservation_name(number))) continue;
    listed.reserved = std::max(listed.reserved, number);
    if (const auto position = position_in(name, number, head_suffix))
      listed.heads[number] = std::max(listed.heads[number], *position);
    if (const auto position = position_in(name, number, bulletin_suffix))
      listed.bulletins[number] = std::max(listed.bulletins[number], *position);
  }
  return listed;
}

std::optional<NumberedEntry> read_head(Archive& archive, const Incarnations& listed, Incarnation incarnation,
                                       std::uint64_t end, const Patience& patience) {
  if (incarnation == 0) return std::nullopt;
  const auto known = listed.heads.find(incarnation);
  const std::uint64_t last =
      known != listed.heads.end() ? known->second : std::max<std::uint64_t>(end, 1) - 1;
  return read_copy(archive, head_name(incarnation, last), patience);
}

void write_head(Archive& archive, const NumberedEntry& latest, const Patience& patience) {
  const Incarnation incarnation = latest.entry.incarnation;
  const std::string bytes = encode_log_entry(latest.position, latest.entry);
  renew(archive, incarnation, latest.position, head_suffix, bytes, patience);
  // The name that stays behind must not pass for the latest if the new one is lost.
  if (latest.position > 0 && latest.position % entries_per_name == 0)
    archive.put(head_name(incarnation, latest.position - 1), {Buffer::copy_of(bytes_of(bytes))}, patience);
}

bool is_latest_name(const Incarnations& listed, const NumberedEntry& head) {
  return head.position < listed.heads.at(listed.with_head()) + entries_per_name;
}

bool head_is_lost(Archive& archive, Incarnation incarnation, const Patience& patience) {
  // A writer may move on to the next name between the listing and the read.
  for (std::optional<std::uint64_t> tried;;) {
    Incarnations listed = list_incarnations(archive, patience);
    const auto head = read_head(archive, listed, incarnation, 0, patience);
    const std::uint64_t latest = listed.heads[incarnation];
    if (head ? head->position != latest + entries_per_name
             : archive.size_of(unserved_name(incarnation), patience).has_value())
      return false;
    if (std::exchange(tried, latest) == latest) return true;
  }
}

void set_unserved(Archive& archive, Incarnation incarnation, bool unserved, const Patience& patience) {
  if (!unserved) return archive.remove(unserved_name(incarnation), patience);
  archive.put(unserved_name(incarnation), {Buffer::copy_of(bytes_of("\n"))}, patience);
}

void write_bulletin(Archive& archive, const NumberedEntry& news, const Patience& patience) {
  archive.put(renewed_name(news.entry.incarnation, news.position, bulletin_suffix),
              {Buffer::copy_of(bytes_of(encode_log_entry(news.position, news.entry)))}, patience);
}

std::optional<NumberedEntry> read_bulletin(Archive& archive, const Incarnations& listed,
                                           Incarnation incarnation, const Patience& patience) {
  const auto latest = listed.bulletins.find(incarnation);
  if (latest == listed.bulletins.end()) return std::nullopt;
  const Patience brief{std::min(patience.without_progress, bulletin_patience), patience.stop};
  const auto read = [&] {
    return read_copy(archive, renewed_name(incarnation, latest->second, bulletin_suffix), brief);
  };
  for (int tries = 0; tries < 2; ++tries) {
    if (auto news = attempt(read); news.ok()) return std::move(news.value());
    read_head(archive, listed, incarnation, 0, patience);  // This throws if the whole archive fails.
  }
  return std::nullopt;
}

void renew_reservation(Archive& archive, Incarnation incarnation, std::uint64_t position,
                       const Patience& patience) {
  renew(archive, incarnation, position, seen_suffix, "\n", patience);
}

}  // namespace cairn::archive
