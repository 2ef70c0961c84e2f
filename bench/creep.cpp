// Commits tiny versions one after another, for bench/creep.py: creep_bench RUN WINDOW COUNT. After each
// window it prints the median and the mean stall in milliseconds, and waits for a line of input.
#include <cairn/cairn.hpp>

#include <algorithm>
#include <iostream>
#include <numeric>

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: creep_bench RUN WINDOW COUNT");
  const cairn::Run run = cairn::Store::connect().run(argv[1]);
  const std::uint64_t window = std::stoull(argv[2]);
  std::vector<double> stalls;
  for (cairn::VersionId version = 1; version <= std::stoull(argv[3]); ++version) {
    const std::string state = std::to_string(version);
    const auto began = std::chrono::steady_clock::now();
    cairn::Transaction transaction = run.begin(version);
    transaction.put("state", state.data(), state.size());
    transaction.commit();
    stalls.push_back(
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - began).count());
    if (stalls.size() < window) continue;
    run.persist(version);
    std::string read(state.size(), ' ');
    run.open(version).get_many({{"state", 0, read.data(), read.size()}});
    if (read != state) throw std::runtime_error("wrong bytes");
    std::ranges::sort(stalls);
    std::cout << stalls[window / 2] << ' '
              << std::reduce(stalls.begin(), stalls.end()) / static_cast<double>(window) << '\n'
              << std::flush;
    stalls.clear();
    if (std::string go; !std::getline(std::cin, go)) break;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
