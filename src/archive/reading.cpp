#include "archive/reading.hpp"

#include <future>

#include "base/interrupt.hpp"
#include "base/threads.hpp"

namespace cairn::archive {
namespace {

/// So that the directory's own failure, which says more, comes first.
constexpr Millis grace = 500ms;
constexpr int most_calls = 512;

/// No call to a file system can be cut short. So each runs on a thread that may be left behind, and that
/// shares no memory with its caller.
class DirectoryReader final : public Archive {
 public:
  explicit DirectoryReader(const ArchiveConfig& config)
      : url_(config.url), shared_(std::make_shared<Shared>(open(config))) {}

  std::optional<std::string> get(const std::string& name, const Patience& patience) override {
    return call(patience, &Archive::get, name);
  }
  bool read_ranges(const std::string& name, std::span<const Range> ranges,
                   const Patience& patience) override {
    for (const Range& range : ranges) {
      const auto bytes = call(patience, &Archive::get_range, name, range.offset, range.length);
      if (!bytes) return false;
      std::ranges::copy(bytes->span(), range.memory().begin());
      if (patience.on_progress) patience.on_progress(range.offset + range.length - ranges.front().offset);
      range.filled();
    }
    return true;
  }
  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) override {
    return call(patience, &Archive::size_of, name);
  }
  std::vector<std::string> list(const std::string& prefix, const Patience& patience) override {
    return call(patience, &Archive::list, prefix);
  }
  std::vector<std::string> list_folders(const std::string& folder, const Patience& patience) override {
    return call(patience, &Archive::list_folders, folder);
  }

  void put_stream(const std::string&, const Content&, const Patience&) override { refuse(); }
  std::string create(const std::string&, const std::string&, const Patience&) override { refuse(); }
  void remove_all(const std::vector<std::string>&, const Patience&) override { refuse(); }

 private:
  struct Shared {
    std::unique_ptr<Archive> directory;
    std::atomic<int> calls = 0;
  };

  [[noreturn]] void refuse() const { fail(Errc::refused, "the archive {} is open only for reading", url_); }

  template <class Method, class... Arguments>
  std::invoke_result_t<Method, Archive&, Arguments..., Patience> call(const Patience& patience, Method method,
                                                                      const Arguments&... arguments) {
    const auto work = [=, shared = shared_, own = Patience{patience.without_progress, patience.stop}] {
      ++shared->calls;
      auto result = attempt([&] { return std::invoke(method, *shared->directory, arguments..., own); });
      --shared->calls;
      return result;
    };
    const auto promise = std::make_shared<std::promise<decltype(work())>>();
    auto result = promise->get_future();
    if (shared_->calls < most_calls) {
      const auto started = attempt([&] { start_detached([=] { promise->set_value(work()); }); });
      // A process with no thread to spare still reads.
      if (!started.ok()) promise->set_value(work());
      const Instant end = after(std::min(patience.without_progress, Millis::max() - grace) + grace);
      while (!patience.stop.stop_requested() && Clock::now() < end && !ready_within(result, 50ms)) {
      }
    }
    if (!ready_within(result, 0ms))
      fail(Errc::unavailable, "the file system of the archive {} does not answer", url_);
    return std::move(result.get().value());
  }

  const std::string url_;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace

std::unique_ptr<Archive> open_for_reading(const ArchiveConfig& config) {
  return config.url.starts_with('/') ? std::make_unique<DirectoryReader>(config) : open(config);
}

}  // namespace cairn::archive
