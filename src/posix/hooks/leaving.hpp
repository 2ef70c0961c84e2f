// How a rank ends. A clean way out is a meeting, if the other ranks come to one, and is the rank's vote.
#pragma once

#include <cstdint>

namespace cairn::posix {

enum class Exit : std::uint8_t {
  begins,   ///< exit has yet to run handlers, and one may call MPI_Finalize.
  ends,     ///< It has run them all.
  aborts,   ///< MPI_Abort.
  at_once,  ///< _exit, execve and the like. A signal handler may call them, so they hold no meeting.
};

/// The program ends, and takes its last checkpoint to be saved. Returns the status to end with.
int before_leaving(const char* call, int status, Exit exit = Exit::at_once);
/// The program is about to become another, with this environment.
void before_exec(const char* call, char* const* environment);

/// These are for when the library loads, when the job has started, and when it has parted with a vote to
/// come.
void watch_end_of_exit();
void watch_start_of_exit();
void vote_if_exiting();

}  // namespace cairn::posix
