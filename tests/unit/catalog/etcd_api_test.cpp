#include "catalog/etcd_api.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result.hpp"

namespace cairn::catalog::etcd {
namespace {

Json list_of_one(const std::string& url) {
  return {{"members", Json::array({{{"ID", "7"}, {"peerURLs", Json::array({url})}, {"isLearner", true}}})}};
}

TEST(EtcdMembers, TheSeatIsReadFromThePeerUrl) {
  const Members members = members_of(list_of_one("https://12-f00000000000000a@host:2380"));
  EXPECT_THAT(members.seats, testing::ElementsAre(Seat{12, 0xf00000000000000a, false}));
  EXPECT_EQ(members.ids.at(0xf00000000000000a), 7);
}

TEST(EtcdMembers, AnyOtherUrlIsAForeignMember) {
  for (const std::string url :
       {"", "https://host:2380", "https://10-1:2380", "https://12-a@host", "http://12-f00000000000000a@host",
        "https://-2-f00000000000000a@host", "https://12-f00000000000000ab@host"})
    EXPECT_THROW(members_of(list_of_one(url)), Corrupt) << url;
}

}  // namespace
}  // namespace cairn::catalog::etcd
