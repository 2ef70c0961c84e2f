/* A signal comes while malloc holds its lock, just after a checkpoint's end, and its handler calls _exit. */
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>

#include "program.h"

void* real_malloc(size_t size) __asm__("__libc_malloc");

static _Thread_local volatile sig_atomic_t is_in_handler;

void* malloc(size_t size) {
  if (is_in_handler) (void)!write(STDERR_FILENO, "allocated\n", 10);
  return real_malloc(size);
}

static void leave(int number) {
  is_in_handler = number;
  _exit(0);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = creat("chk", 0600);
  MUST(write(file, "a", 1) == 1 && close(file) == 0 && close(creat("done", 0600)) == 0);
  MUST(signal(SIGUSR1, leave) != SIG_ERR);
  return raise(SIGUSR1) + 1;
}
