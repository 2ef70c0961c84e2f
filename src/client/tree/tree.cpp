#include "client/tree/tree.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <climits>

#include "base/limits.hpp"
#include "base/result.hpp"
#include "base/serial.hpp"
#include "base/text.hpp"
#include "client/tree/digest.hpp"

namespace cairn::files {
namespace {

constexpr std::string_view rank_prefix = "rank-";

}  // namespace

Time time_at(std::chrono::nanoseconds since_1970) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(since_1970);
  return {seconds.count(), static_cast<std::uint32_t>((since_1970 - seconds).count())};
}

std::uint64_t Entry::pieces() const {
  if (kind != Kind::file) return 0;
  return piece_bytes == 0 || size == 0 ? 1 : (size - 1) / piece_bytes + 1;
}

std::uint64_t Entry::size_of(std::uint64_t piece) const {
  return piece_bytes == 0 ? size : std::min(piece_bytes, size - offset_of(piece));
}

std::vector<Range> data_in(Range range, const Holes& holes) {
  std::vector<Range> data;
  std::uint64_t at = range.offset;
  auto hole = holes.upper_bound(at);
  if (hole != holes.begin()) --hole;
  for (; hole != holes.end() && hole->first < range.end(); ++hole) {
    if (hole->first > at) data.push_back({at, hole->first - at});
    at = std::max(at, hole->first + hole->second);
  }
  if (at < range.end()) data.push_back({at, range.end() - at});
  return data;
}

std::vector<Range> Entry::data_of(std::uint64_t piece) const {
  return data_in({offset_of(piece), size_of(piece)}, holes);
}

std::uint64_t Entry::stored_size_of(std::uint64_t piece) const {
  if (holes.empty()) return size_of(piece);
  std::uint64_t total = 0;
  for (const Range& range : data_of(piece)) total += range.size;
  return total;
}

bool Entry::stored_under_path() const {
  return was_put() || (!written && piece_bytes == 0 && holes.empty() && can_be_key(path));
}

std::string Entry::key_of(std::uint64_t piece) const {
  return stored_under_path() ? path : pieces_of(path) + std::to_string(piece);
}

void Entry::check_range(Range range) const {
  if (range.offset > size || range.size > size - range.offset) {
    fail(Errc::invalid, "{} bytes from offset {} pass the end of {}, which has {} bytes", range.size,
         range.offset, quote(path), size);
  }
}

std::vector<StoredRange> Entry::locate(Range range) const {
  check_range(range);
  std::vector<StoredRange> found;
  for (std::uint64_t piece = piece_at(range.offset); piece < pieces() && offset_of(piece) < range.end();
       ++piece) {
    std::uint64_t skip = 0;
    for (const Range& data : data_of(piece)) {
      const std::uint64_t from = std::max(data.offset, range.offset);
      const std::uint64_t to = std::min(data.end(), range.end());
      if (from < to) found.push_back({{from, to - from}, piece, skip + from - data.offset});
      skip += data.size;
    }
  }
  return found;
}

std::string encode_list(List list) {
  for (Entry& entry : list.entries) {
    if (entry.written) entry.kind = Kind::written_file;
  }
  return serial::encode(list);
}

List decode_list(std::string_view bytes) {
  List list = serial::decode<List>(bytes);
  for (Entry& entry : list.entries) {
    entry.written = entry.kind == Kind::written_file;
    if (entry.written) entry.kind = Kind::file;
  }
  return list;
}

std::string pieces_of(std::string_view path) { return fmt::format("{}{}/", piece_prefix, name_for(path)); }

std::string list_key(std::uint32_t rank) { return fmt::format("{}{}", list_prefix, rank); }

std::string log_key(std::uint32_t rank, std::uint64_t block) {
  return fmt::format("{}{}/{}", log_prefix, rank, block);
}

bool is_reserved(std::string_view key) {
  return key.starts_with(list_prefix) || key.starts_with(piece_prefix);
}

bool can_be_key(std::string_view path) { return path.size() <= limits::key_bytes && !is_reserved(path); }

std::string_view flaw_as_path(std::string_view key) {
  if (key.starts_with('/')) return "it starts with a slash";
  if (key.starts_with(staging_prefix)) return "that name marks an unfinished restore";
  if (key.find('\0') != std::string_view::npos) return "it has a zero byte";
  for (std::size_t start = 0, end = 0; start <= key.size(); start = end + 1) {
    end = std::min(key.find('/', start), key.size());
    const std::string_view name = key.substr(start, end - start);
    if (name.empty() || name == "." || name == "..") return "a name in it is empty, . or ..";
    if (name.size() > NAME_MAX) return "a name in it has over 255 bytes";
  }
  return {};
}

std::string folder_of_rank(std::uint32_t rank) { return fmt::format("{}{}", rank_prefix, rank); }

std::optional<std::uint32_t> rank_of_path(std::string_view path) {
  const std::string_view top = path.substr(0, path.find('/'));
  if (!top.starts_with(rank_prefix)) return std::nullopt;
  std::uint32_t rank = 0;
  std::from_chars(top.begin() + rank_prefix.size(), top.end(), rank);
  return top == folder_of_rank(rank) ? std::optional(rank) : std::nullopt;
}

std::string_view parent_of(std::string_view path) {
  const std::size_t slash = path.rfind('/');
  return path.substr(0, slash == std::string_view::npos ? 0 : slash);
}

std::string name_in_parent(std::string_view path) {
  return path.empty() ? "." : std::string(path.substr(path.rfind('/') + 1));
}

std::string join(std::string_view folder, std::string_view name) {
  std::string path(folder);
  if (!folder.empty() && !name.empty()) path += '/';
  return path += name;
}

const Entry* find(const std::vector<Entry>& entries, std::string_view path) {
  const auto found = std::ranges::lower_bound(entries, path, std::less<>(), &Entry::path);
  return found != entries.end() && found->path == path ? &*found : nullptr;
}

}  // namespace cairn::files
