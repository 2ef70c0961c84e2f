// On a cluster that has lost every node's folder.
#include "check.h"

int main(void) {
  cairn_store* store;
  OK(cairn_connect(NULL, &store));
  const cairn_cluster_status* status;
  OK(cairn_status(store, &status));
  CHECK(status->node_count == 4);
  for (size_t i = 0; i < status->node_count; ++i)
    CHECK(status->nodes[i]->needs_recovery && !status->nodes[i]->leaving);
  cairn_free(status);

  const cairn_recover_report* report;
  OK(cairn_recover(store, &report));
  CHECK(report->rebuilt_catalog && report->lost_count == 0);
  CHECK(strstr(report->unknown, "may be missing") && !*report->log_gap);
  cairn_free(report);
  cairn_close_store(store);
}
