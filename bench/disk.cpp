// Measures the shard store on one disk: write rate, CPU, put and small-read latency, start-up.
// Prints one line of figures for each run.
#include <sys/resource.h>
#include <CLI/CLI.hpp>

#include <condition_variable>
#include <future>
#include <thread>

#include "store/disk.hpp"
#include "store/shard_store.hpp"
#include "store/tuning.hpp"

namespace {

using namespace cairn;
namespace fs = std::filesystem;

struct Settings {
  fs::path folder;
  std::uint64_t bytes = 2 * GiB;
  std::uint64_t record_bytes = 512 * KiB;
  std::uint64_t txns = 1;
  std::ptrdiff_t window = 128;
  bool full = false;
  store::Tuning tuning = store::Tuning::for_capacity(64 * GiB);
};

constexpr std::uint32_t small_read_bytes = 64 * KiB;
constexpr std::uint32_t small_read_shards = 256;

double seconds_since(Instant start) { return std::chrono::duration<double>(Clock::now() - start).count(); }

double cpu_seconds() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) { return time.tv_sec + time.tv_usec / 1e6; };
  return seconds(usage.ru_utime) + seconds(usage.ru_stime);
}

void print_latencies(std::string_view name, std::vector<double> seconds) {
  if (seconds.empty()) return;
  std::ranges::sort(seconds);
  fmt::print(" {0}_p50_ms={1:.2f} {0}_p99_ms={2:.2f} {0}_max_ms={3:.2f}", name,
             seconds[seconds.size() / 2] * 1e3, seconds[seconds.size() * 99 / 100] * 1e3,
             seconds.back() * 1e3);
}

format::ShardId shard_id(std::uint64_t txn, std::uint64_t number) {
  return {{{TxnId{txn}, 0, 0, static_cast<std::uint32_t>(number)}}};
}

/// Made before the clock starts. They belong to `txns` transactions in turn, from `first_txn` on.
std::vector<Buffer> make_records(std::uint64_t count, std::uint64_t bytes, std::uint64_t first_txn,
                                 std::uint64_t txns) {
  std::vector<Buffer> records(count);
  std::uint64_t counter = random_u64();
  for (std::uint64_t number = 0; number < count; ++number) {
    const Buffer& record = records[number] = Buffer::allocate(bytes);
    std::generate_n(reinterpret_cast<std::uint64_t*>(record.data()), divide_up(bytes, 8),
                    [&] { return mix(++counter); });
    format::write_shard_header(shard_id(first_txn + number % txns, number),
                               record.span().subspan(format::shard_header_bytes), record.span());
  }
  return records;
}

/// Times `write` while another thread calls `small_read` every millisecond.
void measure(std::uint64_t bytes, const std::function<void()>& write,
             const std::function<void(std::uint32_t)>& small_read) {
  std::vector<double> reads;
  std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      const Instant start = Clock::now();
      small_read(mix(reads.size()) % small_read_shards);
      reads.push_back(seconds_since(start));
    }
  });
  const double cpu_before = cpu_seconds();
  const Instant start = Clock::now();
  write();
  const double gigabytes = static_cast<double>(bytes) / 1e9;
  fmt::print("GB/s={:.3f} cpu_s/GB={:.3f}", gigabytes / seconds_since(start),
             (cpu_seconds() - cpu_before) / gigabytes);
  reader.request_stop();
  reader.join();
  print_latencies("read", reads);
}

/// Keeps `window` puts in flight. Returns each one's latency.
std::vector<double> put_all(store::ShardStore& store, const std::vector<Buffer>& records,
                            std::ptrdiff_t window) {
  std::vector<double> latencies(records.size());
  std::mutex mutex;
  std::condition_variable finished;
  std::ptrdiff_t in_flight = 0;
  Status outcome;
  const auto await_fewer_than = [&](std::ptrdiff_t most) {
    std::unique_lock lock(mutex);
    finished.wait(lock, [&] { return in_flight < most; });
    ++in_flight;
  };
  for (std::size_t number = 0; number < records.size(); ++number) {
    await_fewer_than(window);
    store.put(records[number], Priority::checkpoint,
              [&, number, start = Clock::now()](const Result<Done>& done) {
                const std::lock_guard lock(mutex);
                latencies[number] = seconds_since(start);
                if (!done.ok()) outcome = done.failure();
                --in_flight;
                finished.notify_one();
              });
  }
  await_fewer_than(1);
  if (!outcome.ok()) raise(outcome);
  return latencies;
}

void run_store(const Settings& settings) {
  constexpr std::uint64_t read_txn = 1;
  constexpr std::uint64_t old_txn = 2;
  constexpr std::uint64_t first_new_txn = 3;
  const std::uint64_t count = settings.bytes / settings.record_bytes;
  const store::StoreOptions options{settings.folder, settings.full ? settings.bytes * 5 / 4 : 1024 * GiB};
  const auto open = [&] {
    return std::make_unique<store::ShardStore>(options, store::open_disk(settings.folder), settings.tuning);
  };

  auto store = open();
  put_all(*store, make_records(small_read_shards, small_read_bytes, read_txn, 1), settings.window);
  if (settings.full) {
    const std::uint64_t old_count = (options.capacity_bytes - store->usage().used_bytes) / 1000 * 995;
    put_all(*store, make_records(old_count / settings.record_bytes, settings.record_bytes, old_txn, 1),
            settings.window);
    store->allow_eviction(TxnId{old_txn}, 0);
  }

  const auto records = make_records(count, settings.record_bytes, first_new_txn, settings.txns);
  std::vector<double> puts;
  measure(
      count * settings.record_bytes, [&] { puts = put_all(*store, records, settings.window); },
      [&](std::uint32_t number) {
        const auto outcome = std::make_shared<std::promise<bool>>();
        auto succeeded = outcome->get_future();
        store->read(shard_id(read_txn, number), 0, small_read_bytes - format::shard_header_bytes, false,
                    Priority::small_read,
                    [outcome](const Result<Buffer>& got) { outcome->set_value(got.ok()); });
        require(succeeded.get(), "a shard that is held can be read");
      });
  print_latencies("put", puts);

  store.reset();
  Instant start = Clock::now();
  store = open();
  fmt::print(" start_s={:.3f}", seconds_since(start));
  start = Clock::now();
  const store::Usage usage = store->usage();
  fmt::print(" usage_ms={:.3f}", seconds_since(start) * 1e3);
}

}  // namespace

int main(int argc, char** argv) {
  Settings settings;
  store::Tuning& tuning = settings.tuning;
  CLI::App app("Measures the shard store. It keeps all the records in memory.");
  app.option_defaults()->always_capture_default();
  const auto add_size = [&](const char* name, std::uint64_t& bytes, const char* help) {
    return app.add_option(name, bytes, help)->transform(CLI::AsSizeValue(false));
  };
  app.add_option("folder", settings.folder, "A folder on the disk; the benchmark cleans up after itself")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_size("--bytes", settings.bytes, "How much to write");
  add_size("--record", settings.record_bytes, "One record, with its header")
      ->check(CLI::Range(format::shard_header_bytes, limits::longest_segment_bytes));
  app.add_option("--txns", settings.txns, "Transactions written at once")->check(CLI::PositiveNumber);
  app.add_option("--window", settings.window, "Puts in flight")->check(CLI::PositiveNumber);
  app.add_flag("--full", settings.full, "Start with the buffer full of evictable shards");
  app.add_option("--lanes", tuning.lanes, "Writes in flight")->check(CLI::PositiveNumber);
  app.add_option("--syncs", tuning.sync_threads, "Syncs in flight")->check(CLI::PositiveNumber);
  add_size("--batch", tuning.batch_bytes, "One write");
  add_size("--file", tuning.file_bytes, "One file");
  app.add_option("--recycle", tuning.recycle, "Overwrite evicted files");
  CLI11_PARSE(app, argc, argv);

  settings.folder /= "disk-bench-" + random_token(4);
  auto outcome = attempt([&] {
    fs::create_directory(settings.folder);
    run_store(settings);
  });
  fmt::print("\n");
  fs::remove_all(settings.folder);
  if (!outcome.ok()) fmt::print(stderr, "disk_bench: {}\n", outcome.failure().message);
  return outcome.ok() ? 0 : 1;
}
