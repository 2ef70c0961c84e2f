// Measures the shard store on one disk: write rate, CPU, put and small-read latency, start-up.
// Prints one line of figures for each run.
#include <fcntl.h>
#include <liburing.h>
#include <sys/resource.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <atomic>
#include <condition_variable>
#include <future>
#include <thread>

#include "base/file.hpp"
#include "store/disk.hpp"
#include "store/shard_store.hpp"
#include "store/tuning.hpp"

namespace {

using namespace cairn;
namespace fs = std::filesystem;

struct Settings {
  fs::path folder;
  std::string path = "store";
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

// BEGIN bare paths
// Bare write paths, with no index, checksum or acknowledgement: the best that each could do in the store.
class BarePath {
 public:
  explicit BarePath(const Settings& settings)
      : settings_(settings),
        records_(make_records(settings.bytes / settings.record_bytes, settings.record_bytes, 1, 1)),
        per_file_(settings.tuning.file_bytes / settings.record_bytes),
        depth_(settings.tuning.lanes * settings.tuning.batch_bytes / settings.record_bytes),
        files_(divide_up(records_.size(), per_file_)),
        dirty_(files_.size()) {}

  void run() {
    const Descriptor source = open_file(settings_.folder / "read", O_CREAT | O_RDWR | O_DIRECT);
    write_at(source, make_records(1, 8 * MiB, 1, 1)[0], 0);
    write_at(source, make_records(1, 8 * MiB, 1, 1)[0], 8 * MiB);
    if (settings_.path.ends_with("recycled")) write_and_sync();
    const Buffer page = Buffer::allocate(small_read_bytes);
    measure(
        records_.size() * settings_.record_bytes, [&] { write_and_sync(); },
        [&](std::uint32_t number) {
          read_at(source, page.span(), std::uint64_t{number} * small_read_bytes);
        });
  }

 private:
  void write_and_sync() {
    for (std::size_t file = 0; file < files_.size(); ++file) {
      files_[file] = open_file(settings_.folder / std::to_string(file), O_CREAT | O_RDWR | O_DIRECT);
      if (settings_.path.ends_with("append")) continue;
      require(::fallocate(files_[file].get(), 0, 0, settings_.tuning.file_bytes) == 0, "fallocate works");
    }
    sync_folder(settings_.folder);
    std::jthread syncer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (!sync_dirty()) std::this_thread::sleep_for(100us);
      }
      sync_dirty();
    });
    settings_.path.starts_with("uring") ? write_by_ring() : write_by_threads();
  }

  bool sync_dirty() {
    bool any = false;
    for (std::size_t file = 0; file < files_.size(); ++file) {
      if (!dirty_[file].exchange(false)) continue;
      require(::fdatasync(files_[file].get()) == 0, "the sync works");
      any = true;
    }
    return any;
  }

  std::uint64_t offset_of(std::size_t record) const { return record % per_file_ * settings_.record_bytes; }

  void write_by_threads() {
    std::atomic<std::size_t> next = 0;
    std::vector<std::jthread> threads(depth_);
    for (auto& thread : threads) {
      thread = std::jthread([&] {
        for (std::size_t record = next++; record < records_.size(); record = next++) {
          write_at(files_[record / per_file_], records_[record], offset_of(record));
          dirty_[record / per_file_] = true;
        }
      });
    }
  }

  void write_by_ring() {
    io_uring ring{};
    require(::io_uring_queue_init(depth_, &ring, 0) == 0, "io_uring is allowed");
    for (std::size_t sent = 0, done = 0; done < records_.size();) {
      for (; sent < records_.size() && sent - done < depth_; ++sent) {
        io_uring_sqe* request = ::io_uring_get_sqe(&ring);
        ::io_uring_prep_write(request, files_[sent / per_file_].get(), records_[sent].data(),
                              records_[sent].size(), offset_of(sent));
        request->user_data = sent;
      }
      ::io_uring_submit_and_wait(&ring, 1);
      for (io_uring_cqe* reply = nullptr; ::io_uring_peek_cqe(&ring, &reply) == 0; ++done) {
        require(reply->res == static_cast<int>(settings_.record_bytes), "the write works");
        dirty_[reply->user_data / per_file_] = true;
        ::io_uring_cqe_seen(&ring, reply);
      }
    }
    ::io_uring_queue_exit(&ring);
  }

  const Settings& settings_;
  std::vector<Buffer> records_;
  std::size_t per_file_;
  std::size_t depth_;
  std::vector<Descriptor> files_;
  std::vector<std::atomic<bool>> dirty_;
};
// END bare paths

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
  app.add_option("--path", settings.path, "The store, or a bare write path")
      ->check(CLI::IsMember({"store", "threads-append", "threads-fresh", "threads-recycled", "uring-append",
                             "uring-fresh", "uring-recycled"}));
  add_size("--bytes", settings.bytes, "How much to write");
  add_size("--record", settings.record_bytes, "One record, with its header")
      ->check(CLI::Range(format::shard_header_bytes, limits::segment_bytes));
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
    settings.path == "store" ? run_store(settings) : BarePath(settings).run();
    return Done{};
  });
  fmt::print("\n");
  fs::remove_all(settings.folder);
  if (!outcome.ok()) fmt::print(stderr, "disk_bench: {}\n", outcome.failure().message);
  return outcome.ok() ? 0 : 1;
}
