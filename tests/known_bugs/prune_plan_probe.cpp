// Prints the bytes of the message that plans a prune of a run with the given number of pinned versions.
#include <cstdio>

#include "commit/retention.hpp"

int main(int count, char** words) {
  using namespace cairn;
  if (count != 2) return 2;
  commit::Ledger ledger({});
  const VersionId last = std::stoull(words[1]);
  for (VersionId version = 1; version <= last; ++version) {
    commit::Record record{
        .txn = make_txn(1, mix(version)), .run = "run", .version = version, .order = version};
    record.state = State::persisted;
    record.pinned = true;
    ledger.save(record);
  }
  const commit::Answer answer{.prune = commit::plan_prune(ledger, "run", {.keep_last = 1})};
  std::printf("%zu\n", serial::encode(answer).size());
}
