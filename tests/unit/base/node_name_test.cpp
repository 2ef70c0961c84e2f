#include "base/node_name.hpp"

#include <gtest/gtest.h>

namespace cairn {
namespace {

/// A letter for each host, and a dash for "retired".
Membership listing(std::string_view hosts) {
  std::vector<Address> addresses;
  for (const char host : hosts) addresses.push_back(host == '-' ? Address{} : Address{{host}, 7420});
  return membership_of(addresses);
}

bool passes(NodeCheck& check, std::string_view own, NodeId number, NodeId wanted) {
  return attempt([&] { check.require(wanted, name_in(listing(own), number)); }).ok();
}

bool accepts(std::string_view own, std::string_view clients, NodeId number = 0, NodeId wanted = 0) {
  NodeCheck check(listing(clients));
  return passes(check, own, number, wanted);
}

TEST(NodeName, OlderAndLaterListsAreTheSameCluster) {
  EXPECT_TRUE(accepts("abcdefghij", "abcd"));
  EXPECT_TRUE(accepts("abcd", "a--defghij"));
  EXPECT_TRUE(accepts("abcdb", "a-cdb"));
  EXPECT_TRUE(accepts("abcdb", "abcd"));
}

TEST(NodeName, AHostThatHasReturnedAnswersForItsOldNumberButNotTheReverse) {
  EXPECT_TRUE(accepts("abcdb", "abcd", 4, 1));
  EXPECT_FALSE(accepts("abcdb", "abcd", 4, 2));
  EXPECT_FALSE(accepts("abcdb", "a-cdb", 1, 4));
}

TEST(NodeName, HostsMayHaveOtherNames) {
  EXPECT_TRUE(accepts("abcd", "ABCD"));
  EXPECT_TRUE(accepts("abcd", "Abcd"));
  EXPECT_FALSE(accepts("abcd", "BCDE", 1, 0));
}

TEST(NodeName, AListWithFewAddressesInCommonPassesOnceMostOfItsNodesHaveAnswered) {
  NodeCheck check(listing("ABCDe"));
  EXPECT_FALSE(passes(check, "abcde", 0, 0));
  EXPECT_FALSE(passes(check, "abcde", 0, 0));
  EXPECT_FALSE(passes(check, "abcde", 1, 1));
  EXPECT_TRUE(passes(check, "abcde", 2, 2));
  EXPECT_TRUE(passes(check, "abcde", 0, 0));
  EXPECT_FALSE(passes(check, "wxyze", 4, 4)) << "they do not vouch for a stranger";
}

TEST(NodeName, AListOutOfOrderIsRefusedAlsoWhereTheNumberIsRight) {
  EXPECT_FALSE(accepts("abcdef", "abcdf"));
  EXPECT_FALSE(accepts("abcdef", "abcdfe"));
}

TEST(NodeName, AClusterThatTookOverHostsIsAnother) {
  NodeCheck check(listing("abcdef"));
  for (NodeId node = 2; node < 6; ++node) EXPECT_TRUE(passes(check, "abcdef", node, node));
  for (NodeId node = 0; node < 2; ++node) EXPECT_FALSE(passes(check, "abyz", node, node));
}

}  // namespace
}  // namespace cairn
