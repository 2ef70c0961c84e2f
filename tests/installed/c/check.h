// What the tests of the C interface share. A failed check ends the program.
#ifndef CAIRN_TESTS_CHECK_H
#define CAIRN_TESTS_CHECK_H

#include <cairn/cairn.h>

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition) check_that(condition, #condition, __FILE__, __LINE__)
#define OK(call) CHECK((call) == CAIRN_OK)
/// The call returns this code, with these words in its message.
#define FAILS(call, code, words) CHECK((call) == (code) && strstr(cairn_error(), words))

static inline void check_that(bool holds, const char* text, const char* file, int line) {
  if (holds) return;
  fprintf(stderr, "%s:%d: %s\n  The latest error: %s\n", file, line, text, cairn_error());
  exit(1);
}

static inline bool same(const char* a, const char* b) { return strcmp(a, b) == 0; }

/// The store is closed at once: the run must keep alive what it needs.
static inline cairn_run* open_run(const char* name) {
  cairn_store* store;
  cairn_run* run;
  OK(cairn_connect(NULL, &store));
  OK(cairn_open_run(store, name, &run));
  cairn_close_store(store);
  return run;
}

static inline cairn_transaction* begin(const cairn_run* run, uint64_t id) {
  cairn_transaction* transaction;
  OK(cairn_begin(run, id, NULL, NULL, &transaction));
  return transaction;
}

static inline cairn_transaction* begin_on(const cairn_run* run, uint64_t id, uint64_t base) {
  const cairn_write_options options = {sizeof options, .base = &base};
  cairn_transaction* transaction;
  OK(cairn_begin(run, id, NULL, &options, &transaction));
  return transaction;
}

static inline void commit(cairn_transaction* transaction) {
  OK(cairn_commit(transaction));
  cairn_close_transaction(transaction);
}

static inline cairn_version* open_version(const cairn_run* run, uint64_t id) {
  cairn_version* version;
  OK(cairn_open_version(run, id, &version));
  return version;
}

#endif
