// cramped_probe RUN SPARE_KIB WHEN DEED limits its own address space, "before" or "after" it connects, and
// then does a "read" of version 1 or a "write" of a new run. It exits 0 if that worked, and 1 on an error.
#include <sys/resource.h>
#include <unistd.h>

#include <cairn/cairn.hpp>
#include <cstdio>
#include <fstream>

int main(int, char** words) try {
  const std::string_view when = words[3];
  std::vector<std::byte> state(24 << 20);
  for (std::uint64_t noise = 1; std::byte & byte : state)
    byte = std::byte((noise = noise * 6364136223846793005 + 1) >> 56);
  const auto confine = [&] {
    rlim_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    const rlim_t most = pages * getpagesize() + (std::stoul(words[2]) << 10);
    const rlimit limit{most, most};
    setrlimit(RLIMIT_AS, &limit);
  };
  if (when == "before") confine();
  cairn::StoreOptions options;
  options.timeout = std::chrono::seconds(3);
  auto store = cairn::Store::connect(options);
  if (when == "after") confine();
  if (std::string_view(words[4]) == "read") {
    store.run(words[1]).open(1).get("data", 0, state.data(), state.size());
  } else {
    auto version = store.run(words[1] + std::to_string(getpid())).begin(1, {});
    version.put("data", state.data(), state.size());
    version.commit();
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
