#include "client/cluster/archived_frames.hpp"

#include <charconv>

#include "base/result.hpp"
#include "format/frame.hpp"
#include "format/pack_numbers.hpp"

namespace cairn::client {

std::string folder_name(TxnId txn) { return fmt::format("{}{:016x}/", packs_folder, number_of(txn)); }

std::vector<TxnId> list_pack_folders(archive::Archive& archive, const archive::Patience& patience) {
  std::vector<TxnId> all;
  for (const std::string& folder : archive.list_folders(std::string(packs_folder), patience)) {
    std::uint64_t number = 0;
    std::from_chars(&folder[packs_folder.size()], &folder.back(), number, 16);
    if (folder_name(TxnId{number}) == folder) all.push_back(TxnId{number});
  }
  return all;
}

std::string object_name(const format::PackId& pack) {
  const std::string writer = pack.rank == format::index_rank ? "index" : std::to_string(pack.rank);
  const bool spread = (pack.number & format::spread_bit) != 0;
  const std::string subfolder =
      spread ? fmt::format("{:02x}/", format::hash_of(pack) % format::pack_subfolders) : "";
  return fmt::format("{}{}{}-{:08x}-{}", folder_name(pack.txn), subfolder, writer, pack.nonce,
                     format::ordinal_of(pack));
}

std::string loose_name(const format::SegmentId& segment) {
  return fmt::format("{}.at-{}", object_name(segment.pack), segment.offset);
}

Buffer download(archive::Archive& archive, const format::FrameRef& range, const archive::Patience& patience) {
  const Buffer bytes = Buffer::allocate(range.length);
  download(archive, {range}, [&](const auto&) { return bytes.span(); }, [](const auto&) {}, patience);
  return bytes;
}

void download(archive::Archive& archive, const std::vector<format::FrameRef>& ranges,
              const std::function<ByteSpan(const format::FrameRef&)>& memory,
              const std::function<void(const format::FrameRef&)>& checked, const archive::Patience& patience,
              bool framed) {
  const std::string name = object_name(ranges.front().segment.id.pack);
  std::vector<archive::Range> parts;
  parts.reserve(ranges.size());
  std::size_t done = 0;
  for (const format::FrameRef& range : ranges) {
    const auto filled = [&] {
      if (framed) format::check_frames(memory(range), range.segment.id, range.offset);
      checked(range);
      ++done;
    };
    parts.push_back(
        {range.segment.id.offset + range.offset, range.length, [&] { return memory(range); }, filled});
  }
  const auto packed = attempt([&] {
    if (!archive.read_ranges(name, parts, patience))
      fail(Errc::not_found, "the archive has no object {}", name);
  });
  if (!packed.ok() && packed.code() != Errc::not_found && packed.code() != Errc::corrupt)
    raise(packed.failure());
  for (std::size_t next = done; !packed.ok() && next < ranges.size(); ++next) {
    parts[next].offset = ranges[next].offset;
    if (!archive.read_range(loose_name(ranges[next].segment.id), parts[next], patience))
      raise(packed.failure());
  }
}

}  // namespace cairn::client
