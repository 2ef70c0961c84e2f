// The calls that name a checkpoint's file by its path. They return and throw as those of an OpenFile do.
#pragma once

#include "posix/open_file.hpp"

namespace cairn::posix {

bool has_stub(const Job& job, const std::string& name);

/// Whether an open with these flags is for a stub. Real files that match can still be read.
bool opens_stub(const Job& job, const std::string& name, int flags);
/// Null if it has failed.
std::shared_ptr<OpenFile> open_stub(Job& job, const std::string& name, int flags, mode_t mode);

int remove_stub(Job& job, const std::string& name);

/// One side of a rename.
struct Place {
  int folder = 0;
  const char* path = nullptr;
  std::optional<std::string> name;  ///< From Names::find.
};

using RenameCall = std::function<int(int from_folder, const char* from, int to_folder, const char* to)>;
/// At least one side has a name. `call` is the C library's.
int rename_named(Job& job, const Place& from, const Place& to, const RenameCall& call);

}  // namespace cairn::posix
