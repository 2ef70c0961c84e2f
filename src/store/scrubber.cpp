#include "store/scrubber.hpp"

#include <future>

namespace cairn::store {
namespace {

/// A cycle may take days, and must not keep new unevictable shards waiting until its end.
constexpr Millis plan_lifetime = 10s;
/// How far the scrub may catch up after it was held back. Enough to cover the timer's slack.
constexpr Millis most_credit = 50ms;
/// While a checkpoint or restart uses the disk, and this long after, the scrub goes that many times slower.
constexpr Millis courtesy = 250ms;
constexpr std::uint64_t courteous_slowdown = 16;

class Scrubber {
 public:
  Scrubber(State& state, Reader& reader) : state_(state), reader_(reader) {}

  /// False if the store is stopping.
  bool run_cycle() {
    ++cycle_;
    for (auto files = plan(); !files.empty(); files = plan()) {
      const Instant expiry = after(plan_lifetime);
      for (const auto& planned : files) {
        const std::shared_ptr<File> file = planned.lock();
        if (file && !check(*file)) return false;
        if (Clock::now() > expiry) break;
      }
    }
    return true;
  }

 private:
  /// The files that this cycle has yet to check, unevictable ones first.
  std::vector<std::weak_ptr<File>> plan() const {
    std::vector<std::weak_ptr<File>> files;
    std::vector<std::weak_ptr<File>> evictable;
    const Guard guard(state_);
    for (const auto& [serial, file] : state_.holdings.files()) {
      if (file->scrubbed_in != cycle_) (state_.holdings.pinned(*file) ? files : evictable).push_back(file);
    }
    files.insert(files.end(), evictable.begin(), evictable.end());
    return files;
  }

  bool check(File& file) {
    for (std::size_t slot = 0;; ++slot) {
      Entry entry;
      bool busy = false;
      {
        const Guard guard(state_);
        file.scrubbed_in = cycle_;
        if (file.retired || slot == file.entries.size()) return true;
        entry = file.entries[slot];
        busy = Clock::now() < state_.checkpoint_seen + courtesy;
      }
      if (!pace((entry.end() - entry.offset()) * (busy ? courteous_slowdown : 1))) return false;
      const auto checked = std::make_shared<std::promise<void>>();
      auto finished = checked->get_future();
      reader_.read(entry.id(file.name.txn), 0, 0, true, Priority::background,
                   [checked](const Result<Buffer>&) { checked->set_value(); });
      finished.wait();
    }
  }

  bool pace(std::uint64_t bytes) {
    const std::chrono::nanoseconds cost(bytes * 1'000'000'000 / state_.options.scrub_bytes_per_s);
    due_ = std::max(due_, Clock::now() - most_credit) + cost;
    return state_.sleep_until(due_);
  }

  State& state_;
  Reader& reader_;
  std::uint64_t cycle_ = 0;
  Instant due_;
};

}  // namespace

void scrub(State& state, Reader& reader) {
  Scrubber scrubber(state, reader);
  for (;;) {
    const Instant start = Clock::now();
    if (!scrubber.run_cycle()) return;
    const auto took = std::chrono::ceil<Millis>(Clock::now() - start);
    const Millis rest = std::clamp(took, state.tuning.least_scrub_rest, state.tuning.most_scrub_rest);
    if (!state.sleep_until(after(rest))) return;
  }
}

}  // namespace cairn::store
