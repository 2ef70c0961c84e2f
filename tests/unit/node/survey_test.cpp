#include "client/segments/survey.hpp"

#include <gtest/gtest.h>

#include "commit/ledger/groups.hpp"
#include "unit/node/fake_nodes.hpp"

namespace cairn::node {
namespace {

// Node 0 is dead, node 1 never answers, and each other has the shards of its own slot.
TEST(Survey, ANodeThatDoesNotAnswerIsAskedOnceAndCountsAsDown) {
  constexpr NodeId count = 8;
  constexpr format::Placement placement{0, 0b0011'1111};
  const auto map = std::make_shared<commit::ClusterMap>();
  map->set_members(Membership(count));
  map->set_groups(commit::first_groups(map->members));
  for (NodeId node = 1; node < count; ++node) map->nodes[node].up = true;
  std::atomic<int> asked = 0;
  test::FakeNodes nodes(count, [&](NodeId node, net::Router& router) {
    router.on_call<protocol::FindShards>(
        [&, node](const protocol::FindShards& request, const net::Call<protocol::FindShards>& call) {
          if (node == 1) return ++asked, call.reply(Status{Errc::unavailable, "silent"});
          protocol::FindShards::Reply reply{.boot = 1};
          for (std::uint32_t place = 0; const format::ShardId& id : request.shards) {
            if (format::SegmentRef{id.segment, MiB, placement}.slot_of(id.number()) == node)
              reply.held.push_back(place);
            ++place;
          }
          call.reply(reply);
        });
  });
  int findings = 0;
  client::Survey survey(
      nodes.links, map, [&](NodeId node) { return map->up(node); }, {.silence = 1min},
      [&](const std::vector<client::Survey::Finding>& round) {
        for (const client::Survey::Finding& finding : round) {
          ++findings;
          EXPECT_TRUE(finding.unanswered.contains(1));
          const std::vector<commit::Gap> gaps = finding.gaps(*map, commit::Mend::all);
          ASSERT_EQ(gaps.size(), 1);
          EXPECT_GE(gaps[0].node, placement.shards());
        }
      });
  for (std::uint32_t number = 0; number < 3; ++number) {
    survey.add({{{.number = number}}, MiB, placement});
    survey.settle();
  }
  EXPECT_EQ(findings, 3);
  EXPECT_EQ(asked, 1);
}

}  // namespace
}  // namespace cairn::node
