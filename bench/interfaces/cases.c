// The cases of languages.py in C.
#include <cairn/cairn.h>

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { total = 1 << 26, bulk_blocks = 8, bulk_values = total / bulk_blocks };
enum { small_blocks = 200000, small_values = 32 };
enum { boxes = 1024, side = 32, held = side + 2, held_values = held * held * held };

static double data[total], back[total];
static char keys[small_blocks][16];
static cairn_run* run;
static cairn_transaction* transaction;
static cairn_version* version;
static struct timespec started;

static void ok(cairn_code code) {
  if (code == CAIRN_OK) return;
  fprintf(stderr, "%s\n", cairn_error());
  exit(1);
}

static void start_writing(uint64_t id) {
  clock_gettime(CLOCK_MONOTONIC, &started);
  ok(cairn_begin(run, id, NULL, NULL, &transaction));
}

static void start_reading(uint64_t id) {
  clock_gettime(CLOCK_MONOTONIC, &started);
  ok(cairn_open_version(run, id, &version));
}

static void finish(const char* name) {
  if (transaction) ok(cairn_commit(transaction));
  cairn_close_transaction(transaction);
  cairn_close_version(version);
  transaction = NULL;
  version = NULL;
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  if (name) printf("%s %f\n", name, (now.tv_sec - started.tv_sec) + (now.tv_nsec - started.tv_nsec) / 1e9);
}

/// Clears what it has checked.
static void check(size_t from, size_t count) {
  for (size_t i = from; i < from + count; ++i) {
    if (data[i] != back[i]) ok(cairn_fail(CAIRN_CORRUPT, "wrong values"));
    back[i] = 0;
  }
}

static size_t row(size_t box, size_t z, size_t y) { return box * held_values + (z * held + y) * held + 1; }

static void check_interiors(void) {
  for (size_t i = 0; i < boxes; ++i)
    for (size_t z = 1; z <= side; ++z)
      for (size_t y = 1; y <= side; ++y) check(row(i, z, y), side);
}

static void put_each(const char* name, uint64_t id, size_t count, size_t values, const cairn_layout* layout) {
  start_writing(id);
  for (size_t i = 0; i < count; ++i)
    ok(cairn_put(transaction, keys[i], &data[i * values], values * 8, layout));
  finish(name);
}

static void get_each(const char* name, uint64_t id, size_t count, size_t values) {
  start_reading(id);
  for (size_t i = 0; i < count; ++i) ok(cairn_get(version, keys[i], 0, &back[i * values], values * 8));
  finish(name);
  check(0, count * values);
}

static void blocks(void) {
  put_each("bulk_write", 2, bulk_blocks, bulk_values, &(cairn_layout){CAIRN_F64, 3, {128, 256, 256}});
  get_each("bulk_read", 2, bulk_blocks, bulk_values);
  put_each("small_write", 3, small_blocks, small_values, &(cairn_layout){CAIRN_F64, 1, {small_values}});

  static cairn_read_request requests[small_blocks];
  start_reading(3);
  for (size_t i = 0; i < small_blocks; ++i)
    requests[i] = (cairn_read_request){keys[i], 0, &back[i * small_values], small_values * 8};
  ok(cairn_get_many_as(version, CAIRN_F64, requests, small_blocks));
  finish("small_read_many");
  check(0, small_blocks * small_values);

  cairn_queue* queue = NULL;
  start_reading(3);
  ok(cairn_open_queue(version, &queue));
  for (size_t n = 0; n < small_blocks; ++n) {
    const size_t i = n * 7919 % small_blocks;
    ok(cairn_queue_get(queue, keys[i], 0, &back[i * small_values], small_values * 8));
  }
  ok(cairn_queue_wait(queue));
  cairn_close_queue(queue);
  finish("small_read_queued");
  check(0, small_blocks * small_values);
  get_each("small_read_each", 3, small_blocks, small_values);
}

static const int64_t shape[] = {side, side, side}, strides[] = {held * held * 8, held * 8, 8};

static void sections(void) {
  start_writing(4);
  for (size_t i = 0; i < boxes; ++i) {
    const cairn_section inside = {&data[row(i, 1, 1)], CAIRN_F64, 3, shape, strides};
    ok(cairn_put_section(transaction, keys[i], &inside, false));
  }
  finish("section_write");

  static cairn_section_request requests[boxes];
  start_reading(4);
  for (size_t i = 0; i < boxes; ++i)
    requests[i] =
        (cairn_section_request){keys[i], 0, {&back[row(i, 1, 1)], CAIRN_F64, 3, shape, strides}, true};
  ok(cairn_get_sections(version, requests, boxes));
  finish("section_read");
  check_interiors();
}

static cairn_region_request box(int64_t i, double* values) {
  return (cairn_region_request){{3, {i * side, 0, 0}, {side, side, side}},
                                {&values[row(i, 1, 1)], CAIRN_F64, .strides = strides}};
}

static void arrays(void) {
  start_writing(5);
  for (int64_t i = 0; i < boxes; ++i) {
    const cairn_region_request ours = box(i, data);
    ok(cairn_put_box(transaction, "field", &ours.region, &ours.into));
  }
  finish("box_write");

  static cairn_region_request requests[boxes];
  cairn_array* array;
  start_reading(5);
  for (int64_t i = 0; i < boxes; ++i) requests[i] = box(i, back);
  ok(cairn_open_array(version, "field", &array));
  ok(cairn_read_many(array, requests, boxes, NULL));
  cairn_close_array(array);
  finish("box_read");
  check_interiors();
}

int main(int argc, char** argv) {
  FILE* file = argc == 2 ? fopen(argv[1], "rb") : NULL;
  if (!file) return 2;
  const size_t got = fread(data, 8, total, file);
  fclose(file);
  if (got != total) return 2;
  memset(back, 0, sizeof back);
  for (int i = 0; i < small_blocks; ++i) sprintf(keys[i], "block/%d", 1000000 + i);

  cairn_store* store;
  ok(cairn_connect(NULL, &store));
  ok(cairn_open_run(store, "interfaces", &run));
  start_writing(1);
  finish(NULL);
  blocks();
  sections();
  arrays();
  cairn_close_run(run);
  cairn_close_store(store);
}
