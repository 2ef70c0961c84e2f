#include "net/paths.hpp"

#include <set>

#include "net/tuning.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

using ::testing::ElementsAre;

struct Card {
  std::string host;
  std::uint32_t megabits = 0;
};

/// Each is in a subnet of 24 bits. The default route is the first's.
Cards cards_of(const std::vector<Card>& list) {
  Cards cards{.source_towards = [first = list.front().host](const std::string&) { return first; }};
  for (const Card& card : list) {
    cards.addresses.push_back({"card of " + card.host, card.host, false, 24});
    if (card.megabits > 0) cards.megabits["card of " + card.host] = card.megabits;
  }
  return cards;
}

Tiers plan(const std::string& server, const std::vector<Card>& cards) {
  return plan_paths(parse_address(server, 7420), cards_of(cards));
}

Path to(const std::string& host) { return {"", host}; }

TEST(Paths, AnAddressListsFurtherCardsThatAreNoPartOfItsIdentity) {
  const Address address = parse_address("b1+10.0.0.1+[FD00:0::1]:9");
  EXPECT_EQ(in_full(address), "b1+10.0.0.1+[fd00::1]:9");
  EXPECT_EQ(to_string(address), "b1:9");
  EXPECT_EQ(address, parse_address("b1:9"));
  for (const char* text : {"a+", "+10.0.0.1", "a+b", "a:9+10.0.0.1", "10.0.0.1+10.0.0.1", "a++10.0.0.1",
                           "a+127.0.0.1", "a+0.0.0.0", "a+[::]"})
    EXPECT_THROW(parse_address(text, 7420), Invalid) << text;
}

TEST(Paths, ASubnetEndsAtItsPrefix) {
  const OwnAddress own{"eth0", "10.0.4.1", false, 22};
  EXPECT_TRUE(own.neighbours("10.0.7.255"));
  for (const char* other : {"10.0.8.0", "10.0.3.255", "fd00::1", "name"}) EXPECT_FALSE(own.neighbours(other));
  EXPECT_TRUE((OwnAddress{"ib0", "fd00:1::1", false, 64}.neighbours("fd00:1::ffff:2")));
  EXPECT_FALSE((OwnAddress{"ib0", "fd00:1::1", false, 64}.neighbours("fd00:2::1")));
}

TEST(Paths, ASlowCardAndANameAreOnlyReserves) {
  EXPECT_EQ(
      plan("b1+10.0.0.2+10.1.0.2+10.2.0.2", {{"10.0.0.1", 1000}, {"10.1.0.1", 200000}, {"10.2.0.1", 100000}}),
      (Tiers{{to("10.1.0.2"), to("10.2.0.2")}, {to("10.0.0.2")}, {to("b1")}}));
}

TEST(Paths, ARailThatTheClientLacksIsOnlyAReserve) {
  EXPECT_EQ(plan("10.1.0.2+10.2.0.2", {{"10.2.0.1"}}), (Tiers{{to("10.2.0.2")}, {to("10.1.0.2")}}));
}

TEST(Paths, FastRoutedPathsPassASlowDirectOne) {
  EXPECT_EQ(plan("10.0.0.2+10.8.0.2+10.9.0.2", {{"10.1.0.1", 25000}, {"10.0.0.1", 1000}}),
            (Tiers{{to("10.8.0.2"), to("10.9.0.2")}, {to("10.0.0.2")}}));
}

TEST(Paths, ANodeOnThisHostIsReachedByOneAtATime) {
  EXPECT_EQ(plan("10.1.0.1+10.2.0.1", {{"10.2.0.1"}, {"10.1.0.1"}}),
            (Tiers{{to("10.1.0.1")}, {to("10.2.0.1")}}));
}

TEST(Paths, AnAddressThatEveryHostHasDoesNotHideTheOthers) {
  EXPECT_EQ(plan("10.1.0.2+192.168.0.1", {{"10.1.0.1"}, {"192.168.0.1"}}),
            (Tiers{{to("192.168.0.1")}, {to("10.1.0.2")}}));
}

TEST(Paths, AFallbackEndsWhenTheBetterPathAnswersAndFlappingEarnsLongerRests) {
  Paths paths([] { return Tiers{{to("fast")}, {to("slow")}}; }, 0);
  Instant now = Clock::now();
  for (const Millis rest : {1s, 2s, 4s}) {
    paths.note_lost(to("fast"), now);
    EXPECT_THAT(paths.in_order(now), ElementsAre(to("slow"), to("fast")));
    EXPECT_FALSE(paths.dead(to("fast"), now - 1s, now));
    EXPECT_TRUE(paths.dead(to("fast"), now - 1s, now + 1s));
    EXPECT_FALSE(paths.dead(to("fast"), now + 1ms, now + 1s));
    EXPECT_THAT(paths.take_due(now + rest - 1ms), ElementsAre());
    now += rest;
    EXPECT_THAT(paths.take_due(now), ElementsAre(to("fast")));
    paths.note_answer(to("fast"), now);
    EXPECT_THAT(paths.best(now), ElementsAre(to("fast")));
  }
  EXPECT_EQ(paths.revivals(), 3);
}

// In one subnet, any card reaches any other.
TEST(Paths, TheBestUseEveryLiveCardAndNoDeadOne) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::set<std::string> dead;
    std::array<std::set<std::string>, 2> live;
    std::array<std::vector<std::string>, 2> hosts;
    for (const int end : {0, 1}) {
      for (unsigned card = 0, count = 2 + random() % 3; card < count; ++card) {
        const std::string& host = hosts.at(end).emplace_back(fmt::format("10.0.0.{}", 10 * end + card + 1));
        (card > 0 && random() % 3 == 0 ? dead : live.at(end)).insert(host);
      }
    }
    std::vector<Card> own;
    for (const std::string& host : hosts[0]) own.push_back({host});
    Paths paths([&] { return plan(fmt::format("{}", fmt::join(hosts[1], "+")), own); }, random());
    const Instant now = Clock::now();
    for (const Path& path : paths.in_order(now)) {
      if (dead.contains(path.from) || dead.contains(path.to)) paths.note_lost(path, now);
    }
    std::array<std::set<std::string>, 2> used;
    for (const Path& path : paths.best(now)) {
      used[0].insert(path.from);
      used[1].insert(path.to);
    }
    EXPECT_EQ(used, live);
    EXPECT_EQ(paths.best(now).size(), std::max(live[0].size(), live[1].size()));
  }
}

/// All of 127.0.0.0/8 answers, so a server can have two addresses there.
class TwoAddresses : public NetworkTest {
 protected:
  Address both() {
    ServerHooks hooks = server_hooks();
    hooks.on_message = [](const std::shared_ptr<Peer>& peer, const Incoming&, const Respond& respond) {
      respond(Outgoing{echo, std::to_string(peer->id())});
    };
    return {"127.0.0.2", server.listen({"127.0.0.2", 0, {"127.0.0.3"}}, hooks), {"127.0.0.3"}};
  }

  static std::string served_by(Channel& through, std::size_t bytes) {
    return ask(through, {echo, "", {Buffer::allocate(bytes)}}).value().head;
  }
};

TEST_F(TwoAddresses, OnlyAnIndependentChannelWithMuchToMoveGetsASecondConnection) {
  const Address address = both();
  const auto ordered = client.connect(address);
  const auto independent = client.connect(address, {.independent = true});
  std::set<std::string> small;
  std::set<std::string> in_order;
  for (int call = 0; call < 20; ++call) {
    small.insert(served_by(*independent, 64 * KiB));
    in_order.insert(served_by(*ordered, MiB));
  }
  EXPECT_EQ(small.size(), 1);
  EXPECT_EQ(in_order.size(), 1);
  EXPECT_TRUE(eventually([&] { return !small.contains(served_by(*independent, MiB)); }));
}

TEST_F(TwoAddresses, AServerStartsWithOneOfItsAddressesButNotWithNone) {
  const std::uint16_t port = server.listen({"203.0.113.1", 0, {"127.0.0.2"}}, server_hooks());
  EXPECT_TRUE(ask(*client.connect({"127.0.0.2", port}), {echo}).ok());
  EXPECT_THROW(server.listen({"203.0.113.1", 0, {"203.0.113.2"}}, server_hooks()), IoError);
}

TEST_F(TwoAddresses, ADialPassesOverAnAddressThatRefuses) {
  const Address listed{"127.0.0.2", server.listen({"127.0.0.3", 0}, server_hooks()), {"127.0.0.3"}};
  for (int process = 0; process < 8; ++process) {
    Network own(secret, 1);
    EXPECT_TRUE(ask(*own.connect(listed), {echo}).ok());
  }
}

}  // namespace
}  // namespace cairn::net::test
