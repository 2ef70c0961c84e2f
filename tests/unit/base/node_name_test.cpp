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

bool accepts(std::string_view own, std::string_view clients, NodeId number = 0, NodeId wanted = 0) {
  const auto compare = [&] {
    require_same_node(name_in(listing(clients), wanted), name_in(listing(own), number));
  };
  return attempt(compare).ok();
}

TEST(NodeName, OlderAndLaterListsAreTheSameCluster) {
  EXPECT_TRUE(accepts("abcdefghij", "abcd"));
  EXPECT_TRUE(accepts("abcd", "a--defghij"));
  EXPECT_TRUE(accepts("abcdb", "a-cdb"));  // A host has come back under a new number.
  EXPECT_TRUE(accepts("abcdb", "abcd"));
}

TEST(NodeName, HostsMayHaveOtherNames) {
  EXPECT_TRUE(accepts("abcd", "ABCD"));
  EXPECT_TRUE(accepts("abcd", "Abcd"));
  EXPECT_FALSE(accepts("abcd", "BCDE", 1, 0));
}

TEST(NodeName, AListOutOfOrderIsRefusedAlsoWhereTheNumberIsRight) {
  EXPECT_FALSE(accepts("abcdef", "abcdf"));
  EXPECT_FALSE(accepts("abcdef", "abcdfe"));
}

TEST(NodeName, AClusterThatTookOverHostsIsAnother) {
  EXPECT_FALSE(accepts("axyz", "abcdef"));
  EXPECT_FALSE(accepts("abyz", "abcdef"));
}

}  // namespace
}  // namespace cairn
