// Reads version 1, which fortran/languages.f90 wrote, and writes two more for it to read.
#include "check.h"

int main(void) {
  cairn_run* run = open_run("fortran-and-c");
  cairn_version* version = open_version(run, 1);

  // A block keeps its bytes, so a(3, 2) is a[2][3].
  int32_t block[2][3];
  cairn_layout layout;
  OK(cairn_stat(version, "block", NULL, &layout, NULL));
  CHECK(layout.type == CAIRN_I32 && layout.dimensions == 2 && layout.shape[0] == 2 && layout.shape[1] == 3);
  OK(cairn_get(version, "block", 0, block, sizeof block));
  CHECK(block[1][0] == 12 && block[0][2] == 31);

  // An array keeps its coordinates, so a(i, j) is the cell {i, j}.
  int32_t cells[3][2];
  cairn_array* array;
  OK(cairn_open_array(version, "array", &array));
  CHECK(cairn_describe_array(array)->order == CAIRN_ORDER_FORTRAN);
  OK(cairn_read(array, &(cairn_box){2, {1, 1}, {3, 2}}, &(cairn_cells){cells, CAIRN_I32}, NULL));
  CHECK(cells[0][1] == 12 && cells[2][0] == 31);
  cairn_close_array(array);
  cairn_close_version(version);

  const cairn_participant me = {sizeof me, .take_over = true};
  cairn_transaction* transaction;
  OK(cairn_begin(run, 2, &me, NULL, &transaction));
  OK(cairn_put(transaction, "unsigned", (uint32_t*)block, sizeof block,
               &(cairn_layout){CAIRN_U32, 2, {2, 3}}));
  OK(cairn_put(transaction, "untyped", (void*)block, sizeof block, NULL));
  OK(cairn_put_box(transaction, "array", &(cairn_box){2, {1, 1}, {3, 2}}, &(cairn_cells){cells, CAIRN_U32}));
  OK(cairn_put_box(transaction, "high", &(cairn_box){1, {1}, {1}},
                   &(cairn_cells){&(uint32_t){UINT32_MAX}, CAIRN_U32}));
  OK(cairn_put_box(transaction, "highest", &(cairn_box){1, {1}, {1}},
                   &(cairn_cells){&(uint64_t){UINT64_MAX}, CAIRN_U64}));
  commit(transaction);

  // An ID that Fortran's integers cannot hold.
  OK(cairn_begin(run, (UINT64_C(1) << 63) + 5, &me, NULL, &transaction));
  OK(cairn_put(transaction, "untyped", (void*)block, sizeof block, NULL));
  commit(transaction);
  cairn_close_run(run);
}
