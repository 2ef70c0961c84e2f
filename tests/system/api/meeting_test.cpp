// What only a program can do in a meeting: peek, and be interrupted.
#include <gmock/gmock.h>

#include <future>

#include "api.hpp"
#include "client/api/run_handle.hpp"

namespace cairn {
namespace {

using Meeting = Api;

TEST_F(Meeting, RanksThatPeekGetOneVersionAndLeaveTheRunToItsJob) {
  const cairn::Run owned = store.run(run.name());
  owned.begin(1, {0, 1, "owner"}, {.allow_empty = true}).commit();
  auto other = std::async(std::launch::async, [&] { return run.peek({1, 2, "reader"}).value().id(); });
  EXPECT_EQ(run.peek({0, 2, "reader"}).value().id(), 1);
  EXPECT_EQ(other.get(), 1);
  owned.begin(2, {0, 1, "owner"}, {.allow_empty = true}).commit();

  const cairn::Run hasty = Store::connect({.timeout = 1s}).run(run.name());
  const auto alone = [&] { hasty.peek({0, 2, "reader"}); };
  EXPECT_THAT(alone, testing::ThrowsMessage<Refused>(testing::HasSubstr("rank 1 of 2 did not come")));
}

TEST_F(Meeting, ACrowdWhoseNodesJoinItsRequestsGetsOneVersionAndGoesOn) {
  store.run(run.name()).begin(1, {0, 1, "job"}, {.allow_empty = true}).commit();
  const NodeId nodes = client::RunHandle::of(run).context->session.links.size();
  const std::uint32_t size = 8 * nodes;
  std::vector<std::future<VersionId>> ranks;
  for (NodeId node = 0; node < nodes; ++node) {
    const cairn::Run own = Store::connect().run(run.name());
    client::Session& session = client::RunHandle::of(own).context->session;
    session.move_contact(session.contact(), node);
    for (std::uint32_t rank = node; rank < size; rank += nodes) {
      ranks.push_back(std::async(std::launch::async, [own, me = Participant{rank, size, "job"}] {
        const VersionId found = own.restart(me).value().id();
        own.begin(2, me, {.allow_empty = true}).commit();
        return found;
      }));
    }
  }
  for (auto& rank : ranks) EXPECT_EQ(rank.get(), 1);
  EXPECT_EQ(run.newest(), 2);
}

TEST_F(Meeting, ARankThatWasInterruptedAsTheOthersWentBackDoesNotJoinThem) {
  client::Context& context = *client::RunHandle::of(run).context;
  commit::query::Meet other{run.name(), "job", 0, 0, 2, {commit::query::Choice::restart_point, true, true}};
  {
    // Rank 0 makes its requests while rank 1 waits, which is interrupted once the meeting has ended.
    const InterruptScope scope([&] {
      const InterruptScope undisturbed(nullptr);
      const auto answer = context.session.ask(other, context.patience(), CredentialId::node, after(500ms));
      if (answer.meeting != 0) other.named = answer.meeting;
      return answer.waits_for.empty();
    });
    ASSERT_THROW(run.restart({1, 2, "job"}), Unavailable);
  }
  const Transaction first = run.begin(1, {0, 2, "job"});
  const auto join = [&] { run.begin(1, {1, 2, "job"}); };
  EXPECT_THAT(join, testing::ThrowsMessage<Aborted>(testing::HasSubstr("different calls of restart")));
}

}  // namespace
}  // namespace cairn
