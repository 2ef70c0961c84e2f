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

Buffer download(archive::Archive& archive, const format::FrameRef& range, const archive::Patience& patience) {
  const Buffer bytes = Buffer::allocate(range.length);
  download(archive, range, [&] { return bytes.span(); }, patience);
  return bytes;
}

void download(archive::Archive& archive, const format::FrameRef& range,
              const std::function<ByteSpan()>& memory, const archive::Patience& patience) {
  const format::SegmentId& id = range.segment.id;
  const std::string name = object_name(id.pack);
  if (!archive.read_range(name, {id.offset + range.offset, range.length, memory}, patience))
    fail(Errc::not_found, "the archive has no object {}", name);
  format::check_frames(memory(), id, range.offset);
}

}  // namespace cairn::client
