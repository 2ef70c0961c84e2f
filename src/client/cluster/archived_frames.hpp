// Where a segment's frames lie in the archive.
#pragma once

#include "archive/archive.hpp"
#include "archive/names.hpp"
#include "format/segment.hpp"

namespace cairn::client {

constexpr std::string_view packs_folder = archive::packs_prefix;

/// The folder of a transaction's packs in the archive.
std::string folder_name(TxnId txn);
/// The transactions that have such a folder. A listing may omit some.
std::vector<TxnId> list_pack_folders(archive::Archive& archive, const archive::Patience& patience);
/// The name of a pack's object in the archive.
std::string object_name(const format::PackId& pack);
/// The name of a loose segment: one that an heir needs, and that was stored by itself when its pack was lost.
std::string loose_name(const format::SegmentId& segment);
/// For either kind of name, the pack's.
inline std::string pack_name_in(const std::string& name) { return name.substr(0, name.find(".at-")); }

/// Whole frames that have passed their checksums. Throws NotFound or Corrupt if the archive lacks them.
Buffer download(archive::Archive& archive, const format::FrameRef& range, const archive::Patience& patience);
/// The same in one request for adjacent ranges of a pack. Their memory is asked for as archive::Range says,
/// and `checked` is told of each in turn. Unless they are `framed`, they may be any bytes, and go unchecked.
void download(archive::Archive& archive, const std::vector<format::FrameRef>& ranges,
              const std::function<ByteSpan(const format::FrameRef&)>& memory,
              const std::function<void(const format::FrameRef&)>& checked, const archive::Patience& patience,
              bool framed = true);

}  // namespace cairn::client
