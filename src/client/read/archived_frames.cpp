#include "client/read/archived_frames.hpp"

#include "base/result.hpp"
#include "format/frame.hpp"

namespace cairn::client {

std::string folder_name(TxnId txn) { return fmt::format("{}{:016x}/", packs_folder, number_of(txn)); }

std::string object_name(const format::PackId& pack) {
  const std::string writer = pack.rank == format::index_rank ? "index" : std::to_string(pack.rank);
  return fmt::format("{}{}-{:08x}-{}", folder_name(pack.txn), writer, pack.nonce, pack.number);
}

Buffer download(archive::Archive& archive, const format::FrameRef& range, const archive::Patience& patience) {
  const format::SegmentId& id = range.segment.id;
  const std::string name = object_name(id.pack);
  auto bytes = archive.get_range(name, id.offset + range.offset, range.length, patience);
  if (!bytes) fail(Errc::not_found, "the archive has no object {}", name);
  format::check_frames(*bytes, id, range.offset);
  return *bytes;
}

}  // namespace cairn::client
