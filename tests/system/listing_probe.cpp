// listing_probe write COUNT commits that many versions with large attributes to the run "r".
// listing_probe list COUNT lists them from 100 clients at once, and exits 0 if each got them all.
#include <atomic>
#include <cairn/cairn.hpp>
#include <latch>
#include <thread>
#include <utility>

int main(int, char** words) {
  const std::size_t count = std::stoul(words[2]);
  if (std::string_view(words[1]) == "write") {
    auto run = cairn::Store::connect().run("r");
    cairn::WriteOptions options;
    options.attributes["input"] = std::string(4000, 'x');
    std::vector<cairn::Commit> commits;
    for (std::size_t version = 1; version <= count; ++version) {
      commits.push_back(run.begin(version, {}, options).commit_async());
      if (version % 50 != 0 && version != count) continue;
      for (auto& commit : std::exchange(commits, {})) commit.wait();
    }
    return 0;
  }
  constexpr int clients = 100;
  std::latch ready(clients);
  std::atomic<int> listed = 0;
  std::vector<std::jthread> threads(clients);
  for (auto& thread : threads) {
    thread = std::jthread([&] {
      auto run = cairn::Store::connect().run("r");
      run.newest();
      ready.arrive_and_wait();
      listed += run.versions().size() == count;
    });
  }
  threads.clear();
  return listed == clients ? 0 : 1;
}
