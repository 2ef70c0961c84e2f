#include "base/membership.hpp"

#include <gtest/gtest.h>

#include "base/serial.hpp"

namespace cairn {
namespace {

/// As 0.2.0 stored it.
struct RecordWithPorts {
  Address address{"b1", 7420};
  std::uint16_t catalog_peer_port = 7421;
  std::uint16_t catalog_client_port = 65535;
  std::string host = "machine";
  std::string rack = "r1";
  Tenure tenure = Tenure::retired;
};

TEST(Membership, ARecordWithTheCatalogsPortsEqualsOneWithout) {
  NodeConfig node{.address = {"b1", 7420}, .host = "machine", .rack = "r1", .retired = true};
  const auto stored = serial::decode<NodeRecord>(serial::encode(RecordWithPorts{}));
  EXPECT_EQ(stored, record_of(node));
  node.address.port = 7421;
  EXPECT_NE(stored, record_of(node));
}

}  // namespace
}  // namespace cairn
