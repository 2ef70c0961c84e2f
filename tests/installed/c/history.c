// A job that starts afresh on a run with checkpoints is stopped, unless it asks for that.
#include "check.h"

static const uint64_t* from;

static cairn_code save(const char* name, const char* job, int64_t step, cairn_history_mode history) {
  const cairn_participant me = {sizeof me, .job = job, .take_over = true};
  const cairn_write_options options = {sizeof options, .step = &step, .history = history, .from = from};
  cairn_run* run = open_run(name);
  cairn_transaction* transaction;
  const cairn_code code = cairn_begin_next(run, &me, &options, &transaction);
  if (code == CAIRN_OK) commit(transaction);
  cairn_close_run(run);
  return code;
}

int main(void) {
  OK(save("c-history", "real", 1000, CAIRN_HISTORY_CHECK));
  FAILS(save("c-history", "fresh", 10, CAIRN_HISTORY_CHECK), CAIRN_REFUSED, "second history");
  FAILS(save("c-history", "fresh", 2000, CAIRN_HISTORY_CHECK), CAIRN_REFUSED, "neither saved nor read");
  FAILS(save("c-history", "fresh", 10, CAIRN_HISTORY_TRUST), CAIRN_REFUSED, "step 1000");
  FAILS(save("c-history", "fresh", 10, 4), CAIRN_INVALID, "CAIRN_HISTORY_");
  FAILS(save("c-history/", "fresh", 10, CAIRN_HISTORY_CHECK), CAIRN_REFUSED, "how it is typed");
  OK(save("c-history", "real", 2000, CAIRN_HISTORY_CHECK));
  OK(save("c-history", "resumed", 3000, CAIRN_HISTORY_TRUST));
  FAILS(save("c-history", "fresh", 10, CAIRN_HISTORY_BRANCH), CAIRN_REFUSED, "afresh");
  OK(save("c-history", "fresh", 10, CAIRN_HISTORY_AFRESH));
  OK(save("c-history", "fresh", 20, CAIRN_HISTORY_CHECK));

  cairn_run* run = open_run("c-history");
  const cairn_version_list* list;
  OK(cairn_list_versions(run, &list));
  CHECK(list->count == 5 && list->versions[2]->abandoned && *list->versions[2]->parent == 2);
  CHECK(list->versions[3]->parent == NULL && !list->versions[3]->abandoned &&
        *list->versions[4]->parent == 4);
  cairn_free(list);

  from = &(const uint64_t){2};
  FAILS(save("c-history", "back", 2500, CAIRN_HISTORY_CHECK), CAIRN_REFUSED, "named version 2");
  OK(save("c-history", "back", 2500, CAIRN_HISTORY_BRANCH));
  OK(cairn_list_versions(run, &list));
  CHECK(*list->versions[5]->parent == 2 && list->versions[4]->abandoned);
  cairn_free(list);
  cairn_close_run(run);
  return 0;
}
