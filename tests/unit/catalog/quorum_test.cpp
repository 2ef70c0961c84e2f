// Which members count as holders of a record.
#include "catalog/quorum.hpp"

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

/// Five real members, and a quorum whose knowledge the test supplies.
class Holders : public testing::Test {
 protected:
  Holders() {
    cluster.found();
    roster = cluster.memory(0).roster;
    bulletin.post({.roster = roster, .settled = roster});
    quorum.emplace(cluster.config, cluster.book(), 0, roster.catalog, bulletin);
  }

  etcd::Json put(std::string_view value) {
    const auto put = etcd::put("key", value);
    const auto request = etcd::transaction(etcd::if_absent("key"), etcd::Json::array({put}), put);
    etcd::Json reply;
    persevere([&] { reply = quorum->ask(request, 10s, {}); });
    return reply;
  }

  void guard(const etcd::Json& reply, std::string_view value) {
    quorum->guard(reply, "key", [&](const etcd::Json& range) { return etcd::value_of(range) == value; }, {});
  }

  Cluster cluster{5};
  Roster roster;
  Bulletin bulletin;
  std::optional<Quorum> quorum;
};

TEST_F(Holders, AsHighARevisionIsNotTheRecord) {
  const etcd::Json ours = put("ours");
  const etcd::Json theirs = put("theirs");
  persevere([&] { guard(theirs, "theirs"); });
  EXPECT_EQ(bulletin.read().floor, etcd::revision_of(theirs));
  EXPECT_THROW(guard(ours, "ours"), Unavailable);
}

TEST_F(Holders, ARepeatRaisesTheFloorOnlyToItsRecord) {
  const auto request = etcd::transaction(etcd::if_absent("key"),
                                         etcd::Json::array({etcd::put("key", "ours")}), etcd::get("key"));
  etcd::Json first;
  etcd::Json repeat;
  persevere([&] { first = quorum->ask(request, 10s, {}); });
  // No guard waits for the note, so one old disk may lose it. A floor above the record would then condemn
  // a catalog that has every record.
  persevere([&] { quorum->ask(etcd::note_promotion(roster), 10s, {}); });
  persevere([&] { repeat = quorum->ask(request, 10s, {}); });
  ASSERT_GT(etcd::revision_of(repeat), etcd::revision_of(first));
  persevere([&] { guard(repeat, "ours"); });
  EXPECT_EQ(bulletin.read().floor, etcd::revision_of(first));
}

TEST_F(Holders, AreAskedAgainWhenAnotherRosterSettles) {
  Roster earlier = roster;
  earlier.seats[0].token = earlier.seats[1].token = 0;
  bulletin.post({.roster = roster, .settled = earlier});
  const etcd::Json reply = put("ours");

  // All show the record while that is not enough. They have lost it by the time that it would be.
  int probed = 0;
  const auto shows_record = [&](const etcd::Json& range) {
    if (etcd::value_of(range) != "ours") return false;
    if (++probed == 4) bulletin.post({.roster = roster, .settled = roster});
    return probed <= 4;
  };
  await([&] {
    probed = 0;
    EXPECT_THROW(quorum->guard(reply, "key", shows_record, {}), Unavailable);
    return probed >= 4;
  });
  EXPECT_EQ(bulletin.read().floor, 0U);
  persevere([&] { guard(reply, "ours"); });
}

TEST_F(Holders, MustAlsoBeEnoughOfTheVotersOfAPromotionThatTheKeeperHasMissed) {
  Roster missed = roster;
  missed.index += 100;
  missed.seats[0].token = 1;
  missed.seats[1] = {1, 2, false};
  persevere([&] { quorum->ask(etcd::note_promotion(missed), 10s, {}); });
  persevere([&] { quorum->ask(etcd::note_promotion(roster), 10s, {}); });
  const etcd::Json reply = put("ours");
  EXPECT_EQ(etcd::noted_promotion(reply), missed) << "an earlier note that comes late must not hide it";
  EXPECT_THROW(guard(reply, "ours"), Unavailable);

  Roster later = roster;
  later.index = missed.index + 1;
  bulletin.post({.roster = later, .settled = later});
  persevere([&] { guard(reply, "ours"); });
}

TEST_F(Holders, LearnOfAPromotionFromTheCatalog) {
  EXPECT_EQ(etcd::noted_promotion(put("first")), Roster{});
  cluster.stop(4);
  cluster.wipe(4);
  cluster.start(4);
  await([&] { return cluster.status(4).member; });
  const Roster noted = etcd::noted_promotion(put("second"));
  ASSERT_EQ(noted.seats.size(), 5U);
  EXPECT_EQ(noted.seats.back(), (Seat{4, cluster.memory(4).disk.token, false}));
}

}  // namespace
}  // namespace cairn::catalog
