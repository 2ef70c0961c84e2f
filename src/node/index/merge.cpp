#include "node/index/merge.hpp"

#include "base/text.hpp"
#include "client/segments/open_index.hpp"
#include "format/entry.hpp"
#include "format/overlay.hpp"
#include "node/index/inheritance.hpp"

namespace cairn::node {
namespace {

// Of all ranges. Each reads them from the homes, since there may be more than its order could carry.
std::vector<std::string> erased_prefixes(RangeKeys& keys, const protocol::BuildRange& range) {
  std::vector<std::string> prefixes;
  if (!range.base) return prefixes;
  const std::string kind = format::prefix_erasure_key({});
  for (const auto erasures = keys.read(prefix_erasures(range.keys), range.enclosed_prefixes);
       erasures->next();) {
    const std::string_view prefix = erasures->key().substr(kind.size());
    if (prefixes.empty() || prefixes.back() != prefix) prefixes.emplace_back(prefix);
  }
  return prefixes;
}

}  // namespace

protocol::BuiltRange merge_range(Resources& node, RangeKeys& keys, client::MemoryPool& memory,
                                 const protocol::BuildRange& range, PageWriter& pages,
                                 const std::stop_token& stop) {
  client::SegmentReader reader(node.session, {base_patience, stop});
  const format::IndexReader base =
      client::open_index(reader, range.base.value_or(format::FrameRef{}), nullptr);
  const std::string_view to = range.keys.to;
  const std::string base_end(to.empty() ? format::inherited_end : std::min(to, format::inherited_end));
  format::Overlay entries(keys.read(range.keys, range.enclosed),
                          range.base ? base.scan(range.keys.from, base_end) : nullptr,
                          erased_prefixes(keys, range));
  protocol::BuiltRange built;
  PageWriter scratch(node, memory, range.txn, range.scratch_nonce, stop);
  Inheritance inheritance(built, scratch.sink(), scratch.batch_sink());
  format::TreeBuilder trees(range.txn, std::bind_front(&format::IndexBuilder::add, &pages.builder()));
  std::string key;
  std::string value;
  while (entries.next()) {
    if (entries.key() != key) {
      key = entries.key();
      value = entries.value();
      trees.add(key, value);
      if (entries.inherited()) inheritance.add(key, value);
      if (const auto segment = format::segment_named_by(key, value)) {
        built.slots.add(*segment);
        ++built.totals.segments;
      } else if (const auto reused = format::borrowed_named_by(key, value)) {
        built.reused[reused->id.pack.txn] += reused->length;
      }
    } else if (const auto block = format::block_named_by(key)) {
      // A repeated extent belongs to a repeated block, which some range reports here.
      const auto [first, second] =
          std::minmax({format::parse_block(value).rank, format::parse_block(entries.value()).rank});
      fail(Errc::invalid, "ranks {} and {} both wrote the key {}", first, second, quote(*block));
    } else if (const auto box = format::parse_array_key(key); box && box->role == format::Role::box) {
      format::fail_overlap(box->array, {box->region, value}, {box->region, std::string(entries.value())},
                           range.txn);
    }
  }
  built.entries = entries.written_entries();
  built.arrays = trees.finish();
  if (serial::encode(built.arrays).size() > limits::message_head_bytes / 4) {
    format::IndexBuilder list(scratch.sink(), scratch.batch_sink());
    std::size_t number = 0;
    for (const format::ArrayPart& part : std::exchange(built.arrays, {}))
      list.add(fmt::format("{:08x}", number++), serial::encode(part));
    built.array_list = format::join_index(list.finish(), scratch.sink());
  }
  inheritance.finish();
  scratch.finish_scratch(built);
  return built;
}

}  // namespace cairn::node
