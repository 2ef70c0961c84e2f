// Two blocks over 2 GiB from one rank. They are mostly zeros, which cost the cluster almost nothing.
#include "check.h"

static const size_t size = ((size_t)1 << 31) + 12345;
static const size_t spacing = 1000003;

static void mark(unsigned char* bytes, int seed) {
  for (size_t at = size - 1; at < size; at -= spacing) bytes[at] = 1 + (at + seed) % 255;
}

/// Leaves the bytes all zero, as they must be but for the marks.
static void expect_marks(unsigned char* bytes, int seed) {
  for (size_t at = size - 1; at < size; at -= spacing) {
    CHECK(bytes[at] == 1 + (at + seed) % 255);
    bytes[at] = 0;
  }
  CHECK(bytes[0] == 0 && memcmp(bytes, bytes + 1, size - 1) == 0);
}

int main(void) {
  unsigned char* bytes = calloc(size, 1);
  CHECK(bytes != NULL);
  cairn_run* run = open_run("c-large");
  cairn_transaction* transaction = begin(run, 1);
  mark(bytes, 1);
  OK(cairn_put(transaction, "copied", bytes, size, NULL));
  mark(bytes, 2);
  OK(cairn_put_borrowed(transaction, "borrowed", bytes, size, NULL));
  commit(transaction);

  cairn_version* version = open_version(run, 1);
  CHECK(cairn_describe_version(version)->bytes == 2 * size);
  OK(cairn_get(version, "copied", 0, bytes, size));
  expect_marks(bytes, 1);
  OK(cairn_get_many(version, &(cairn_read_request){"borrowed", 0, bytes, size}, 1));
  expect_marks(bytes, 2);
  cairn_close_version(version);
  cairn_close_run(run);
  free(bytes);
}
