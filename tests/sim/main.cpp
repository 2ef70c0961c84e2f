// cairn-sim: runs the commit protocol and the catalog's guard through seeded faults.
#include <atomic>
#include <charconv>
#include <csignal>
#include <mutex>
#include <thread>

#include "sim/scenario.hpp"

namespace {

using namespace cairn::sim;

constexpr const char* usage =
    R"(usage: cairn-sim [--first SEED] [--seeds COUNT] [--threads COUNT] [--trace] [--twice]
  --trace  prints what happens in each seed
  --twice  runs each seed again, and fails unless both runs are the same
)";

struct Options {
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  std::uint64_t threads = 1;
  bool trace = false;
  bool twice = false;
};

std::optional<Options> parse(const std::vector<std::string_view>& words) {
  Options options;
  const std::map<std::string_view, std::uint64_t*> numbers{
      {"--first", &options.first}, {"--seeds", &options.seeds}, {"--threads", &options.threads}};
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (*word == "--trace" || *word == "--twice") {
      (*word == "--trace" ? options.trace : options.twice) = true;
      continue;
    }
    const auto number = numbers.find(*word);
    if (number == numbers.end() || ++word == words.end()) return std::nullopt;
    const auto [end, error] = std::from_chars(word->begin(), word->end(), *number->second);
    if (error != std::errc() || end != word->end()) return std::nullopt;
  }
  return options.seeds > 0 && options.threads > 0 && options.threads <= 1024 ? std::optional(options)
                                                                             : std::nullopt;
}

/// For a broken invariant in the product, which ends the process.
thread_local std::string last_words;

void say_last_words(int) { std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size()); }

class Campaign {
 public:
  explicit Campaign(const Options& options) : options_(options) {}

  bool run() {
    {
      std::vector<std::jthread> threads;
      threads.reserve(options_.threads);
      while (threads.size() < options_.threads) threads.emplace_back([this] { work(); });
    }
    for (const auto& [name, count] : counts_) fmt::print("{:>12} {}\n", count, name);
    fmt::print("{} of {} seeds failed\n", failed_, options_.seeds);
    return failed_ == 0;
  }

 private:
  void work() {
    for (std::uint64_t turn = 0; (turn = next_++) < options_.seeds;) {
      const std::uint64_t seed = options_.first + turn;
      std::string trace;
      last_words = fmt::format("seed {}: the process was aborted\n", seed);
      Outcome outcome = run_seed(seed, options_.trace || options_.twice ? &trace : nullptr);
      if (std::string again; options_.twice && (run_seed(seed, &again) != outcome || again != trace ||
                                                run_seed(seed, nullptr) != outcome)) {
        outcome.violation = "it does not replay exactly";
      }
      const std::lock_guard lock(mutex_);
      if (options_.trace) fmt::print("{}", trace);
      for (const auto& [name, count] : outcome.counts) counts_[name] += count;
      if (outcome.violation.empty()) continue;
      ++failed_;
      fmt::print("seed {}: {}\n", seed, outcome.violation);
      std::fflush(stdout);
    }
  }

  const Options options_;
  std::atomic<std::uint64_t> next_ = 0;
  std::mutex mutex_;
  Counts counts_;
  std::uint64_t failed_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  const auto options = parse({argv + 1, argv + argc});
  if (!options) return fmt::print(stderr, "{}", usage), 2;
  std::signal(SIGABRT, say_last_words);
  return Campaign(*options).run() ? 0 : 1;
}
