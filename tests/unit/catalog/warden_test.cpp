// What a node reports and remembers about its own disk.
#include "catalog/warden.hpp"

#include "cluster.hpp"

namespace cairn::catalog {
namespace {

TEST(Warden, ADiskIsNotTakenForThatOfAnotherCatalogWithTheSameToken) {
  const Site site(3);
  const Folder folder(site.config.nodes[0].folder);
  const Roster old{.incarnation = 1, .catalog = 7, .seats = {{0, 10}, {1, 11}, {2, 12}}};
  folder.save({.roster = old, .disk = {10, old}, .settled = old});
  create_directories(folder.member_data(10) / "member" / "wal");
  write_file_durably(folder.member_data(10) / "member" / "wal" / "log", "entries");

  Warden warden(site.config, site.book(), 0);
  EXPECT_EQ(warden.report().disk.token, 10U);
  EXPECT_EQ(warden.report().knows.settled, old);
  warden.know({.roster = {.incarnation = 2, .catalog = 8, .seats = {{0, 10}, {1, 21}, {2, 22}}}});
  EXPECT_EQ(warden.report().disk, Disk{});
  EXPECT_EQ(folder.load().disk, Disk{});
}

TEST(Warden, AMemberCannotForgetTheVotersThatItsDiskIsSaidToHave) {
  Cluster cluster(5);
  cluster.found();
  cluster.stop(3);
  cluster.stop(4);
  await([&] { return cluster.memory(0).disk.roster.voters().size() == 4; });
  const Memory memory = cluster.memory(0);

  // Nothing else writes, so a later entry than the removal can only be a keeper's.
  Gateway gateway(cluster.config, cluster.book(), 0, memory.roster.catalog);
  etcd::Json status;
  persevere([&] { status = gateway.call(0, etcd::status(), 2s).value(); });
  EXPECT_GT(etcd::number_field(status, "raftAppliedIndex"), memory.disk.roster.index);
  EXPECT_EQ(etcd::revision_of(status), 1U);
}

}  // namespace
}  // namespace cairn::catalog
