// No call takes one type's bytes for another's. This is both C and C++. An argument names another run.
#include "check.h"

int main(int count, char** words) {
  char name[64];
  snprintf(name, sizeof name, "c-types-%s", count > 1 ? words[1] : "gcc");
  cairn_run* run = open_run(name);
  double doubles[64], cube[4][4][4];
  float floats[64], planes[2][4][8];
  int64_t integers[64];
  long double wide[32];
  for (int i = 0; i < 64; ++i) doubles[i] = 1.5;
  cairn_layout layout;
  memset(&layout, 0, sizeof layout);
  layout.type = CAIRN_F64;

  cairn_transaction* transaction = begin(run, 1);
  FAILS(cairn_put(transaction, "wrong", floats, sizeof floats, &layout), CAIRN_INVALID, "holds f32");
  OK(cairn_put(transaction, "stated", doubles, sizeof doubles, &layout));
  OK(cairn_put(transaction, "seen", doubles, sizeof doubles, NULL));
  OK(cairn_put_borrowed(transaction, "borrowed", doubles, sizeof doubles, NULL));
  for (int i = 0; i < 32; ++i) wide[i] = i / 3.0L;
  OK(cairn_put(transaction, "wide", wide, sizeof wide, NULL));
  __extension__ double _Complex waves[2] = {1, 2};
  bool flags[2] = {true, false};
  OK(cairn_put(transaction, "waves", waves, sizeof waves, NULL));
  OK(cairn_put(transaction, "flags", flags, sizeof flags, NULL));
  const cairn_box numbers = {1, {0}, {2}}, reals = {1, {0}, {4}};
  const cairn_cells whole = {waves, CAIRN_ELEMENT_OF(waves)}, parts = {waves, CAIRN_TYPE_OF(waves)};
  CHECK(whole.type == CAIRN_C128 && parts.type == CAIRN_F64 && CAIRN_TYPE_OF(flags) == CAIRN_BYTES);
  OK(cairn_put_box(transaction, "numbers", &numbers, &whole));
  OK(cairn_put_box(transaction, "reals", &reals, &parts));
  commit(transaction);

  cairn_version* version = open_version(run, 1);
  const char* keys[] = {"stated", "seen", "borrowed"};
  for (int i = 0; i < 3; ++i) {
    FAILS(cairn_get(version, keys[i], 0, floats, sizeof floats), CAIRN_INVALID, "not 32-bit reals");
    FAILS(cairn_get(version, keys[i], 0, planes, sizeof planes), CAIRN_INVALID, "not 32-bit reals");
    FAILS(cairn_get(version, keys[i], 0, integers, sizeof integers), CAIRN_INVALID, "not 64-bit integers");
    FAILS(cairn_get(version, keys[i], 0, wide, sizeof wide), CAIRN_INVALID, "holds 64-bit reals, not");
#ifdef __x86_64__
    __extension__ __float128 quad;
    FAILS(cairn_get(version, keys[i], 0, &quad, sizeof quad), CAIRN_INVALID, "not 128-bit reals");
    FAILS(cairn_get(version, "wide", 0, &quad, sizeof quad), CAIRN_INVALID, "holds 80-bit reals");
#endif
    cairn_read_request request = {keys[i], 0, floats, sizeof floats};
    FAILS(cairn_get_many(version, &request, 1), CAIRN_INVALID, "cairn_get_many_as");
    FAILS(cairn_get_many_as(version, CAIRN_TYPE_OF(floats), &request, 1), CAIRN_INVALID, "not 32-bit reals");

    memset(cube, 0, sizeof cube);
    int planes_read = 0;
    OK(cairn_get(version, keys[i], 0, cube + planes_read++, sizeof cube[0]));
    CHECK(planes_read == 1 && cube[0][3][3] == 1.5 && cube[1][0][0] == 0);
    OK(cairn_get(version, keys[i], 0, (void*)integers, sizeof integers));
    CHECK(integers[63] == 0x3ff8000000000000);
  }
  FAILS(cairn_get(version, "wide", 0, doubles, sizeof doubles), CAIRN_INVALID, "not 64-bit reals");
  OK(cairn_get(version, "wide", sizeof wide[0], wide, sizeof wide[0]));
  CHECK(wide[0] == 1 / 3.0L);
  bool found = false;
  OK(cairn_stat(version, "waves", NULL, &layout, &found));
  CHECK(layout.type == CAIRN_C128);
  OK(cairn_stat(version, "flags", NULL, &layout, &found));
  CHECK(layout.type == CAIRN_BOOL);
  OK(cairn_get(version, "waves", 0, doubles, sizeof waves));
  CHECK(doubles[2] == 2 && doubles[3] == 0);
  cairn_close_version(version);
  cairn_close_run(run);
}
