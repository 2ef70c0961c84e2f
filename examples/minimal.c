// Saves a version every 10 steps. Run it again, and it goes on from the newest that is not marked unfit.
#include <cairn/cairn.h>

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

static void check(cairn_code code) {
  if (code == CAIRN_OK) return;
  fprintf(stderr, "%s\n", cairn_error());
  exit(1);
}

int main(void) {
  cairn_store* store;
  cairn_run* run;
  check(cairn_connect(NULL, &store));  // $CAIRN_CONFIG names the cluster.
  check(cairn_open_run(store, "minimal-c", &run));

  static double heat[64 * 64];
  for (int i = 0; i < 64 * 64; ++i) heat[i] = 1000;
  int64_t step = 0;
  cairn_version* saved;
  check(cairn_restart(run, NULL, &saved));
  if (saved) {  // NULL only if there surely is none.
    check(cairn_get(saved, "heat", 0, heat, sizeof heat));
    const cairn_version_info* info = cairn_describe_version(saved);
    step = info->step ? *info->step : (int64_t)info->version;
    cairn_close_version(saved);
  }

  for (const int64_t end = step + 30; step < end;) {
    for (int i = 0; i < 64 * 64; ++i) heat[i] *= 0.99;
    if (++step % 10 != 0) continue;
    cairn_transaction* transaction;
    const cairn_write_options options = {.struct_size = sizeof options, .step = &step};
    const cairn_layout layout = {CAIRN_F64, 2, {64, 64}};
    cairn_code code = cairn_begin_next(run, NULL, &options, &transaction);  // The store chooses the ID.
    if (code == CAIRN_OK) code = cairn_put(transaction, "heat", heat, sizeof heat, &layout);
    if (code == CAIRN_OK) code = cairn_commit(transaction);
    // The next checkpoint makes up for this one, unless there is none or another job has taken the run.
    if (step == end || code == CAIRN_REFUSED) check(code);
    if (code != CAIRN_OK) fprintf(stderr, "not saved: %s\n", cairn_error());
    if (code == CAIRN_OK) printf("saved step %" PRId64 " at %.3f K\n", step, heat[0]);
    cairn_close_transaction(transaction);
  }
  cairn_close_run(run);
  cairn_close_store(store);
}
