#include "node/recovery/original.hpp"

#include <gtest/gtest.h>

namespace cairn::node {
namespace {

TEST(Original, TheKeysGoOnlyToTheConfiguredEndpoint) {
  const ArchiveConfig bucket{.url = "s3://copy", .endpoint = "https://own.invalid", .secret_key = "secret"};
  const auto way = [](const char* url, const char* endpoint, const ArchiveConfig& own) {
    return way_to_original({.url = url, .endpoint = endpoint}, own);
  };
  const ArchiveConfig beside = way("s3://first", "https://own.invalid", bucket).value();
  EXPECT_EQ(std::tie(beside.url, beside.endpoint, beside.secret_key),
            std::tuple("s3://first", "https://own.invalid", "secret"));
  EXPECT_FALSE(way("s3://first", "https://other.invalid", bucket));
  EXPECT_FALSE(way("s3://first", "", bucket));
  EXPECT_FALSE(way("s3://first", "", {.url = "/copy"}));
  EXPECT_EQ(way("/first", "https://other.invalid", bucket).value().secret_key, "");
}

}  // namespace
}  // namespace cairn::node
