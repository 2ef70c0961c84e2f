// Reads a version's index a page at a time, through a SegmentReader.
#pragma once

#include "client/segments/page_cache.hpp"
#include "client/segments/segment_reader.hpp"

namespace cairn::client {

/// One page of an index, from its frame.
std::shared_ptr<const format::Page> decode_page(ByteView stored);

/// The index under `root`. The reader and the cache must outlive it. With no cache, pages are read directly
/// rather than through a node's memory.
format::IndexReader open_index(SegmentReader& reader, const format::FrameRef& root, PageCache* cache);

}  // namespace cairn::client
