// A listing gets the versions' records first, and asks the nodes what they hold afterwards.
#include "client/tiers/census.hpp"

#include "api.hpp"

namespace cairn {
namespace {

TEST_F(Api, AVersionThatIsEvictedDuringAListingIsNotShownAsMerelyCommitted) {
  client::Context context(load_client_config(std::getenv("CAIRN_CONFIG")), {});
  std::vector<commit::Record> records;
  for (const VersionId version : {1, 2, 3}) {
    auto writing = run.begin(version);
    writing.put("words", noise(version, 1000));
    writing.commit();
    records.push_back(context.ask(commit::query::Open{run.name(), version}).records.at(0));
    records.back().state = State::committed;  // As an answer from before the drain has it.
  }
  evict(1);
  evict(2);
  ASSERT_TRUE(run.persist(3));
  run.prune({.keep_last = 2});

  EXPECT_EQ(client::Census(context).buffered(records), (std::vector{false, true}));
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].version, 2U);
  EXPECT_EQ(records[0].state, State::persisted);
}

}  // namespace
}  // namespace cairn
