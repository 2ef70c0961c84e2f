// The descriptors that the program holds of checkpoints' files. They are opened with O_PATH, so a call that
// has no hook fails, and never sees a stub's zeros.
#pragma once

#include "posix/hooks/process.hpp"

namespace cairn::posix {

/// These take no lock.
bool is_checkpoint_descriptor(int descriptor);
/// Also true for a real file whose close ends a checkpoint.
bool is_watched(int descriptor);

/// These need the job's lock.
OpenFile& file_of(int descriptor);
void note_copy(int descriptor, int copy);
void forget_open_files();

/// Runs `work` on the descriptor's file, unless this is a forked child.
template <class Work>
auto with_file(const char* call, int descriptor, const Work& work) -> decltype(work(file_of(0))) {
  if (is_forked()) return refuse_in_child(call);
  return with_job(call, [&](Job&) { return work(file_of(descriptor)); });
}

/// Stops the job, as the call cannot work on this file.
int refuse_call(const char* call, int descriptor, const char* way_on);

/// What the hooks of open do. `real` is the C library's call.
int open_path_by(const char* call, int folder, const char* path, int flags, mode_t mode,
                 const std::function<int()>& real);
/// A std::function would copy a lambda to the heap.
template <class Real>
int open_path(const char* call, int folder, const char* path, int flags, mode_t mode, const Real& real) {
  return open_path_by(call, folder, path, flags, mode, std::cref(real));
}
/// Just before the program closes a descriptor.
void before_close(const char* call, int descriptor);
void before_closing_all(const char* call, unsigned first, unsigned last);

}  // namespace cairn::posix
