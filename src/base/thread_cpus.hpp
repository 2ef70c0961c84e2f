// Keeps the library's threads off the cores of a program's ranks. See journal/spool.md.
#pragma once

#include <string>

namespace cairn {

/// Threads that start from now on run on these CPUs, such as "0,64-65". Throws Invalid if the list is
/// malformed, or this process may use none of them.
void choose_thread_cpus(const std::string& list);
/// Moves the calling thread to the chosen CPUs, if there are any.
void move_to_thread_cpus();

}  // namespace cairn
