#include "posix/held_rows.hpp"

#include <algorithm>
#include <array>

#include "base/ids.hpp"
#include "base/limits.hpp"

namespace cairn::posix {
namespace {

constexpr std::size_t longest_row_bytes = 64 * KiB;
constexpr std::size_t stretch_bytes = 1 * MiB;
constexpr std::size_t most_held_bytes = 128 * MiB;
constexpr std::size_t most_rows = 1 << 20;

using Row = std::pair<std::uint64_t, std::string_view>;

void write_joined(std::string_view received, std::string& stretch,
                  const std::function<void(std::uint64_t, ByteView)>& write) {
  std::vector<Row> rows;
  for (serial::Reader in(received); !in.done();) {
    const std::uint64_t offset = in.varint();
    rows.emplace_back(offset, in.take(in.varint()));
  }
  std::ranges::sort(rows, {}, &Row::first);
  for (auto row = rows.begin(); row != rows.end(); stretch.clear()) {
    const std::uint64_t start = row->first;
    for (; row != rows.end() && row->first == start + stretch.size() && stretch.size() < stretch_bytes; ++row)
      stretch += row->second;
    write(start, bytes_of(stretch));
  }
}

}  // namespace

bool HeldRows::hold(FileId file, std::uint64_t offset, ByteView bytes) {
  const std::size_t room = std::min(call_bytes_, most_held_bytes);
  if (bytes.size() > longest_row_bytes || bytes.size() == call_bytes_ || held_bytes_ + bytes.size() > room ||
      rows_.size() == most_rows || (!rows_.empty() && file != file_))
    return false;
  if (rows_.empty()) memory_ = Buffer::allocate(room);
  file_ = file;
  const ByteSpan place = memory_.span().subspan(held_bytes_, bytes.size());
  std::copy_n(bytes.data(), bytes.size(), place.data());
  held_bytes_ += bytes.size();
  rows_.emplace_back(offset, text_of(place));
  return true;
}

// One window of the file at a time, since the first touch of memory for all of it would cost what is gained.
void HeldRows::exchange(const Mpi& all, const std::function<void(FileId, std::uint64_t, ByteView)>& write) {
  std::ranges::sort(rows_, {}, &Row::first);
  std::array<std::int64_t, 3> largest{INT64_MIN, INT64_MIN, INT64_MIN};
  if (!rows_.empty()) {
    largest = {static_cast<std::int64_t>(file_), -static_cast<std::int64_t>(rows_.front().first),
               static_cast<std::int64_t>(rows_.back().first)};
  }
  all.keep_largest(largest);
  if (largest[2] < 0) return;
  const std::uint64_t first = -largest[1] / stretch_bytes;
  const std::uint64_t stretches = largest[2] / stretch_bytes + 1 - first;
  const std::uint64_t ranks = all.ranks();
  const std::uint64_t window = std::max(ranks, stretches / (most_held_bytes / stretch_bytes));
  const auto stretch_of = [&](const Row& row) { return row.first / stretch_bytes - first; };
  std::string out;
  std::string in;
  std::string stretch;
  auto row = rows_.begin();
  for (std::uint64_t done = 0; done < stretches; done += window, out.clear()) {
    std::multimap<std::uint32_t, std::span<const Row>> by_writer;
    while (row != rows_.end() && stretch_of(*row) < done + window) {
      const std::uint64_t number = stretch_of(*row);
      const auto end = std::ranges::upper_bound(row, rows_.end(), number, {}, stretch_of);
      // In turn, but so that no stride of the program's leads to the same few.
      by_writer.emplace((number + mix(number / ranks) % ranks) % ranks,
                        std::span(std::exchange(row, end), end));
    }
    std::vector<int> sizes(ranks);
    for (const auto& [writer, rows] : by_writer) {
      const std::size_t before = out.size();
      for (const auto& [offset, bytes] : rows) {
        serial::put_varint(out, offset);
        serial::put_varint(out, bytes.size());
        out += bytes;
      }
      sizes[writer] += static_cast<int>(out.size() - before);
    }
    all.exchange_into(out, sizes, in);
    write_joined(in, stretch, std::bind_front(write, static_cast<FileId>(largest[0])));
  }
}

}  // namespace cairn::posix
