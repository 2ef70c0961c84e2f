// Blocks in every way that they can be put and read.
#include "check.h"

static int count_up(void* into, size_t capacity, size_t* filled, void* user) {
  size_t* sent = user;
  *filled = capacity < 300000 - *sent ? capacity : 300000 - *sent;
  for (size_t i = 0; i < *filled; ++i) ((unsigned char*)into)[i] = (*sent)++ % 251;
  return 0;
}

static int expect_count(const void* data, size_t size, void* user) {
  size_t* seen = user;
  for (size_t i = 0; i < size; ++i) CHECK(((const unsigned char*)data)[i] == (*seen)++ % 251);
  return 0;
}

static int note_key(const char* key, uint64_t size, const cairn_layout* layout, void* user) {
  char* notes = user;
  sprintf(notes + strlen(notes), "%s:%d:%d ", key, (int)size, (int)layout->dimensions);
  return same(key, "a/stop");
}

static void plain_blocks(const cairn_run* run) {
  int32_t grid[2][3] = {{1, 2, 3}, {4, 5, 6}};
  size_t sent = 0;
  cairn_transaction* transaction = begin(run, 1);
  OK(cairn_put(transaction, "a/grid", grid, sizeof grid, &(cairn_layout){CAIRN_I32, 2, {2, 3}}));
  grid[0][0] = -1;
  OK(cairn_put(transaction, "a/stop", NULL, 0, NULL));
  OK(cairn_put_borrowed(transaction, "b/text", "borrowed", 8, NULL));
  OK(cairn_put_stream(transaction, "c", count_up, &sent, NULL));
  OK(cairn_commit(transaction));
  cairn_write_stats stats = {sizeof stats};
  OK(cairn_stats(transaction, &stats));
  CHECK(stats.bytes == 300032 && stats.stored_bytes > 0 && stats.stored_bytes < stats.bytes);
  CHECK(stats.finished_ns > INT64_C(1600000000000000000));
  cairn_close_transaction(transaction);

  cairn_version* version = open_version(run, 1);
  uint64_t size = 1;
  cairn_layout layout;
  bool found = false;
  OK(cairn_stat(version, "a/grid", &size, &layout, NULL));
  CHECK(size == 24 && layout.type == CAIRN_I32 && layout.dimensions == 2 && layout.shape[1] == 3);
  OK(cairn_stat(version, "a/stop", &size, NULL, &found));
  CHECK(found && size == 0);
  OK(cairn_get(version, "a/stop", 0, NULL, 0));
  OK(cairn_stat(version, "absent", NULL, NULL, &found));
  CHECK(!found);
  FAILS(cairn_stat(version, "absent", NULL, NULL, NULL), CAIRN_NOT_FOUND, "absent");

  char text[4] = "";
  const cairn_read_request requests[] = {{"b/text", 2, text, 3}, {"a/grid", 0, grid, sizeof grid}};
  OK(cairn_get_many_as(version, CAIRN_BYTES, requests, 2));
  CHECK(same(text, "rro") && grid[0][0] == 1 && grid[1][2] == 6);
  FAILS(cairn_get(version, "b/text", 6, text, 3), CAIRN_INVALID, "pass the end");

  size_t seen = 7;
  OK(cairn_stream(version, "c", 7, &(uint64_t){1000}, expect_count, &seen));
  CHECK(seen == 1007);
  OK(cairn_stream(version, "c", 1007, NULL, expect_count, &seen));
  CHECK(seen == 300000);

  char notes[100] = "";
  OK(cairn_list_blocks(version, "b/", note_key, notes));
  FAILS(cairn_list_blocks(version, NULL, note_key, notes), CAIRN_STOPPED, "callback");
  CHECK(same(notes, "b/text:8:0 a/grid:24:2 a/stop:0:0 "));
  cairn_close_version(version);
}

static void bases(const cairn_run* run) {
  cairn_transaction* transaction = begin_on(run, 2, 1);
  OK(cairn_erase(transaction, "a/stop"));
  OK(cairn_put(transaction, "c", "new", 3, NULL));
  commit(transaction);

  cairn_version* version = open_version(run, 2);
  char notes[100] = "";
  OK(cairn_list_blocks(version, "", note_key, notes));
  CHECK(same(notes, "a/grid:24:2 b/text:8:0 c:3:0 ") && *cairn_describe_version(version)->base == 1);
  cairn_close_version(version);
}

/// Saves every `step`th element of the rows' interiors, last row first, and reads them back to where they
/// were.
static void section(const cairn_run* run, uint64_t id, int64_t planes, int64_t width, int64_t step) {
  const int64_t row = width * step + 2;
  const int64_t total = planes * 5 * row;
  uint32_t* field = malloc(total * 4);
  uint32_t* dense = malloc(planes * 3 * width * 4);
  CHECK(field && dense);
  for (int64_t i = 0; i < total; ++i) field[i] = i + 1;
  const int64_t shape[] = {planes, 3, width};
  const int64_t strides[] = {5 * row * 4, -row * 4, step * 4};
  const cairn_section inside = {field + 3 * row + 1, CAIRN_U32, 3, shape, strides};
  cairn_transaction* transaction = begin(run, id);
  OK(cairn_put_section(transaction, "field", &inside, true));
  commit(transaction);

  cairn_version* version = open_version(run, id);
  memset(field, 0, total * 4);
  cairn_section_request requests[] = {{"field", 0, inside, true},
                                      {"field", 0, {dense, CAIRN_I32, 3, shape}, true}};
  OK(cairn_get_sections(version, requests, 2));
  for (int64_t i = 0; i < total; ++i) {
    const int64_t x = i % row - 1, y = i / row % 5, z = i / row / 5;
    const bool saved = y >= 1 && y <= 3 && x >= 0 && x < width * step && x % step == 0;
    CHECK(field[i] == (saved ? i + 1 : 0));
    if (saved) CHECK(dense[(z * 3 + 3 - y) * width + x / step] == i + 1);
  }

  requests[0].into.type = CAIRN_F32;
  FAILS(cairn_get_sections(version, requests, 1), CAIRN_INVALID, "32-bit integers, not 32-bit reals");
  requests[0].into = inside;
  requests[0].into.shape = (int64_t[]){planes - 1, 3, width};
  FAILS(cairn_get_sections(version, requests, 1), CAIRN_INVALID, "but the read is of");
  requests[0].whole = false;
  requests[0].offset = 1;
  FAILS(cairn_get_sections(version, requests, 1), CAIRN_INVALID, "inside an element");
  requests[0].offset = 3 * width * 4;
  OK(cairn_get_sections(version, requests, 1));
  CHECK(field[3 * row + 1] == 8 * row + 2);
  cairn_close_version(version);
  free(field);
  free(dense);
}

/// Rows of 3 bytes make frames that end inside the reader's elements.
static void bytes_into_a_section(const cairn_run* run) {
  enum { count = 120000 };
  static uint64_t saved[count], back[count];
  for (size_t i = 0; i < count; ++i) saved[i] = i * UINT64_C(0x0101010101010101);
  cairn_transaction* transaction = begin(run, 20);
  OK(cairn_put(transaction, "k", (void*)saved, sizeof saved,
               &(cairn_layout){CAIRN_BYTES, 2, {sizeof saved / 3, 3}}));
  commit(transaction);

  cairn_version* version = open_version(run, 20);
  const cairn_section backwards = {&back[count - 1], CAIRN_U64, 1, (int64_t[]){count}, (int64_t[]){-8}};
  OK(cairn_get_sections(version, &(cairn_section_request){"k", 0, backwards, true}, 1));
  for (size_t i = 0; i < count; ++i) CHECK(back[count - 1 - i] == saved[i]);
  cairn_close_version(version);
}

static void queued_gets(const cairn_run* run) {
  cairn_version* version = open_version(run, 1);
  cairn_queue* queue = NULL;
  FAILS(cairn_queue_wait(queue), CAIRN_INVALID, "the queue is not open");
  OK(cairn_open_queue(version, &queue));
  cairn_close_version(version);

  float wrong[6];
  OK(cairn_queue_get(queue, "a/grid", 0, wrong, sizeof wrong));
  FAILS(cairn_queue_wait(queue), CAIRN_INVALID, "32-bit integers");
  int32_t row[3] = {0};
  char text[4] = "";
  OK(cairn_queue_get(queue, "b/text", 2, text, 3));
  OK(cairn_queue_get(queue, "a/grid", sizeof row, row, sizeof row));
  CHECK(row[0] == 0);
  OK(cairn_queue_wait(queue));
  CHECK(same(text, "rro") && row[0] == 4 && row[2] == 6);
  cairn_close_queue(queue);
}

int main(void) {
  cairn_run* run = open_run("c-blocks");
  plain_blocks(run);
  queued_gets(run);
  bases(run);
  section(run, 10, 2, 1, 1);
  section(run, 11, 7, 13, 2);
  section(run, 12, 900, 1001, 1);  // With rows that straddle frames.
  section(run, 13, 900, 1001, 2);
  bytes_into_a_section(run);
  cairn_close_run(run);
}
