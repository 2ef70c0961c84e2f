#include "archive/reserve.hpp"

#include <algorithm>
#include <random>

#include "archive/names.hpp"
#include "base/ids.hpp"
#include "base/parallel_for.hpp"

namespace cairn::archive {
namespace {

// An entry and its heads take several files at once, and one prune may free too little.
constexpr std::size_t reserve_parts = 16;
constexpr std::size_t parts_spent_at_once = 4;
constexpr std::size_t part_bytes = 32 * KiB;

// The first is spent first and written last, so it stands for all. Release 0.5.0 wrote it alone, and larger.
std::string part_name(std::size_t number) {
  return number == 0 ? reserve_name : fmt::format("{}.{}", reserve_name, number);
}

// One that the archive fails to show is written again.
bool has_part(Archive& archive, std::size_t number, const Patience& patience) {
  auto size = attempt([&] { return archive.size_of(part_name(number), patience); });
  return size.ok() && size.value() == part_bytes;
}

// The bytes are random, since a file system may compress.
void put_absent_parts(Archive& archive, const Patience& to_look, const Patience& to_put) {
  const auto keep = [&](std::size_t number) {
    if (has_part(archive, number, to_look)) return;
    std::vector<std::uint64_t> words(part_bytes / sizeof(std::uint64_t));
    std::ranges::generate(words, std::mt19937_64(random_u64()));
    archive.put(part_name(number), {Buffer::copy_of(std::as_bytes(std::span(words)))}, to_put);
  };
  ParallelFor(reserve_parts).for_each(reserve_parts - 1, [&](std::size_t item, unsigned) { keep(item + 1); });
  keep(0);
}

}  // namespace

void write_with_reserve(Archive& archive, const Patience& patience, const std::function<void()>& write) {
  for (std::size_t rounds = reserve_parts / parts_spent_at_once; rounds > 0; --rounds) {
    const auto written = attempt(write);
    if (written.ok()) return;
    std::vector<std::string> spent;
    const auto freed = attempt([&] {
      for (std::size_t next = 0; next < reserve_parts && spent.size() < parts_spent_at_once; ++next) {
        if (archive.size_of(part_name(next), patience)) spent.push_back(part_name(next));
      }
      if (!spent.empty()) archive.remove_all(spent, patience);
    });
    if (spent.empty() || !freed.ok()) raise(written.failure());
  }
  write();
}

void keep_reserve(Archive& archive, const Patience& patience) {
  if (has_part(archive, 0, patience)) return;
  (void)attempt([&] { put_absent_parts(archive, patience, {1s, patience.stop}); });
}

void restore_reserve(Archive& archive, const Patience& patience) {
  auto parts = attempt([&] { return archive.list(reserve_name, patience).size(); });
  if (parts.code() == Errc::refused || parts.value() >= reserve_parts) return;
  if (parts.value() == 0) return keep_reserve(archive, patience);
  put_absent_parts(archive, patience, patience);
}

}  // namespace cairn::archive
