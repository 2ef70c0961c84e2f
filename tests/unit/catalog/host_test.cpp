// The catalog on a host that may lose its power or its name server.
#include <gmock/gmock.h>

#include "catalog/gateway.hpp"
#include "cluster.hpp"
#include "unit/system_calls.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;
using namespace cairn::test;

TEST(Host, EveryFolderAboveAMembersLogIsSyncedBeforeItCountsAsADisk) {
  const Site site(1);
  const fs::path top = fs::canonical(site.config.nodes[0].folder);
  std::vector<fs::path> synced;
  Spy spy;
  spy.on_sync = [&](const fs::path& path) { synced.push_back(path); };

  create_private_folder(top / "new/node");
  const Folder folder(top / "new/node");
  folder.save({});
  fs::create_directories(folder.member_data(5) / "member/wal/0.wal");
  folder.save({.disk = {5}});
  EXPECT_THAT(synced, testing::IsSupersetOf({top, top / "new", top / "new/node", top / "new/node/catalog",
                                             folder.member_data(5)}));
}

TEST(Host, ACallEndsInTimeWhileTheNameServerIsSilent) {
  Site site(2);
  site.config.nodes[1].address.host = silent_host;
  Gateway gateway(site.config, site.book(), 0, 9);
  EXPECT_EQ(gateway.call(1, etcd::status(), 200ms).code(), Errc::unavailable);
  EXPECT_EQ(silent_lookups_ended, 0);
  silent_lookups_end = true;
  await([] { return silent_lookups_ended > 0; });
}

}  // namespace
}  // namespace cairn::catalog
