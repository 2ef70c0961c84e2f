// The cases of ratios.py in C.
#include <cairn/cairn.h>

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static int64_t blocks, nz, ny, nx, values;
static double *data, *back;
static char (*keys)[32];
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

static void* memory(int64_t count, size_t each) {
  void* taken = malloc(count * each);
  if (!taken) exit(1);
  return taken;
}

/// Clears what it has checked.
static void check(int64_t from, int64_t count) {
  for (int64_t i = from; i < from + count; ++i) {
    if (data[i] != back[i]) ok(cairn_fail(CAIRN_CORRUPT, "wrong values"));
    back[i] = 0;
  }
}

static int64_t row(int64_t i, int64_t z, int64_t y) { return i * values + (z * ny + y) * nx + 1; }

static void check_interiors(void) {
  for (int64_t i = 0; i < blocks; ++i)
    for (int64_t z = 1; z < nz - 1; ++z)
      for (int64_t y = 1; y < ny - 1; ++y) check(row(i, z, y), nx - 2);
}

static void dense(void) {
  const cairn_layout layout = {CAIRN_F64, 3, {nz, ny, nx}};
  start_writing(2);
  for (int64_t i = 0; i < blocks; ++i)
    ok(cairn_put(transaction, keys[i], &data[i * values], values * 8, &layout));
  finish("put");

  start_reading(2);
  cairn_read_request* requests = memory(blocks, sizeof *requests);
  for (int64_t i = 0; i < blocks; ++i)
    requests[i] = (cairn_read_request){keys[i], 0, &back[i * values], values * 8};
  ok(cairn_get_many_as(version, CAIRN_F64, requests, blocks));
  free(requests);
  finish("get_many");
  check(0, blocks * values);

  start_reading(2);
  for (int64_t i = 0; i < blocks; ++i) ok(cairn_get(version, keys[i], 0, &back[i * values], values * 8));
  finish("get");
  check(0, blocks * values);
}

static void sections(const int64_t* shape, const int64_t* strides) {
  start_writing(3);
  for (int64_t i = 0; i < blocks; ++i) {
    const cairn_section inside = {&data[row(i, 1, 1)], CAIRN_F64, 3, shape, strides};
    ok(cairn_put_section(transaction, keys[i], &inside, false));
  }
  finish("put_section");

  start_reading(3);
  cairn_section_request* requests = memory(blocks, sizeof *requests);
  for (int64_t i = 0; i < blocks; ++i)
    requests[i] =
        (cairn_section_request){keys[i], 0, {&back[row(i, 1, 1)], CAIRN_F64, 3, shape, strides}, true};
  ok(cairn_get_sections(version, requests, blocks));
  free(requests);
  finish("get_sections");
  check_interiors();
}

static cairn_region_request box(int64_t i, double* cells, const int64_t* strides) {
  return (cairn_region_request){{3, {i * (nz - 2), 0, 0}, {nz - 2, ny - 2, nx - 2}},
                                {&cells[row(i, 1, 1)], CAIRN_F64, .strides = strides}};
}

static void boxes(const int64_t* strides) {
  start_writing(4);
  for (int64_t i = 0; i < blocks; ++i) {
    const cairn_region_request ours = box(i, data, strides);
    ok(cairn_put_box(transaction, "field", &ours.region, &ours.into));
  }
  finish("put_box");

  cairn_array* array;
  start_reading(4);
  cairn_region_request* requests = memory(blocks, sizeof *requests);
  for (int64_t i = 0; i < blocks; ++i) requests[i] = box(i, back, strides);
  ok(cairn_open_array(version, "field", &array));
  ok(cairn_read_many(array, requests, blocks, NULL));
  cairn_close_array(array);
  free(requests);
  finish("read_boxes");
  check_interiors();
}

int main(int argc, char** argv) {
  if (argc != 7) return 2;
  int64_t* numbers[] = {&blocks, &nz, &ny, &nx};
  for (int i = 0; i < 4; ++i) *numbers[i] = strtoll(argv[3 + i], NULL, 10);
  values = nz * ny * nx;
  data = memory(blocks, values * 8);
  back = memory(blocks, values * 8);
  keys = memory(blocks, sizeof *keys);
  FILE* file = fopen(argv[2], "rb");
  if (!file) return 2;
  const int64_t got = (int64_t)fread(data, values * 8, blocks, file);
  fclose(file);
  if (got != blocks) return 2;
  memset(back, 1, blocks * values * 8);
  for (int i = 0; i < blocks; ++i) sprintf(keys[i], "block/%d", 1000000 + i);

  cairn_store* store;
  ok(cairn_connect(NULL, &store));
  ok(cairn_open_run(store, argv[1], &run));
  start_writing(1);
  finish(NULL);
  const int64_t shape[] = {nz - 2, ny - 2, nx - 2}, strides[] = {ny * nx * 8, nx * 8, 8};
  dense();
  sections(shape, strides);
  boxes(strides);
  cairn_close_run(run);
  cairn_close_store(store);
}
