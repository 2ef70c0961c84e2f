#include "sim/campaign.hpp"

#include <atomic>
#include <charconv>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/slack.hpp"

namespace cairn::sim {
namespace {

constexpr const char* usage =
    R"(usage: {} [--first SEED] [--seeds COUNT] [--threads COUNT] [--trace] [--twice] [--stop] [--slow]
  --trace  prints what happens in each seed
  --twice  runs each seed again, and fails unless both runs are the same
  --stop   begins no seed after one has failed
  --slow   has the timers of the largest cluster
)";

struct Options {
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  std::uint64_t threads = 1;
  bool trace = false;
  bool twice = false;
  bool stop = false;
  bool slow = false;
};

std::optional<Options> parse(const std::vector<std::string_view>& words) {
  Options options;
  const std::map<std::string_view, std::uint64_t*> numbers{
      {"--first", &options.first}, {"--seeds", &options.seeds}, {"--threads", &options.threads}};
  const std::map<std::string_view, bool*> flags{{"--trace", &options.trace},
                                                {"--twice", &options.twice},
                                                {"--stop", &options.stop},
                                                {"--slow", &options.slow}};
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (flags.contains(*word)) {
      *flags.at(*word) = true;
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
  Campaign(const Options& options, SeedRunner run_seed) : options_(options), run_seed_(run_seed) {}

  bool run() {
    {
      std::vector<std::jthread> threads;
      threads.reserve(options_.threads);
      while (threads.size() < options_.threads) threads.emplace_back([this] { work(); });
    }
    for (const auto& [name, count] : counts_) fmt::print("{:>12} {}\n", count, name);
    fmt::print("{} of {} seeds failed\n", failed_, ended_);
    return failed_ == 0;
  }

 private:
  void work() {
    for (std::uint64_t turn = 0; (turn = next_++) < options_.seeds;) {
      const std::uint64_t seed = options_.first + turn;
      std::string trace;
      last_words = fmt::format("seed {}: the process was aborted\n", seed);
      Outcome outcome = run_seed_(seed, options_.trace || options_.twice ? &trace : nullptr);
      if (std::string again; options_.twice && (run_seed_(seed, &again) != outcome || again != trace ||
                                                run_seed_(seed, nullptr) != outcome)) {
        outcome.violation = "it does not replay exactly";
      }
      const std::lock_guard lock(mutex_);
      if (options_.trace) fmt::print("{}", trace);
      for (const auto& [name, count] : outcome.counts) counts_[name] += count;
      ++ended_;
      if (outcome.violation.empty()) continue;
      if (options_.stop) next_ = options_.seeds;
      ++failed_;
      fmt::print("seed {}: {}\n", seed, outcome.violation);
      std::fflush(stdout);
    }
  }

  const Options options_;
  const SeedRunner run_seed_;
  std::atomic<std::uint64_t> next_ = 0;
  std::mutex mutex_;
  Counts counts_;
  std::uint64_t ended_ = 0;
  std::uint64_t failed_ = 0;
};

}  // namespace

int run_campaign(int argc, char** argv, SeedRunner run_seed) {
  const auto options = parse({argv + 1, argv + argc});
  if (!options) return fmt::print(stderr, usage, argv[0]), 2;
  if (options->slow) least_silence_factor = 4;
  std::signal(SIGABRT, say_last_words);
  return Campaign(*options, run_seed).run() ? 0 : 1;
}

}  // namespace cairn::sim
