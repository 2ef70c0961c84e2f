#pragma once

#include "files/folder.hpp"
#include "files/shares.hpp"
#include "files/syncer.hpp"
#include "files/wanted.hpp"

namespace cairn::files {

/// How many large files or pieces a process fetches at once. Each has its own reads in flight, so this bounds
/// the memory.
constexpr unsigned most_streams = 4;

/// Creates one share's folders and symbolic links in `tree`, and writes its files. Other ranks may be doing
/// the same with theirs. A file in pieces is left without its properties.
void fill(const Version& version, const Wanted& wanted, const std::vector<Task>& share, Folder tree,
          unsigned threads, Syncer& syncer, const OnBytes& on_bytes);

}  // namespace cairn::files
