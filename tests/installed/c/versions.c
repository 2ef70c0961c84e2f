// The life of versions: ranks, commits, marks, tiers and pruning.
#include "check.h"

static void two_ranks(const cairn_run* run) {
  const cairn_attribute attributes[] = {{"solver", "ppm"}, {"code", "v2"}};
  const cairn_write_options options = {sizeof options, .step = &(int64_t){-7}, .time = &(double){0.5},
                                       .attribute_count = 2, .attributes = attributes};
  cairn_participant me = {sizeof me, 0, 1, "job-1"};
  cairn_version* version;
  OK(cairn_restart(run, &me, &version));
  CHECK(version == NULL);
  me.ranks = 2;

  cairn_run* other = open_run("c-versions");
  cairn_transaction *first, *second;
  OK(cairn_begin(run, 1, &me, &options, &first));
  me.rank = 1;
  OK(cairn_begin(other, 1, &me, NULL, &second));
  char text[] = "before";
  bool ready = true;
  OK(cairn_put(first, "text", text, sizeof text, NULL));
  FAILS(cairn_commit_ready(first, 0, &ready), CAIRN_INVALID, "cairn_commit_async");
  OK(cairn_commit_async(first));
  text[0] = 'X';
  OK(cairn_commit_ready(first, 20, &ready));
  CHECK(!ready);
  commit(second);
  OK(cairn_commit_ready(first, CAIRN_FOREVER, &ready));
  CHECK(ready);
  FAILS(cairn_abort(first, NULL), CAIRN_REFUSED, "already committed");
  commit(first);
  const cairn_participant stranger = {sizeof stranger, 0, 1, "job-2"};
  FAILS(cairn_begin(other, 2, &stranger, NULL, &second), CAIRN_REFUSED, "job-1");
  OK(cairn_peek(other, &stranger, &version));
  CHECK(cairn_describe_version(version)->version == 1);
  cairn_close_version(version);
  cairn_close_run(other);

  const cairn_participant heir = {sizeof heir, .take_over = true};
  OK(cairn_restart(run, &heir, &version));
  const cairn_version_info* info = cairn_describe_version(version);
  CHECK(info->version == 1 && info->ranks == 2 && info->blocks == 1 && info->bytes == 7);
  CHECK(*info->step == -7 && *info->time == 0.5 && !info->base && same(info->job, "job-1"));
  CHECK(info->attribute_count == 2 && same(info->attributes[1].name, "solver"));
  CHECK(same(info->attributes[1].value, "ppm"));
  uint64_t stepped = 0;
  bool has_step = true;
  CHECK(cairn_at_step(run, -7, &stepped, NULL) == CAIRN_OK && stepped == 1);
  CHECK(cairn_at_step(run, 7, &stepped, &has_step) == CAIRN_OK && !has_step);
  FAILS(cairn_at_step(run, 7, &stepped, NULL), CAIRN_NOT_FOUND, "nearest step is -7");
  OK(cairn_get(version, "text", 0, text, sizeof text));
  CHECK(same(text, "before"));
  cairn_close_version(version);
}

static void aborts(const cairn_run* run) {
  cairn_transaction* transaction = begin(run, 2);
  OK(cairn_abort(transaction, "a bad step"));
  FAILS(cairn_commit(transaction), CAIRN_ABORTED, "a bad step");
  cairn_close_transaction(transaction);

  cairn_participant me = {sizeof me, .attempt = 1};
  OK(cairn_begin(run, 2, &me, NULL, &transaction));
  OK(cairn_abort_version(run, 2, "by the operator"));
  FAILS(cairn_commit(transaction), CAIRN_ABORTED, "by the operator");
  cairn_close_transaction(transaction);
  const cairn_version_info* info;
  OK(cairn_outcome(run, 2, NULL, &me.attempt, &info));
  CHECK(info->state == CAIRN_STATE_ABORTED && info->attempt == 1 && strstr(info->reason, "operator"));
  cairn_free(info);

  me.attempt = 2;
  OK(cairn_begin(run, 2, &me, NULL, &transaction));
  FAILS(cairn_commit(transaction), CAIRN_ABORTED, "no data");
  cairn_close_transaction(transaction);

  me.attempt = 3;
  const cairn_write_options options = {sizeof options, .allow_empty = 1};
  OK(cairn_begin(run, 2, &me, &options, &transaction));
  commit(transaction);
}

static cairn_code commit_two(const cairn_run* run, uint64_t id, const char* second_grid, size_t struct_size) {
  cairn_transaction* ranks[2] = {NULL, NULL};
  cairn_code code = CAIRN_OK;
  for (uint32_t rank = 0; rank < 2 && code == CAIRN_OK; ++rank) {
    const cairn_attribute agreed[] = {{"code", "v2"}, {"grid", rank == 0 ? "64" : second_grid}};
    const cairn_write_options options = {struct_size, .agreed_count = 2, .agreed = agreed};
    const cairn_participant me = {sizeof me, rank, 2, "job"};
    code = cairn_begin(run, id, &me, &options, &ranks[rank]);
    if (code == CAIRN_OK) code = cairn_commit_async(ranks[rank]);
  }
  if (code == CAIRN_OK) code = cairn_commit(ranks[1]);
  CHECK(cairn_commit(ranks[0]) == code);
  cairn_close_transaction(ranks[0]);
  cairn_close_transaction(ranks[1]);
  return code;
}

static void agreed_facts(void) {
  cairn_run* run = open_run("c-agreed");
  OK(commit_two(run, 1, "64", sizeof(cairn_write_options)));
  FAILS(commit_two(run, 2, "32", sizeof(cairn_write_options)), CAIRN_ABORTED, "grid");
  // What lies beyond an older program's struct is not read.
  OK(commit_two(run, 3, "32", offsetof(cairn_write_options, agreed_count)));
  cairn_transaction* transaction;
  const cairn_write_options options = {sizeof options, .agreed_count = 1};
  FAILS(cairn_begin(run, 4, NULL, &options, &transaction), CAIRN_INVALID, "agreed facts");
  cairn_close_run(run);
}

static void marks_and_tiers(const cairn_run* run) {
  uint64_t id = 0;
  bool found = true;
  OK(cairn_mark_unfit(run, 2, true));
  OK(cairn_mark_pinned(run, 1, true));
  CHECK(cairn_newest(run, &id, NULL) == CAIRN_OK && id == 2);
  CHECK(cairn_newest_fit(run, &id, NULL) == CAIRN_OK && id == 1);
  CHECK(cairn_wait_next(run, &id, CAIRN_FOREVER, &id, NULL) == CAIRN_OK && id == 2);
  CHECK(cairn_wait_next(run, &id, 10, &id, &found) == CAIRN_OK && !found);

  OK(cairn_persist(run, 1, CAIRN_FOREVER, NULL));
  OK(cairn_evict(run, 1));
  const cairn_version_list* list;
  OK(cairn_list_versions(run, &list));
  const cairn_version_info* first = list->versions[0];
  CHECK(list->count == 2 && first->state == CAIRN_STATE_PERSISTED && first->pinned && !first->buffered);
  CHECK(first->times->opened_ms > 0 && first->times->persisted_ms >= first->times->decided_ms);
  CHECK(!first->unfit && list->versions[1]->unfit);
  cairn_free(list);
  OK(cairn_stage(run, 1));
  OK(cairn_list_versions(run, &list));
  CHECK(list->versions[0]->buffered);
  cairn_free(list);

  cairn_verify_report report = {sizeof report};
  OK(cairn_verify(run, 1, &report));
  CHECK(report.segments > 0 && report.bad_archive_segments == 0 && report.unreadable_segments == 0);
}

static void pruning(const cairn_run* run) {
  const cairn_write_options options = {sizeof options, .allow_empty = 1};
  cairn_transaction* empty;
  OK(cairn_begin(run, 3, NULL, &options, &empty));
  commit(empty);
  OK(cairn_persist(run, 2, CAIRN_FOREVER, NULL));
  OK(cairn_persist(run, 3, CAIRN_FOREVER, NULL));
  cairn_retention rule = {sizeof rule, .keep_last = 1};
  const cairn_prune_report* report;
  OK(cairn_prune(run, &rule, true, &report));
  CHECK(report->pruned_count == 1 && report->pruned[0] == 2 && report->spared_count == 1);
  CHECK(report->spared[0] == 1 && strstr(report->spared_reasons[0], "pinned"));
  cairn_free(report);
  cairn_close_version(open_version(run, 2));
  OK(cairn_prune(run, &rule, false, NULL));
  cairn_version* version;
  FAILS(cairn_open_version(run, 2, &version), CAIRN_NOT_FOUND, "2");
  FAILS(cairn_prune(run, NULL, false, NULL), CAIRN_INVALID, "keep");

  OK(cairn_set_retention(run, &(cairn_retention){sizeof rule, 5, 100, 9000}));
  OK(cairn_get_retention(run, &rule, NULL));
  CHECK(rule.keep_last == 5 && rule.keep_every == 100 && rule.keep_within_ms == 9000);
  OK(cairn_set_retention(run, NULL));
  FAILS(cairn_get_retention(run, &rule, NULL), CAIRN_NOT_FOUND, "no retention");

  cairn_drain_rule drain = {sizeof drain};
  OK(cairn_set_drain_rule(run, &(cairn_drain_rule){sizeof drain, 7}));
  OK(cairn_get_drain_rule(run, &drain, NULL));
  CHECK(drain.every == 7);
  OK(cairn_set_drain_rule(run, NULL));
  FAILS(cairn_get_drain_rule(run, &drain, NULL), CAIRN_NOT_FOUND, "no drain rule");
  FAILS(cairn_persist_first(run, 999, 0, NULL), CAIRN_NOT_FOUND, "999");

  cairn_advice advice = {sizeof advice};
  CHECK(cairn_advise(run, 1000, &advice) == CAIRN_OK && advice.fits);
  CHECK(cairn_advise(run, UINT64_C(1) << 50, &advice) == CAIRN_OK && !advice.fits && advice.wait_ms == -1);
}

static void cluster(void) {
  cairn_store* store;
  OK(cairn_connect(NULL, &store));
  const cairn_name_list* runs;
  OK(cairn_list_runs(store, &runs));
  size_t ours = 0;
  for (size_t i = 0; i < runs->count; ++i) ours += same(runs->names[i], "c-versions");
  CHECK(ours == 1);
  cairn_free(runs);

  const cairn_cluster_status* status;
  OK(cairn_status(store, &status));
  CHECK(status->node_count == 4 && status->nodes[3]->node == 3 && strchr(status->nodes[3]->address, ':'));
  CHECK(same(status->survives, "node") && status->changes.count == 0 && status->parity == 2);
  const cairn_node_status* node = status->nodes[3];
  CHECK(*node->host != '\0' && same(node->rack, "") && !node->leaving && node->lost_disks.count == 0);
  CHECK(!node->needs_recovery);
  cairn_free(status);
  const cairn_recover_report* report;
  OK(cairn_recover(store, &report));
  CHECK(!report->rebuilt_catalog && report->lost_count == 0);
  cairn_free(report);
  cairn_close_store(store);
}

static void unchanged_blocks(void) {
  cairn_run* run = open_run("c-reuse");
  const cairn_write_options options = {sizeof options, .reuse = 1};
  for (uint64_t id = 1; id <= 3; ++id) {
    cairn_transaction* transaction;
    cairn_write_stats stats = {sizeof stats};
    OK(cairn_begin(run, id, NULL, &options, &transaction));
    OK(cairn_put(transaction, "a", "same", 4, NULL));
    OK(cairn_stats(transaction, &stats));
    CHECK(stats.reused_bytes == (id == 2 ? 4 : 0));
    commit(transaction);
  }
  cairn_close_run(run);
}

int main(void) {
  cairn_run* run = open_run("c-versions");
  two_ranks(run);
  aborts(run);
  agreed_facts();
  unchanged_blocks();
  marks_and_tiers(run);
  pruning(run);
  cluster();
  cairn_close_run(run);
}
