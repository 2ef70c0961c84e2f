// What simulations do to their process: floating-point traps, a profiler's signals, and work at exit.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include "check.h"

#include <fenv.h>
#include <math.h>
#include <signal.h>
#include <sys/time.h>

enum { cells = 3 << 20 };
static double field[cells], copy[cells];
static cairn_run* run;
static volatile sig_atomic_t signals;

static void count_signal(int number) { signals += number == SIGALRM; }

/// The two blocks take different codecs.
static void save_and_read(uint64_t id) {
  static char text[1 << 20], text_copy[sizeof text];
  for (size_t i = 0; i < sizeof text; ++i) text[i] = "a checkpoint's text, "[i % 21];
  // No limit overflows a clock.
  const cairn_write_options options = {sizeof options, .deadline_ms = INT64_MAX, .room_wait_ms = INT64_MAX};
  cairn_transaction* transaction;
  OK(cairn_begin(run, id, NULL, &options, &transaction));
  OK(cairn_put(transaction, "field", field, sizeof field, &(cairn_layout){CAIRN_F64}));
  OK(cairn_put(transaction, "text", text, sizeof text, NULL));
  commit(transaction);
  for (int tier = 0; tier < 2; ++tier) {
    cairn_version* version = open_version(run, id);
    memset(copy, 0, sizeof copy);
    memset(text_copy, 0, sizeof text_copy);
    OK(cairn_get(version, "field", 0, copy, sizeof copy));
    OK(cairn_get(version, "text", 0, text_copy, sizeof text_copy));
    CHECK(memcmp((char*)copy, (char*)field, sizeof copy) == 0 && memcmp(text_copy, text, sizeof text) == 0);
    cairn_close_version(version);
    OK(cairn_persist(run, id, INT64_MAX, NULL));
    OK(cairn_evict(run, id));
  }
}

static void save_at_exit(void) {
  save_and_read(2);
  cairn_close_run(run);
}

int main(void) {
  for (int i = 0; i < cells; ++i) field[i] = i % 100000 == 0 ? NAN : sin(i * 1e-4);
  CHECK(atexit(save_at_exit) == 0);
  CHECK(feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW) != -1);
  // Without SA_RESTART, so that system calls fail with EINTR.
  CHECK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_signal}, NULL) == 0);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL) == 0);

  const cairn_store_options options = {sizeof options, .timeout_ms = INT64_MAX};
  cairn_store* store;
  OK(cairn_connect(&options, &store));
  OK(cairn_open_run(store, "c-process", &run));
  cairn_close_store(store);
  save_and_read(1);
  CHECK(signals > 0);
}
