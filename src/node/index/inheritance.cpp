#include "node/index/inheritance.hpp"

#include "client/segments/open_index.hpp"
#include "format/entry.hpp"

namespace cairn::node {
namespace {

constexpr std::size_t most_listed = 1 << 16;

}  // namespace

void Inheritance::add(std::string_view key, std::string_view value) {
  const format::Contents contents = format::contents_of(key, value);
  built_.totals.bytes += contents.bytes;
  built_.totals.blocks += contents.blocks;
  if (contents.frames) segments_.insert(contents.frames->segment);
  if (segments_.size() == most_listed) finish();
}

void Inheritance::finish() {
  if (segments_.empty()) return;
  format::IndexBuilder list(sink_, leaves_);
  for (const format::SegmentRef& segment : std::exchange(segments_, {}))
    list.add(format::borrowed_key(segment.id), serial::encode(segment));
  built_.borrowed.push_back(format::join_index(list.finish(), sink_));
}

std::map<TxnId, std::uint64_t> add_borrowed_table(const std::vector<format::FrameRef>& lists,
                                                  client::SegmentReader& reader,
                                                  format::IndexBuilder& builder) {
  std::deque<format::IndexReader> indexes;
  std::vector<std::unique_ptr<format::Cursor>> inputs;
  inputs.reserve(lists.size());
  for (const format::FrameRef& root : lists)
    inputs.push_back(indexes.emplace_back(client::open_index(reader, root, nullptr)).scan({}, {}));
  std::string last;
  std::map<TxnId, std::uint64_t> lengths;
  for (const auto entries = format::merge(std::move(inputs)); entries->next();) {
    if (entries->key() == last) continue;
    last = entries->key();
    builder.add(last, entries->value());
    const auto segment = serial::decode<format::SegmentRef>(entries->value());
    lengths[segment.id.pack.txn] += segment.length;
  }
  return lengths;
}

}  // namespace cairn::node
