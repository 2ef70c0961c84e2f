// Uses each of the libraries behind Cairn: parity, checksums, compression, TLS, TOML, HTTP and XML.
#include "check.h"

int main(int count, char** words) {
  CHECK(count == 2);
  char name[64];
  snprintf(name, sizeof name, "host-symbols-%s", words[1]);
  static char text[1 << 20], back[sizeof text];
  for (size_t i = 0; i < sizeof text; ++i) text[i] = "checkpoint "[(i + i / 1000) % 11];
  cairn_run* run = open_run(name);
  cairn_transaction* transaction = begin(run, 1);
  OK(cairn_put(transaction, "text", text, sizeof text, NULL));
  commit(transaction);
  cairn_verify_report report = {sizeof report};
  OK(cairn_verify(run, 1, &report));
  CHECK(report.segments > 0 && report.bad_shards == 0);
  OK(cairn_persist(run, 1, 600000, NULL));
  cairn_close_run(run);

  const cairn_store_options options = {sizeof options, .archive = getenv("ARCHIVE")};
  CHECK(options.archive != NULL);
  cairn_store* store;
  OK(cairn_connect(&options, &store));
  OK(cairn_open_run(store, name, &run));
  OK(cairn_get(open_version(run, 1), "text", 0, back, sizeof back));
  CHECK(memcmp(text, back, sizeof text) == 0);
}
