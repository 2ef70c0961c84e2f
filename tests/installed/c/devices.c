// Memory that only a copy function can reach.
#define _DEFAULT_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include "check.h"
#include "device.h"

static int copy(void* to, const void* from, size_t size, cairn_direction direction, void* status) {
  if (*(int*)status == 0) device_memcpy(to, from, size, direction == CAIRN_TO_DEVICE);
  return *(int*)status;
}

int main(void) {
  cairn_run* run = open_run("c-devices");
  double* field = (double*)device_allocate();
  double* inside = device_inside(field);
  for (int i = 0; i < 36; ++i) inside[i] = i;
  const cairn_box held = {2, {0, 0}, {6, 6}};
  const cairn_box box = {2, {1, 1}, {4, 4}};
  const cairn_cells cells = {field, CAIRN_F64, CAIRN_ORDER_C, &held};
  const cairn_section column = {field, CAIRN_F64, 1, (int64_t[]){6}, (int64_t[]){48}};
  int status = 0;
  int step = 7;

  cairn_transaction* transaction = begin(run, 1);
  OK(cairn_set_device(transaction, copy, &status));
  OK(cairn_put(transaction, "all", field, 36 * sizeof *field, NULL));
  OK(cairn_put_section(transaction, "column", &column, true));
  OK(cairn_put_box(transaction, "field", &box, &cells));
  OK(cairn_set_device(transaction, NULL, NULL));
  OK(cairn_put(transaction, "step", &step, sizeof step, NULL));
  commit(transaction);

  cairn_version* version = open_version(run, 1);
  cairn_version* on_device;
  cairn_array* array;
  OK(cairn_on_device(version, copy, &status, &on_device));
  OK(cairn_open_array(on_device, "field", &array));
  for (int i = 0; i < 36; ++i) inside[i] = -1;
  OK(cairn_read(array, &box, &cells, NULL));
  for (int i = 0; i < 36; ++i) CHECK(inside[i] == (i / 6 % 5 && i % 6 % 5 ? i : -1));
  OK(cairn_get_sections(on_device, &(cairn_section_request){"column", 0, column, true}, 1));
  CHECK(inside[30] == 30 && inside[31] == -1);
  OK(cairn_get(on_device, "all", 0, field, 36 * sizeof *field));
  for (int i = 0; i < 36; ++i) CHECK(inside[i] == i);
  step = 0;
  OK(cairn_get(version, "step", 0, &step, sizeof step));
  CHECK(step == 7);

  status = 700;
  FAILS(cairn_get(on_device, "all", 0, field, sizeof *field), CAIRN_STOPPED, "700");
  transaction = begin(run, 2);
  OK(cairn_set_device(transaction, copy, &status));
  FAILS(cairn_put(transaction, "all", field, sizeof *field, NULL), CAIRN_STOPPED, "700");
  FAILS(cairn_commit(transaction), CAIRN_ABORTED, "700");
  cairn_close_transaction(transaction);
  cairn_close_array(array);
  cairn_close_version(on_device);
  cairn_close_version(version);
  cairn_close_run(run);
}
