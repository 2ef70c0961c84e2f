// How a look for all of a version's packs is shared among nodes.
#pragma once

#include "commit/core/task_scheduler.hpp"
#include "format/pack_numbers.hpp"

namespace cairn::commit {

/// About, if all are small. Each rank ends with one that is not full.
inline std::uint64_t packs_of(const Record& record) {
  return std::max(record.totals.bytes, record.totals.stored_bytes) / format::least_pack_bytes + record.ranks;
}

/// How many of that many nodes take a part. On S3 each lists the version's folders, so more would only add
/// requests.
inline std::uint32_t look_parts(const Record& record, std::size_t nodes) {
  constexpr std::uint64_t packs_per_part = 1024;
  constexpr std::uint64_t most_parts = 16;
  return std::clamp<std::uint64_t>(nodes, 1, std::min(1 + packs_of(record) / packs_per_part, most_parts));
}

/// Its node goes through the stretches. If there are enough, it takes every `parts`th; otherwise the packs
/// that it covers in each.
inline Portion look_portion(const Record& record, std::uint32_t part = 0, std::uint32_t parts = 1) {
  return {record.root, part, parts, {0, stretches_in(record)}};
}

/// The ordinary portions that make up one of those.
inline std::vector<Portion> steps_of_look(const Portion& look) {
  std::vector<Portion> steps;
  for (format::Stretch stretch{0, look.stretch.count}; stretch.number < stretch.count; ++stretch.number) {
    if (stretch.count < look.parts) {
      steps.push_back({look.root, look.part, look.parts, stretch});
    } else if (stretch.number % look.parts == look.part) {
      steps.push_back({.root = look.root, .stretch = stretch});
    }
  }
  return steps;
}

}  // namespace cairn::commit
