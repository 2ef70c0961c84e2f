// Arrays in a global index space.
#include "check.h"

static double value_at(int64_t i, int64_t j) { return 100.0 * (double)i + (double)j; }

static int count_cells(const cairn_box* box, void* user) {
  *(int64_t*)user += box->count[0] * box->count[1];
  return 0;
}

static int note_array(const cairn_array_info* array, void* user) {
  char* notes = user;
  sprintf(notes + strlen(notes), "%s:%d ", array->name, (int)array->type);
  return 0;
}

/// Rows -2 to 1 come from C order with ghost cells, and rows 2 to 5 from Fortran order. Columns are 0 to 2.
static void write_boxes(const cairn_run* run) {
  double ghosted[6][5];
  double columns[3][4];
  for (int i = 0; i < 6; ++i)
    for (int j = 0; j < 5; ++j) ghosted[i][j] = value_at(i - 3, j - 1);
  for (int i = 0; i < 4; ++i)
    for (int j = 0; j < 3; ++j) columns[j][i] = value_at(i + 2, j);

  const cairn_box upper = {2, {-2, 0}, {4, 3}}, lower = {2, {2, 0}, {4, 3}}, held = {2, {-3, -1}, {6, 5}};
  cairn_transaction* transaction = begin(run, 1);
  FAILS(cairn_put_box(transaction, "rho", &lower, &(cairn_cells){ghosted, CAIRN_F64, .held = &held}),
        CAIRN_INVALID, "");
  FAILS(cairn_put_box(transaction, "rho", &(cairn_box){9}, &(cairn_cells){ghosted, CAIRN_F64}), CAIRN_INVALID,
        "9 dimensions");
  FAILS(cairn_put_box(transaction, "rho", &lower, &(cairn_cells){ghosted, CAIRN_F64, 2}), CAIRN_INVALID,
        "order");
  OK(cairn_put_box(transaction, "rho", &upper, &(cairn_cells){ghosted, CAIRN_F64, .held = &held}));
  OK(cairn_put_box(transaction, "rho", &lower, &(cairn_cells){columns, CAIRN_F64, CAIRN_ORDER_FORTRAN}));
  OK(cairn_put_box(transaction, "tag", &(cairn_box){1, {0}, {2}},
                   &(cairn_cells){(int8_t[]){7, 8}, CAIRN_I8}));
  commit(transaction);

  transaction = begin_on(run, 2, 1);
  OK(cairn_erase_box(transaction, "rho", &lower));
  OK(cairn_erase_array(transaction, "tag"));
  commit(transaction);
}

static void read_regions(const cairn_array* array) {
  double plane[8][3];
  OK(cairn_read(array, &cairn_describe_array(array)->bounds, &(cairn_cells){plane, CAIRN_F64}, NULL));
  for (int i = 0; i < 8; ++i)
    for (int j = 0; j < 3; ++j) CHECK(plane[i][j] == value_at(i - 2, j));

  double backwards[3] = {0}, edge[2] = {-1, -1};
  const cairn_region_request requests[] = {
      {{2, {1, 1}, {3, 1}}, {&backwards[2], CAIRN_F64, .strides = (int64_t[]){-8, 8}}},
      {{2, {5, 2}, {2, 1}}, {edge, CAIRN_F64}}};
  const cairn_gaps* gaps;
  OK(cairn_read_many(array, requests, 2, &gaps));
  CHECK(backwards[0] == 301 && backwards[2] == 101 && edge[0] == 502 && edge[1] == -1);
  CHECK(gaps->count == 1 && gaps->requests[0] == 1 && gaps->boxes[0].start[0] == 6);
  cairn_free(gaps);
  FAILS(cairn_read_many(array, requests, 2, NULL), CAIRN_NOT_FOUND, "[6, 2]");
  FAILS(cairn_read(array, &requests[1].region, &(cairn_cells){edge, CAIRN_F32}, &gaps), CAIRN_INVALID, "rho");
  CHECK(gaps == NULL);

  int64_t cells = 0;
  OK(cairn_list_boxes(array, NULL, count_cells, &cells));
  OK(cairn_list_boxes(array, &requests[1].region, count_cells, &cells));
  CHECK(cells == 24 + 12);
}

int main(void) {
  cairn_run* run = open_run("c-arrays");
  write_boxes(run);

  char notes[100] = "";
  cairn_array* array;
  cairn_version* version = open_version(run, 2);
  OK(cairn_list_arrays(version, NULL, note_array, notes));
  FAILS(cairn_open_array(version, "tag", &array), CAIRN_NOT_FOUND, "tag");
  cairn_close_version(version);
  version = open_version(run, 1);
  OK(cairn_list_arrays(version, "t", note_array, notes));
  CHECK(same(notes, "rho:10 tag:1 "));
  OK(cairn_open_array(version, "rho", &array));
  cairn_close_version(version);
  CHECK(same(cairn_describe_array(array)->name, "rho"));
  read_regions(array);
  cairn_close_array(array);

  const cairn_sample_list* history;
  OK(cairn_history(run, "rho", 2, (int64_t[]){3, 1}, 0, UINT64_MAX, &history));
  const cairn_sample* first = history->samples[0];
  CHECK(history->count == 2 && first->covered && first->value == 301 && *(const double*)first->cell == 301);
  CHECK(first->type == CAIRN_F64 && !history->samples[1]->covered &&
        history->samples[1]->version->version == 2);
  cairn_free(history);
  FAILS(cairn_history(run, "roh", 2, (int64_t[]){3, 1}, 0, UINT64_MAX, &history), CAIRN_NOT_FOUND, "roh");

  const cairn_series* series;
  const cairn_box regions[] = {{2, {2, 0}, {2, 2}}, {2, {99, 0}, {1, 1}}};
  double wide[10];
  OK(cairn_history_many(run, "rho", regions, 2, CAIRN_ORDER_FORTRAN, 0, UINT64_MAX, &series));
  CHECK(series->count == 2 && series->cells == 5 && series->type == CAIRN_F64 &&
        series->versions[1]->version == 2);
  CHECK(series->covered[3] && !series->covered[4] && !series->covered[5 + 3]);
  OK(cairn_series_as_doubles(series, wide));
  CHECK(((const double*)series->values)[1] == 300 && wide[2] == 201 && wide[3] == 301);
  cairn_free(series);
  FAILS(cairn_history_many(run, "rho", NULL, 2, CAIRN_ORDER_C, 0, UINT64_MAX, &series), CAIRN_INVALID,
        "regions");
  cairn_close_run(run);
}
