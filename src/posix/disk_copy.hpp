// Bytes that have gone to the store cannot be read before their commit. So a checkpoint that may never be
// saved, or that costs next to nothing, is also written into its stubs, which can then become real files.
#pragma once

#include "base/limits.hpp"
#include "posix/stubs.hpp"

namespace cairn::posix {

struct Job;

/// The next checkpoint is copied if the last had no more than this, or if the flags have yet to save one.
constexpr std::uint64_t most_small_bytes = 4 * MiB;

/// Makes the `call` that changes a stub's bytes, if the job copies. If that fails, it copies no more.
void copy_to_disk(Job& job, const std::function<void()>& call);
/// The descriptor to copy through, for a stub that MPI-IO has opened. Empty if its own will do.
Descriptor uncached(const Descriptor& stub);

/// The job ends. This turns the stubs of what it has not saved into real files, if they have the bytes, and
/// says where those are. It never throws, and needs no lock if no other thread can go on.
void give_back(const Job& job);
/// The same for a job that died before its flags had saved anything. `owner` is as in StubName.
void give_back(const Names& names, const Stubs& stubs, const std::string& owner);

}  // namespace cairn::posix
