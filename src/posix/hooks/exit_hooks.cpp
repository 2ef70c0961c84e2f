// The ways out of a process that run no destructor. In exit, the client's own waits for a commit.
#include <sys/syscall.h>
#include <unistd.h>

#include "posix/hooks/hook.hpp"
#include "posix/hooks/process.hpp"

namespace cairn::posix {

// The child of a vfork calls these, and must not look a symbol up.
#define LEAVE(name)                    \
  HOOK(void, name, int status) {       \
    before_leaving(#name);             \
    ::syscall(SYS_exit_group, status); \
  }
LEAVE(_exit)
LEAVE(_Exit)

HOOK(void, quick_exit, int status) {
  before_leaving("quick_exit");
  REAL(quick_exit)(status);
}

}  // namespace cairn::posix
