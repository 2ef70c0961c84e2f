#include "files/tree.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/limits.hpp"
#include "files/digest.hpp"

namespace cairn::files {
namespace {

constexpr std::string_view rank_prefix = "rank-";

}  // namespace

std::uint64_t Entry::pieces() const {
  if (kind != Kind::file) return 0;
  return piece_bytes == 0 || size == 0 ? 1 : (size - 1) / piece_bytes + 1;
}

std::uint64_t Entry::size_of(std::uint64_t piece) const {
  return piece_bytes == 0 ? size : std::min(piece_bytes, size - offset_of(piece));
}

std::string Entry::key_of(std::uint64_t piece) const {
  if (was_put() || (piece_bytes == 0 && path.size() <= limits::key_bytes && !is_reserved(path))) return path;
  return pieces_of(path) + std::to_string(piece);
}

std::string pieces_of(std::string_view path) { return fmt::format("{}{}/", piece_prefix, name_for(path)); }

std::string list_key(std::uint32_t rank) { return fmt::format("{}{}", list_prefix, rank); }

bool is_reserved(std::string_view key) {
  return key.starts_with(list_prefix) || key.starts_with(piece_prefix);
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
