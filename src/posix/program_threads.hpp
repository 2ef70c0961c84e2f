// Which of the program's threads could still write its part of a checkpoint.
#pragma once

#include <cstdint>

namespace cairn::posix {

/// When this thread began, in the kernel's ticks. Zero if that is not known.
std::uint64_t birth_of_this_thread();

/// Whether the program may have another thread, which began then or later.
bool has_thread_since(std::uint64_t birth);

}  // namespace cairn::posix
