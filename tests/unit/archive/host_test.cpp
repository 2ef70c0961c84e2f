// The archive on a host whose caches are stale, whose name server is silent, or whose signals are not ours.
#include <gmock/gmock.h>

#include <csignal>

#include "archive/log.hpp"
#include "servers.hpp"
#include "unit/system_calls.hpp"

namespace cairn::archive::test {
namespace {

using namespace cairn::test;

TEST(Nfs, NothingIsAbsentOrLeftBehindOnTheWordOfACache) {
  const DirectorySite site;
  const fs::path root = fs::canonical(site.config.url);
  const auto archive = open(site.config);
  initialise_log(*archive, patient);

  // What another host has written shows a folder at a time.
  Spy spy(true);
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == root) fs::create_directory(root / "data");
    if (folder == root / "data" && exists(folder)) fs::create_directory(root / "data/1");
    if (folder == root / "data/1" && exists(folder)) write_file_durably(folder / "a", "theirs");
  };
  EXPECT_EQ(archive->get("data/1/a", patient), "theirs");
  EXPECT_EQ(archive->get("data/1/b", patient), std::nullopt);

  bool shown = false;
  spy.on_refresh = [&](const fs::path& folder) {
    if (folder == root / "data/1" && !std::exchange(shown, true)) write_file_durably(folder / "b", "theirs");
  };
  archive->remove("data/1/b", patient);
  EXPECT_EQ(archive->get("data/1/b", patient), std::nullopt);
}

TEST(Curl, PatienceHoldsWhileTheNameServerIsSilent) {
  ::setenv("no_proxy", "*", 1);
  const auto archive = open({.url = "s3://bucket",
                             .endpoint = "https://" + std::string(silent_host),
                             .access_key = "id",
                             .secret_key = "secret"});
  EXPECT_THROW(archive->get("a", hasty), Unavailable);
  EXPECT_EQ(silent_lookups_ended, 0);
  silent_lookups_end = true;
  EXPECT_TRUE(eventually([] { return silent_lookups_ended > 0; }));
}

TEST(Curl, TheActionForSigpipeIsNeverChanged) {
  const ObjectService service;
  // Ignoring a signal, however briefly, discards one that is pending.
  sigset_t pipe;
  sigemptyset(&pipe);
  sigaddset(&pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &pipe, nullptr);
  ASSERT_EQ(::raise(SIGPIPE), 0);
  open(service.config)->get("a", patient);
  const timespec at_once{};
  EXPECT_EQ(sigtimedwait(&pipe, nullptr, &at_once), SIGPIPE);
  pthread_sigmask(SIG_UNBLOCK, &pipe, nullptr);
}

}  // namespace
}  // namespace cairn::archive::test
