#include "client/read/read_ahead.hpp"

#include <algorithm>

#include "format/entry.hpp"
#include "format/pack_numbers.hpp"

namespace cairn::client {
namespace {

constexpr std::uint32_t most_segments_beyond = 256;
// The table can only be read forwards.
constexpr std::uint32_t most_packs_back = 8;

}  // namespace

void ReadAhead::note(const Trails::Read& read) {
  std::unique_lock lock(mutex_);
  const auto due = trails_.note(read);
  lock.unlock();
  if (due) follow(due->backwards ? read.first : read.last, *due);
}

void ReadAhead::follow(const format::FrameRef& edge, Trails::Lead lead) {
  const EarlyBytes::Source source{this, setup_.reader.evicted(edge.segment.id.pack.txn), setup_.patience};
  if (!source.evicted) {
    lead.staged = 0;
    lead.stages_other_writers = lead.fetches_other_writers;
  }

  std::uint64_t done = 0;
  // `rest` of the segment's bytes lie ahead.
  const auto ask_for = [&](const format::SegmentRef& segment, std::uint32_t rest) {
    if (done < lead.fetched &&
        (lead.fetches_other_writers || segment.id.pack.rank == edge.segment.id.pack.rank)) {
      const std::uint32_t length = std::min<std::uint64_t>(rest, lead.fetched - done);
      setup_.early.fetch({segment, lead.backwards ? rest - length : segment.length - rest, length}, source);
    } else if (done < lead.staged && rest > 0) {
      stage(segment);
    }
    done += rest;
  };
  ask_for(edge.segment, lead.backwards ? edge.offset : edge.segment.length - edge.offset - edge.length);
  // A distant archive sends the table's page together with this segment, and not after it.
  const std::uint64_t wanted = std::max({lead.fetched, lead.staged, source.evicted ? done + 1 : 0});
  if (done >= wanted) return;
  table_reads_.run(setup_.patience, [&] {
    for (const format::SegmentRef& segment : beyond(edge.segment.id, lead, wanted - done))
      ask_for(segment, segment.length);
  });
}

void ReadAhead::note_guessed(std::span<const format::FrameRef> blocks) {
  constexpr std::uint64_t least_blocks = 4;
  constexpr std::uint64_t widest_spacing_bytes = 1 * MiB;
  constexpr std::uint64_t guesses_ahead = 16;
  constexpr std::uint64_t most_bytes = 128 * MiB;
  std::map<format::PackId, std::vector<format::FrameRef>> by_pack;
  for (const format::FrameRef& block : blocks) {
    if (setup_.reader.evicted(block.segment.id.pack.txn)) by_pack[block.segment.id.pack].push_back(block);
  }
  for (const auto& [pack, own] : by_pack) {
    const std::int64_t moved = start_in_pack(own.back()) - start_in_pack(own.front());
    const std::uint64_t passed = std::abs(moved);
    if (own.size() < least_blocks || passed > own.size() * widest_spacing_bytes) continue;
    follow(own.back(),
           {.backwards = moved < 0, .staged = std::min(guesses_ahead * passed, most_bytes / by_pack.size())});
  }
}

std::vector<format::SegmentRef> ReadAhead::beyond(const format::SegmentId& from, const Trails::Lead& lead,
                                                  std::uint64_t bytes) const {
  const auto key_of = from.pack.txn == setup_.version ? format::segment_key : format::borrowed_key;
  format::PackId bound{from.pack.txn, from.pack.rank};
  if (!lead.backwards) {
    bound.rank += lead.stages_other_writers ? most_segments_beyond : 1;
  } else if (format::ordinal_of(from.pack) >= most_packs_back) {
    bound = from.pack;
    bound.number -= most_packs_back;
  } else if (lead.stages_other_writers) {
    bound.rank -= std::min(bound.rank, most_packs_back);
  }
  const auto table = lead.backwards ? setup_.index.scan(key_of({bound}), key_of(from))
                                    : setup_.index.scan(key_of(from) + '\0', key_of({bound}));
  std::vector<format::SegmentRef> segments;
  std::uint64_t found = 0;
  while ((lead.backwards || (found < bytes && segments.size() < most_segments_beyond)) && table->next()) {
    if (const auto segment = format::segment_named_by(table->key(), table->value()))
      found += segments.emplace_back(*segment).length;
  }
  if (lead.backwards) std::ranges::reverse(segments);
  segments.resize(std::min<std::size_t>(segments.size(), most_segments_beyond));
  return segments;
}

void ReadAhead::stage(const format::SegmentRef& segment) {
  {
    const std::lock_guard lock(mutex_);
    if (staged_.find(segment.id)) return;
    staged_.insert(segment.id, {}, 1);
  }
  setup_.reader.read_ahead(segment);
}

}  // namespace cairn::client
