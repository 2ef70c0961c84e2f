// Bad arguments, and structs from older and newer headers.
#include <pthread.h>

#include "check.h"

static int give_up(void* into, size_t capacity, size_t* filled, void* user) {
  (void)into, (void)capacity, (void)filled, (void)user;
  return 5;
}

static void* fail_elsewhere(void* unused) {
  CHECK(same(cairn_error(), ""));
  FAILS(cairn_commit(NULL), CAIRN_INVALID, "transaction is not open");
  return unused;
}

static void connecting(void) {
  cairn_store* store = (cairn_store*)&store;
  cairn_store_options options = {sizeof options, .config = "missing.toml"};
  CHECK(cairn_connect(&options, &store) != CAIRN_OK && store == NULL);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, fail_elsewhere, NULL) == 0 && pthread_join(thread, NULL) == 0);
  CHECK(strstr(cairn_error(), "missing.toml") != NULL);

  FAILS(cairn_connect(NULL, NULL), CAIRN_INVALID, "null pointer");
  FAILS(cairn_connect(&(cairn_store_options){0}, &store), CAIRN_INVALID, "sizeof(cairn_store_options)");
  FAILS(cairn_connect(&(cairn_store_options){sizeof options, .timeout_ms = -1}, &store), CAIRN_INVALID,
        "timeout_ms");
  FAILS(cairn_connect(&(cairn_store_options){sizeof options, .memory_bytes = 1}, &store), CAIRN_INVALID,
        "memory");
  cairn_run* run;
  cairn_transaction* transaction;
  OK(cairn_connect(&(cairn_store_options){sizeof options, .archive = "."}, &store));
  OK(cairn_open_run(store, "c-archive", &run));
  FAILS(cairn_begin(run, 1, NULL, NULL, &transaction), CAIRN_REFUSED, "archive");
  cairn_close_run(run);
  cairn_close_store(store);
  cairn_close_store(NULL);
  cairn_free(NULL);
}

static void other_headers(const cairn_run* run) {
  cairn_store* store;
  const cairn_store_options older = {offsetof(cairn_store_options, timeout_ms), .timeout_ms = -1};
  OK(cairn_connect(&older, &store));
  cairn_close_store(store);

  struct {
    cairn_store_options known;
    uint64_t added;
  } newer = {{sizeof newer}, 0};
  OK(cairn_connect(&newer.known, &store));
  cairn_close_store(store);
  newer.added = 1;
  FAILS(cairn_connect(&newer.known, &store), CAIRN_INVALID, "too old");

  cairn_advice shorter = {offsetof(cairn_advice, free_bytes), .free_bytes = 12345};
  OK(cairn_advise(run, 1, &shorter));
  CHECK(shorter.fits && shorter.free_bytes == 12345 &&
        shorter.struct_size == offsetof(cairn_advice, free_bytes));
  struct {
    cairn_advice known;
    uint64_t added;
  } longer = {{sizeof longer}, 12345};
  OK(cairn_advise(run, 1, &longer.known));
  CHECK(longer.known.fits && longer.added == 0);
}

static void puts_and_gets(const cairn_run* run) {
  char bytes[8] = "";
  uint64_t id;
  FAILS(cairn_newest(run, &id, NULL), CAIRN_NOT_FOUND, "c-errors");
  cairn_transaction* transaction = begin(run, 1);
  FAILS(cairn_put(transaction, NULL, bytes, 8, NULL), CAIRN_INVALID, "key is a null pointer");
  FAILS(cairn_put(transaction, "", bytes, 8, NULL), CAIRN_INVALID, "key");
  FAILS(cairn_put(transaction, "k", NULL, 8, NULL), CAIRN_INVALID, "null pointer");
  FAILS(cairn_put(transaction, "k", bytes, 8, &(cairn_layout){256}), CAIRN_INVALID,
        "256 is not an element type");
  FAILS(cairn_put(transaction, "k", bytes, 8, &(cairn_layout){CAIRN_I8, 1000}), CAIRN_INVALID,
        "1000 dimensions");
  FAILS(cairn_put(transaction, "k", bytes, 8, &(cairn_layout){CAIRN_I8, 1, {9}}), CAIRN_INVALID, "shape");
  FAILS(cairn_put_section(transaction, "k", &(cairn_section){bytes, CAIRN_F64, 1, (int64_t[]){INT64_MAX}},
                          false),
        CAIRN_INVALID, "extent");
  FAILS(cairn_put_section(transaction, "k", &(cairn_section){bytes, CAIRN_F64, 1}, false), CAIRN_INVALID,
        "shape");
  FAILS(cairn_put_stream(transaction, "k", NULL, NULL, NULL), CAIRN_INVALID, "source");
  OK(cairn_put(transaction, "k", bytes, 8, NULL));  // None of those did any harm.
  commit(transaction);

  FAILS(cairn_begin(run, 1, NULL, NULL, &transaction), CAIRN_REFUSED, "1");
  CHECK(transaction == NULL);
  transaction = begin(run, 2);
  FAILS(cairn_put_stream(transaction, "k", give_up, NULL, NULL), CAIRN_STOPPED, "returning 5");
  FAILS(cairn_commit(transaction), CAIRN_ABORTED, "could not put");
  cairn_close_transaction(transaction);

  cairn_version* version = open_version(run, 1);
  FAILS(cairn_get(version, "absent", 0, bytes, 1), CAIRN_NOT_FOUND, "absent");
  FAILS(cairn_get(version, "k", 0, NULL, 1), CAIRN_INVALID, "null pointer");
  FAILS(cairn_get(NULL, "k", 0, bytes, 1), CAIRN_INVALID, "version is not open");
  FAILS(cairn_get_many(version, NULL, 1), CAIRN_INVALID, "null pointer");
  FAILS(cairn_list_blocks(version, "", NULL, NULL), CAIRN_INVALID, "visitor");
  cairn_close_version(version);
}

static void advancing(const cairn_run* run) {
  cairn_transaction* transaction = begin(run, 3);
  OK(cairn_advance(transaction));
  OK(cairn_abort(transaction, "it diverged"));
  FAILS(cairn_advance(transaction), CAIRN_ABORTED, "it diverged");
  cairn_close_transaction(transaction);
}

static void a_missing_rank(const cairn_run* run) {
  const cairn_participant me = {sizeof me, 0, 2, "short-handed", .take_over = true};
  const cairn_write_options options = {sizeof options, .deadline_ms = 500};
  cairn_transaction* transaction;
  OK(cairn_begin(run, 4, &me, &options, &transaction));
  FAILS(cairn_commit(transaction), CAIRN_ABORTED, "rank");
  cairn_close_transaction(transaction);
}

int main(void) {
  connecting();
  cairn_run* run = open_run("c-errors");
  other_headers(run);
  puts_and_gets(run);
  advancing(run);
  a_missing_rank(run);
  cairn_close_run(run);
}
