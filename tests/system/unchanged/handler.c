/* A signal handler uses files that are no checkpoint's. It must not reach malloc or dlsym, which hold locks.
 */
#include <dlfcn.h>
#include <fcntl.h>
#include <locale.h>
#include <signal.h>
#include <sys/stat.h>
#include <unistd.h>

#include "program.h"

void* real_malloc(size_t size) __asm__("__libc_malloc");

static _Thread_local volatile int allocations;
static volatile sig_atomic_t worked;

void* malloc(size_t size) {
  ++allocations;
  return real_malloc(size);
}

static void note_signal(int number) {
  struct stat about;
  const int logs = open("logs", O_RDONLY);
  const int note = openat(logs, "a-note-of-the-signal", O_WRONLY | O_CREAT, 0600);
  worked = write(note, &number, 1) == 1 && fdatasync(note) == 0 && futimens(note, NULL) == 0 &&
           close(note) == 0 && stat("logs/../logs/a-note-of-the-signal", &about) == 0 &&
           access("/no/such/file/anywhere", F_OK) != 0 &&
           rename("logs/a-note-of-the-signal", "logs/the-note-of-the-signal") == 0 &&
           unlinkat(logs, "the-note-of-the-signal", 0) == 0 && close(logs) == 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MUST(mkdir("logs", 0700) == 0 && mkdir("out", 0700) == 0 && symlink("out", "link") == 0);
  MUST(setlocale(LC_ALL, "C.UTF-8") && signal(SIGUSR1, note_signal) != SIG_ERR);
  /* Any other lookup would clear this error. */
  MUST(!dlsym(RTLD_DEFAULT, "no_such_symbol"));
  allocations = 0;
  MUST(raise(SIGUSR1) == 0 && worked);
  MUST(allocations == 0);
  MUST(dlerror());

  const int file = creat("logs/../link/chk", 0600);
  MUST(allocations > 0 && write(file, "a", 1) == 1 && close(file) == 0 && close(creat("done", 0600)) == 0);
  return MPI_Finalize();
}
