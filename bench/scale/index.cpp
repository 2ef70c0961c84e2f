// The index of a large mesh's 32 KiB blocks, with no data and no network: the real key lists, shelves
// and pages, one step after another on one thread.
#include "client/write/key_list.hpp"
#include "format/frame.hpp"
#include "mesh.hpp"
#include "node/index/key_spool.hpp"
#include "node/index/ranges.hpp"
#include "probes.hpp"

namespace cairn::scale {
namespace {

constexpr std::uint32_t block_bytes = 32 * KiB;
constexpr std::uint32_t segment_bytes = 7 * MiB;
constexpr std::uint32_t pack_bytes = 32 * MiB;
constexpr std::uint32_t packs_of_a_rank = 100;

// A rank's keys are a sample of those in its 5 GB, so its segments start at any pack and offset.
client::SortedKeys keys_of(const Mesh& mesh, std::uint32_t rank, std::uint32_t nodes) {
  const Layout layout{Type::f64, {16, 16, 16}};
  std::uint64_t state = std::uint64_t{rank} << 32;
  const auto random = [&](std::uint64_t below) { return static_cast<std::uint32_t>(mix(++state) % below); };
  format::SegmentRef segment{
      {{make_txn(1, mix(1)), rank, random(1ULL << 32), random(packs_of_a_rank)}, random(pack_bytes)},
      random(segment_bytes - block_bytes),
      {static_cast<std::uint16_t>(rank % nodes), 0xffff}};
  client::KeyList list;
  const auto seal = [&] {
    segment.length = std::max(segment.length, segment_bytes - random(block_bytes));
    list.add_segment(segment);
    segment.id.offset += std::exchange(segment.length, 0);
    if (segment.id.offset < pack_bytes) return;
    segment.id.offset = 0;
    ++segment.id.pack.number;
  };
  mesh.each_of(rank, [&](std::uint64_t number) {
    if (segment.length + block_bytes > segment_bytes) seal();
    const std::uint32_t stored = block_bytes / 2 + random(block_bytes / 3);
    list.extend(list.add_block(Mesh::key(number), layout), list.add_frame(segment.length, stored), 0,
                block_bytes);
    segment.length += stored;
  });
  seal();
  return list.sort(rank, mix(rank + 1));
}

std::unique_ptr<format::Cursor> whole_list(const node::KeySpool& shelf, std::uint64_t list) {
  format::RunBuilder all;
  for (std::optional<std::string> from = ""; from;) {
    protocol::KeyPage page = shelf.fetch({list, *from, "", 64 * KiB});
    for (const auto entries = node::read_page(page, *from, ""); entries->next();)
      all.add(entries->key(), entries->value());
    from = page.next;
  }
  return format::read_run(all.finish());
}

}  // namespace

void run_index(const std::filesystem::path& folder, const MeshOptions& options, std::uint32_t nodes) {
  std::deque<node::KeySpool> shelves;
  std::vector<protocol::MergeKeys> homes(std::min(nodes, options.ranks));
  for (std::size_t home = 0; home < homes.size(); ++home)
    shelves.emplace_back(folder, node::MemoryPlan{512 * MiB}.shelved_keys);
  std::uint64_t entries = 0;
  double sent = 0;
  for (std::uint32_t rank = 0; rank < options.ranks; ++rank) {
    client::SortedKeys keys = keys_of(Mesh(options), rank, nodes);
    entries += keys.entries;
    for (const protocol::KeyChunk& chunk : keys.chunks) sent += static_cast<double>(chunk.run.size());
    shelves[rank % homes.size()].put(
        {rank, 0, static_cast<std::uint32_t>(keys.chunks.size()), std::move(keys.chunks)});
    homes[rank % homes.size()].writers.push_back(rank);
  }

  const double began = thread_cpu_s();
  std::vector<std::unique_ptr<format::Cursor>> lists;
  lists.reserve(homes.size());
  for (std::size_t home = 0; home < homes.size(); ++home)
    lists.push_back(whole_list(shelves[home], shelves[home].merge(homes[home], {}).list));
  const double merged = thread_cpu_s();

  format::FrameEncoder encoder;
  const Buffer frame = Buffer::allocate(limits::frame_bytes + format::frame_overhead_bytes);
  double stored = 0;
  std::uint32_t pages = 0;
  const format::PageSink sink = [&](ByteView page) {
    const std::uint32_t length = encoder.encode(page, {}, format::Effort::best, 0, frame.span());
    stored += length;
    return format::FrameRef{{{{.number = pages++}}, length, {0, 0b111}}, 0, length};
  };
  format::IndexBuilder builder(sink);
  for (const auto all = format::merge(std::move(lists)); all->next();) builder.add(all->key(), all->value());
  format::join_index(builder.finish(), sink);
  const double built = thread_cpu_s();

  const auto keys = static_cast<double>(options.keys);
  const std::size_t ranges = node::ranges_for(entries, nodes);
  fmt::print("{} entries in {} pages; bytes a key: {:.1f} at the homes, {:.1f} in the index\n", entries,
             pages, sent / keys, stored / keys);
  fmt::print(
      "CPU: {:.2f} ms on each of {} homes, then {:.2f} ms for each of {} ranges; {:.2f} million keys a "
      "second a core\n",
      (merged - began) * 1e3 / static_cast<double>(homes.size()), homes.size(),
      (built - merged) * 1e3 / static_cast<double>(ranges), ranges, keys / 1e6 / (built - began));
}

}  // namespace cairn::scale
