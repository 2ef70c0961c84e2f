#include "posix/held_rows.hpp"

#include <algorithm>
#include <array>

#include "base/ids.hpp"
#include "base/limits.hpp"

namespace cairn::posix {
namespace {

constexpr std::size_t longest_row_bytes = 64 * KiB;
constexpr std::size_t stretch_bytes = 1 * MiB;
// An exchange takes about four times as much memory.
constexpr std::size_t most_held_bytes = 32 * MiB;

}  // namespace

bool HeldRows::hold(FileId file, std::uint64_t offset, ByteView bytes) {
  if (bytes.size() > longest_row_bytes || held_bytes_ >= most_held_bytes || file_.value_or(file) != file)
    return false;
  file_ = file;
  Rows& rows = by_writer_[mix(offset / stretch_bytes) % ranks_];
  rows.places.emplace_back(offset, bytes.size());
  rows.bytes += text_of(bytes);
  held_bytes_ += bytes.size() + sizeof rows.places.back();
  return true;
}

void HeldRows::exchange(const Collective& all,
                        const std::function<void(FileId, std::uint64_t, ByteView)>& write) {
  std::array<std::int64_t, 2> any{file_ ? 1 : 0, file_ ? static_cast<std::int64_t>(*file_) : INT64_MIN};
  all.keep_largest(any);
  if (any[0] == 0) return;
  const std::vector<Rows> received = all.exchange(std::exchange(by_writer_, {}));
  std::vector<std::pair<std::uint64_t, std::string_view>> rows;
  for (const auto& [places, bytes] : received) {
    for (std::size_t at = 0; const auto& [offset, size] : places)
      rows.emplace_back(offset, std::string_view(bytes).substr(std::exchange(at, at + size), size));
  }
  std::ranges::sort(rows, {}, [](const auto& row) { return row.first; });
  std::string stretch;
  for (auto row = rows.begin(); row != rows.end(); stretch.clear()) {
    const std::uint64_t start = row->first;
    for (; row != rows.end() && row->first == start + stretch.size() && stretch.size() < stretch_bytes; ++row)
      stretch += row->second;
    write(static_cast<FileId>(any[1]), start, bytes_of(stretch));
  }
}

}  // namespace cairn::posix
