#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "base/file.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"
#include "cli/local/ports.hpp"
#include "cli/local/process.hpp"

namespace cairn::cli::local {
namespace {

namespace fs = std::filesystem;

template <class Condition>
bool eventually(Condition holds) {
  for (const Instant end = after(60s); !holds(); std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > end) return false;
  }
  return true;
}

class LocalProcess : public testing::Test {
 protected:
  LocalProcess() { fs::create_directories(dir_ / "copy"); }
  ~LocalProcess() override {
    stop({found_later()}, 0ms);
    fs::remove_all(dir_);
  }

  /// As a later command sees it, knowing only the folder.
  Process found_later() const { return {dir_, "node-0"}; }

  /// Runs `setup` in a shell that then sleeps, and returns its group.
  pid_t start(const std::string& setup = "") const {
    found_later().start("/bin/sh", {"-c", setup + "\necho ready; exec sleep 600"});
    EXPECT_TRUE(eventually([&] { return read_file(dir_ / "logs/node-0.log").ends_with("ready\n"); }));
    const pid_t group = std::stoi(read_file(dir_ / "node-0.pid"));
    EXPECT_TRUE(eventually([&] { return read_file(fmt::format("/proc/{}/comm", group)) == "sleep\n"; }));
    EXPECT_TRUE(eventually([&] { return found_later().running(); }));
    return group;
  }

  static int signal_that_ended(pid_t child) {
    int status = 0;
    return waitpid(child, &status, WNOHANG) == child && WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  }

  fs::path dir_ = fs::temp_directory_path() / ("cairn-local-" + random_token(8));
};

TEST_F(LocalProcess, LeadsAGroupAndInheritsNoDescriptor) {
  const Descriptor inheritable(fcntl(STDERR_FILENO, F_DUPFD, 100));
  const pid_t group = start();
  EXPECT_EQ(getpgid(group), group);
  EXPECT_FALSE(fs::is_symlink(fmt::format("/proc/{}/fd/{}", group, inheritable.get())));
}

TEST_F(LocalProcess, APausedOneIsRunningAndStopsInGoodOrder) {
  const pid_t group = start();
  kill(-group, SIGSTOP);
  ASSERT_TRUE(eventually([&] { return found_later().paused(); }));
  EXPECT_TRUE(found_later().running());
  stop({found_later()}, 60s);
  EXPECT_EQ(signal_that_ended(group), SIGTERM);
  EXPECT_FALSE(fs::exists(dir_ / "node-0.pid"));
}

TEST_F(LocalProcess, OneThatIgnoresTheRequestIsKilled) {
  const pid_t group = start("trap '' TERM");
  stop({found_later()}, 50ms);
  EXPECT_EQ(signal_that_ended(group), SIGKILL);
}

TEST_F(LocalProcess, AZombieIsNotRunning) {
  const pid_t group = start();
  kill(group, SIGKILL);
  siginfo_t end{};
  ASSERT_EQ(waitid(P_PID, group, &end, WEXITED | WNOWAIT), 0);
  EXPECT_FALSE(found_later().running());
}

TEST_F(LocalProcess, AnotherProcessWithTheRecordedIdIsLeftAlone) {
  start();
  fs::copy(dir_ / "node-0.pid", dir_ / "copy/node-0.pid");
  fs::copy(dir_ / "node-0.pid", dir_ / "node-1.pid");
  for (const Process& other : {Process(dir_ / "copy", "node-0"), Process(dir_, "node-1")}) {
    EXPECT_FALSE(other.running());
    stop({other}, 0ms);
  }
  EXPECT_TRUE(found_later().running());
}

TEST_F(LocalProcess, AnEarlyEndIsReportedWithTheLog) {
  Process process = found_later();
  process.start("/bin/sh", {"-c", "echo no disk >&2; exit 3"});
  const auto check = [&] { return attempt([&] { process.check_alive(); }); };
  ASSERT_TRUE(eventually([&] { return !check().ok(); }));
  EXPECT_THAT(check().failure().message, testing::ContainsRegex("node-0 exited with code 3.*\nno disk"));
}

TEST(Ports, ClustersThatStartTogetherGetDifferentOnes) {
  constexpr int clusters = 16;
  constexpr int each = 18;
  std::vector<std::future<std::uint16_t>> claims(clusters);
  for (auto& claim : claims) claim = std::async(std::launch::async, [] { return Ports().claim(each); });
  std::set<int> ports;
  for (auto& claim : claims) {
    const int first = claim.get();
    for (int i = 0; i < each; ++i) ports.insert(first + i);
  }
  EXPECT_EQ(ports.size(), clusters * each);
}

TEST(Ports, AClaimedOneIsTakenForAnotherProbeButFreeForItsServer) {
  const auto listens = [](std::uint16_t port, int as_server) {
    const Descriptor other(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    setsockopt(other.get(), SOL_SOCKET, SO_REUSEADDR, &as_server, sizeof as_server);
    const sockaddr_in address{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    return bind(other.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
           listen(other.get(), 1) == 0;
  };
  Ports ports;
  const std::uint16_t first = ports.claim(3);
  for (const int port : {first + 0, first + 1, first + 2, int{ports.claim(1)}}) {
    EXPECT_FALSE(listens(port, 0));
    EXPECT_TRUE(listens(port, 1));
    EXPECT_FALSE(listens(port, 0));
  }
}

}  // namespace
}  // namespace cairn::cli::local
