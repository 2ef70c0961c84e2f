// The etcd process: who may connect to it, its files, and its end.
#include <curl/curl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/serial.hpp"
#include "catalog/member.hpp"
#include "cluster.hpp"

namespace cairn::catalog {
namespace {

namespace fs = std::filesystem;

/// The page that a client which trusts any server gets, with these credentials or none.
std::optional<std::string> page_at(const std::string& url, std::optional<Credentials> credentials) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy(curl_easy_init(), curl_easy_cleanup);
  curl_easy_setopt(easy.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(easy.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(easy.get(), CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(easy.get(), CURLOPT_TIMEOUT, 30L);
  curl_easy_setopt(easy.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(easy.get(), CURLOPT_SSL_VERIFYPEER, 0L);
  std::string page;
  const auto append = +[](char* bytes, std::size_t, std::size_t size, void* text) {
    static_cast<std::string*>(text)->append(bytes, size);
    return size;
  };
  curl_easy_setopt(easy.get(), CURLOPT_WRITEFUNCTION, append);
  curl_easy_setopt(easy.get(), CURLOPT_WRITEDATA, &page);
  if (credentials) {
    curl_blob certificate{credentials->certificate.data(), credentials->certificate.size(), CURL_BLOB_COPY};
    curl_blob key{credentials->key.data(), credentials->key.size(), CURL_BLOB_COPY};
    curl_easy_setopt(easy.get(), CURLOPT_SSLCERT_BLOB, &certificate);
    curl_easy_setopt(easy.get(), CURLOPT_SSLKEY_BLOB, &key);
  }
  return curl_easy_perform(easy.get()) == CURLE_OK ? std::optional(page) : std::nullopt;
}

bool admitted(const std::string& url, std::optional<Credentials> credentials) {
  return page_at(url, std::move(credentials)).has_value();
}

TEST(Member, BothPortsAdmitOnlyHoldersOfTheSecret) {
  Cluster cluster(4);
  cluster.config.nodes[1].address.host = "localhost";
  cluster.found();
  const NodeConfig& node = cluster.config.nodes[0];
  const CatalogId catalog = cluster.memory(0).roster.catalog;
  const auto derive = [&](const std::string& secret, CatalogId id) {
    return derive_credentials(secret, id, "127.0.0.1");
  };
  for (const auto port : {node.catalog_client_port, node.catalog_peer_port}) {
    const auto page = fmt::format("://127.0.0.1:{}/version", port);
    EXPECT_TRUE(admitted("https" + page, derive(cluster.config.secret, catalog)));
    EXPECT_FALSE(admitted("https" + page, derive(cluster.config.secret, catalog + 1)));
    EXPECT_FALSE(admitted("https" + page, derive("another secret", catalog)));
    EXPECT_FALSE(admitted("https" + page, std::nullopt));
    EXPECT_FALSE(admitted("http" + page, std::nullopt));
  }
  const Folder folder(node.folder);
  EXPECT_EQ(fs::status(folder.file("key.pem")).permissions(), fs::perms::owner_read | fs::perms::owner_write);

  const pid_t process = cluster.member_process(0);
  EXPECT_EQ(getpgid(process), getpgrp());
  std::string environment;
  std::getline(std::ifstream(fmt::format("/proc/{}/environ", process)), environment);
  EXPECT_EQ(environment, std::string("GOMAXPROCS=4") + '\0');
}

TEST(Member, HasNoQuotaWhoseAlarmCouldEndAllWrites) {
  Cluster cluster(4);
  cluster.found();
  const auto metrics =
      page_at(fmt::format("https://127.0.0.1:{}/metrics", cluster.config.nodes[0].catalog_client_port),
              derive_credentials(cluster.config.secret, cluster.memory(0).roster.catalog, "127.0.0.1"));
  EXPECT_TRUE(metrics.value().find("\netcd_server_quota_backend_bytes -1\n") != std::string::npos);
}

TEST(Member, IsNotMadeToPanicByALookAfterItsRemoval) {
  const Site site(3);
  const AddressBook& book = site.book();
  const Roster roster{.incarnation = 1, .catalog = 9, .seats = {{0, 11}, {1, 12}, {2, 13}}};
  std::list<Folder> folders;
  std::list<Member> members;
  for (const Seat& seat : roster.seats) {
    folders.emplace_back(site.config.nodes[seat.node].folder).save({});
    members.emplace_back(site.config, book, folders.back(), roster, seat);
  }
  // A leader is sure to apply its own removal.
  auto seat = roster.seats.begin();
  auto leader = members.begin();
  await([&] {
    const auto sighting = leader->look(roster);
    if (sighting && sighting->leads && sighting->revision) return true;
    if (++seat, ++leader == members.end()) seat = roster.seats.begin(), leader = members.begin();
    return false;
  });
  (void)attempt([&] { leader->apply({SeatChange::Kind::remove, *seat}, roster); });
  await([&] { return !leader->look(roster) && !leader->running(); });
  EXPECT_THAT(read_file(Folder(site.config.nodes[seat->node].folder).file("etcd.log")),
              testing::Not(testing::HasSubstr("panic")));
}

TEST(Child, DiesWithTheThreadThatStartedIt) {
  const Site site(1);
  const auto log = site.config.nodes[0].folder / "log";
  std::unique_ptr<Child> child;
  std::thread([&] {
    child =
        std::make_unique<Child>(find_program("sh"), std::vector<std::string>{"-c", "echo up; exec sleep 600"},
                                std::vector<std::string>{}, log);
    await([&] { return exists(log) && read_file(log) == "up\n"; });
    EXPECT_TRUE(child->running());
  }).join();
  await([&] { return !child->running(); });
  EXPECT_THROW(find_program("no-such-program"), IoError);
}

TEST(Folder, DamageCountsAsEmptyAndANewerFormatIsRefused) {
  const Site site(1);
  const Folder folder(site.config.nodes[0].folder);
  const Roster roster{.incarnation = 3, .catalog = 9, .seats = {{0, 5}}};
  folder.save({roster, 77, {5, roster}});
  EXPECT_EQ(folder.load().floor, 77U);
  EXPECT_EQ(folder.load().disk, (Disk{5, roster}));

  std::string bytes = read_file(folder.file("memory"));
  bytes.back() ^= 1;
  write_file_durably(folder.file("memory"), bytes);
  EXPECT_FALSE(folder.load().roster.exists());

  struct Newer {
    std::uint32_t format = 2;
  };
  write_file_durably(folder.file("memory"), serial::encode(Newer{}));
  EXPECT_THAT([&] { folder.load(); }, testing::ThrowsMessage<Refused>(testing::HasSubstr("newer")));
}

}  // namespace
}  // namespace cairn::catalog
