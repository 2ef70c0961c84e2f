#include "catalog/etcd_release.hpp"

#include <gmock/gmock.h>

#include "catalog/member.hpp"
#include "cluster.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

fs::path etcd_that_says(const Site& site, const std::string& words) {
  const fs::path program = site.config.nodes[0].folder / "etcd";
  write_file_durably(program, fmt::format("#!/bin/sh\necho '{}'\n", words));
  fs::permissions(program, fs::perms::owner_all);
  return program;
}

TEST(EtcdRelease, OnlyThoseThatSyncBeforeTheyApplyAreTaken) {
  const Site site(1);
  for (const std::string good : {"3.4.21", "3.4.100", "3.5.5"})
    EXPECT_NO_THROW(checked_etcd(etcd_that_says(site, "etcd Version: " + good)));
  for (const std::string bad : {"3.3.25", "3.4.3", "3.4.20", "3.5.4", "3.6.0"}) {
    EXPECT_THAT([&] { checked_etcd(etcd_that_says(site, "etcd Version: " + bad)); },
                ThrowsMessage<IoError>(HasSubstr("is etcd " + bad)));
  }
  EXPECT_THAT([&] { checked_etcd(etcd_that_says(site, "no such flag")); },
              ThrowsMessage<IoError>(HasSubstr("no such flag")));
}

TEST(EtcdRelease, NoMemberStartsWithAnother) {
  const Site site(1);
  const NodeConfig& node = site.config.nodes[0];
  const Roster roster{.incarnation = 1, .catalog = 9, .seats = {{0, 5}}};
  const Folder folder(node.folder);
  folder.save({roster});
  etcd_that_says(site, "etcd Version: 3.4.16");
  const std::string path = std::getenv("PATH");
  setenv("PATH", node.folder.c_str(), 1);
  EXPECT_THAT([&] { Member(site.config, site.book(), folder, roster, roster.seats[0]); },
              ThrowsMessage<IoError>(HasSubstr("is etcd 3.4.16")));
  setenv("PATH", path.c_str(), 1);
}

}  // namespace
}  // namespace cairn::catalog
