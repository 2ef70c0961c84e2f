#include "node/shards/inventories.hpp"

#include "node/common/resources.hpp"
#include "unit/node/fake_nodes.hpp"

namespace cairn::node {
namespace {

/// Node 0 knows every version, node 1 the first ten, and node 2 cannot be reached.
class Testimonies : public testing::Test {
 protected:
  static constexpr std::size_t count = 5000;

  Testimonies() {
    for (std::size_t version = 1; version <= count; ++version) {
      commit::Record record{make_txn(1, mix(version)), "run", version};
      record.attributes =
          commit::PackedAttributes(Attributes{{"a", std::string(limits::attribute_bytes - 1, 0)}});
      known[0][record.txn] = {1, record};
      if (version <= 10) known[1][record.txn] = {version == 1 ? 2U : 1U, record};
    }
  }

  void serve(NodeId node, net::Router& router) {
    serve_now<protocol::GetTestimonies>(router, [this, node](const protocol::GetTestimonies& request) {
      if (node == 2) fail(Errc::unavailable, "down");
      if (node == 0 && pages_left-- == 0) fail(failure, "no page");
      return page_of(known.at(node), request);
    });
  }

  std::array<std::map<TxnId, commit::NodeInventory>, 2> known;
  std::atomic<int> pages_left = INT_MAX;
  std::atomic<Errc> failure = Errc::unavailable;
  test::FakeNodes cluster{3, std::bind_front(&Testimonies::serve, this)};
};

TEST_F(Testimonies, MoreThanAMessageHoldsAreEachGatheredOnceForAnIncarnation) {
  const std::vector<commit::NodeInventory> all = gather_testimonies(cluster.links);
  EXPECT_GT(serial::encode(all).size(), limits::message_head_bytes);
  EXPECT_EQ(std::ranges::count(all, 1U, &commit::NodeInventory::incarnation), count);
  EXPECT_EQ(all.size(), count + 1);
}

TEST_F(Testimonies, AListThatBreaksOffIsNotTakenForTheWhole) {
  pages_left = 3;
  EXPECT_THROW(gather_testimonies(cluster.links), Unavailable);
}

TEST_F(Testimonies, ANodeThatAnswersWithAFailureIsNotTakenToHaveNone) {
  pages_left = 0;
  failure = Errc::invalid;
  EXPECT_THROW(gather_testimonies(cluster.links), Unavailable);
}

}  // namespace
}  // namespace cairn::node
