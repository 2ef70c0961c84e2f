// Handles that outlive their run.
#include <gmock/gmock.h>

#include "api.hpp"
#include "client/api/removal.hpp"
#include "client/api/run_handle.hpp"
#include "client/cluster/poll.hpp"
#include "client/tiers/walk.hpp"

namespace {

class Removal : public Api {
 protected:
  static void save_step(const cairn::Run& into, std::int64_t step, const std::string& job = "reader") {
    auto tx = into.begin_next({0, 1, job, 0, true}, {.step = step});
    tx.put("state", noise(step, 1000));
    tx.commit();
  }

  static cairn::Run another_job() { return cairn::Store::connect().run(run_name()); }

  void remove_run() {
    const auto remove = [&] { cairn::client::remove_planned(run, cairn::client::plan_removal(run, {})); };
    ASSERT_TRUE(cairn::client::poll(3min, [&] { return cairn::attempt(remove).ok(); }));
  }
};

TEST_F(Removal, AWalkDoesNotTakeTheNewRunsVersionForItsOwn) {
  save_step(another_job(), 1, "old");
  cairn::client::Context& context = *cairn::client::RunHandle::of(run).context;
  const auto record = context.ask(cairn::commit::query::Open{run_name(), 1}).records.at(0);
  remove_run();
  save_step(another_job(), 1, "new");
  ASSERT_EQ(run.newest(), 1);
  EXPECT_THROW(cairn::client::check_not_pruned(context, record), cairn::NotFound);
}

TEST_F(Removal, WhatAStoreHasOpenedOfADeletedRunDoesNotContinueTheNewOne) {
  save_step(another_job(), 500, "old");
  ASSERT_EQ(run.newest(), 1);
  const cairn::Version old = run.open(1);
  remove_run();
  save_step(another_job(), 10, "new");

  EXPECT_THAT([&] { save_step(run, 600); },
              testing::ThrowsMessage<cairn::Refused>(testing::HasSubstr("second history")));
  EXPECT_THROW(run.wait_next(1, 1min), cairn::NotFound);
  auto read = cairn::attempt([&] { return read_words(old, "state"); });
  EXPECT_TRUE(read.code() == cairn::Errc::not_found || read.value() == noise(500, 1000));

  EXPECT_EQ(read_words(run.open(1), "state"), noise(10, 1000));
  EXPECT_THROW(save_step(run, 20), cairn::Refused);  // It may still have the old one's state.
  ASSERT_TRUE(run.restart({0, 1, "reader", 0, true}));
  save_step(run, 20);
}

TEST_F(Removal, IdsStartAgainInAProcessThatWroteTheOldRun) {
  for (const std::int64_t step : {1, 2, 3}) save_step(another_job(), step);
  remove_run();
  for (const std::int64_t step : {1, 2}) save_step(another_job(), step);
  EXPECT_EQ(run.newest(), 2);
}

TEST_F(Removal, AWaitAfterAnIdThatWasNeverShownNoticesIt) {
  save_step(another_job(), 500, "old");
  EXPECT_EQ(run.wait_next(1, 5s), std::nullopt);
  remove_run();
  for (const std::int64_t step : {1, 2}) save_step(another_job(), step, "new");
  EXPECT_THROW(run.wait_next(1, 1min), cairn::NotFound);
}

}  // namespace
