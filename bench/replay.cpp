// Sends ready-made shards to node 0 of a running cluster as ranks do, while it reads a tenth of them as a
// drain does. Then it reads them all as a restart does. It compares what it reads, and prints each
// direction's rate and CPU time as JSON.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <ctime>
#include <latch>
#include <random>

#include "client/cluster/protocol.hpp"
#include "format/shard.hpp"
#include "net/rpc.hpp"

namespace cairn {
namespace {

constexpr std::uint32_t puts_per_drained = 10;
constexpr std::size_t drain_connections = 16;
constexpr Millis timeout = 60s;

struct Options {
  std::string config;
  pid_t pid = 0;
  std::size_t connections = 2000;
  std::size_t bytes = 8 * GiB;
  std::uint32_t shard_bytes = 494 * KiB;  ///< As small ranks make them of random bytes.
  unsigned threads = 16;
  bool ends_only = false;
};

double seconds_on(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

class Replay {
 public:
  explicit Replay(const Options& options)
      : config_(load_cluster_config(options.config)),
        shard_bytes_(options.shard_bytes),
        compared_bytes_(options.ends_only ? KiB : shard_bytes_ / 2),
        ranks_(config_.for_clients().secret, options.threads, config_.tls),
        nodes_(config_.secret, 2, config_.tls) {
    require(clock_getcpuclockid(options.pid, &node_clock_) == 0, "the node's process exists");
    std::mt19937_64 random(random_u64());
    std::ranges::generate(std::span(reinterpret_cast<std::uint64_t*>(data_.data()), data_.size() / 8),
                          random);
    channels_.resize(options.connections);
    for (auto& channel : channels_) channel = ranks_.connect(config_.nodes.at(0).address);
    for (auto& channel : drains_) channel = nodes_.connect(config_.nodes.at(0).address);
  }

  using Step = void (Replay::*)(net::Channel&, std::uint32_t shard, std::function<void()> next);

  /// Takes the step for each shard from `first` to before `end`, with one under way on every connection.
  std::string time(Step step, std::uint32_t first, std::uint32_t end) {
    const double node_s = seconds_on(node_clock_);
    const double own_s = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
    const Instant began = Clock::now();
    std::vector<std::promise<void>> done(channels_.size());
    std::vector<std::future<void>> ends;
    for (std::uint32_t i = 0; i < channels_.size(); ++i) {
      ends.push_back(done[i].get_future());
      go_on(step, *channels_[i], first + i, end, std::make_shared<std::promise<void>>(std::move(done[i])));
    }
    for (const auto& one : ends) one.wait();
    while (draining_ > 0) std::this_thread::sleep_for(1ms);
    const double gb = (end - first) * (shard_bytes_ / 1e9);
    return fmt::format(R"({{"gb_s": {}, "node_cpu": {}, "sender_cpu": {}}})",
                       gb / std::chrono::duration<double>(Clock::now() - began).count(),
                       (seconds_on(node_clock_) - node_s) / gb,
                       (seconds_on(CLOCK_PROCESS_CPUTIME_ID) - own_s) / gb);
  }

  void put(net::Channel& channel, std::uint32_t shard, std::function<void()> next) {
    const Buffer header = Buffer::allocate(format::shard_header_bytes);
    format::write_shard_header(id_of(shard), bytes_of(shard), header.span());
    net::call(channel, protocol::PutShard{}, timeout,
              [this, shard, next = std::move(next)](Result<protocol::Stored> stored) {
                require(stored.value().boot != 0, "the node has room");
                if (shard % puts_per_drained == 0) drain(shard);
                next();
              },
              {header, bytes_of(shard)});
  }

  void get(net::Channel& channel, std::uint32_t shard, std::function<void()> next) {
    read(channel, shard, Priority::checkpoint, std::move(next));
  }

 private:
  void drain(std::uint32_t shard) {
    ++draining_;
    read(*drains_[shard / puts_per_drained % drains_.size()], shard, Priority::background,
         [this] { --draining_; });
  }

  void read(net::Channel& channel, std::uint32_t shard, Priority priority, std::function<void()> next) {
    net::call(channel, protocol::ReadShard{.id = id_of(shard), .length = shard_bytes_, .priority = priority},
              timeout, [this, shard, next = std::move(next)](Result<Buffer> got) {
                require(ends_of(got.value()) == ends_of(bytes_of(shard)),
                        "a shard comes back as it was sent");
                next();
              });
  }

  std::pair<std::string_view, std::string_view> ends_of(ByteView shard) const {
    require(shard.size() == shard_bytes_, "a shard comes back whole");
    return {text_of(shard.first(compared_bytes_)), text_of(shard.last(compared_bytes_))};
  }

  void go_on(Step step, net::Channel& channel, std::uint32_t shard, std::uint32_t end,
             const std::shared_ptr<std::promise<void>>& done) {
    if (shard >= end) return done->set_value();
    (this->*step)(channel, shard,
                  [=, this, &channel] { go_on(step, channel, shard + channels_.size(), end, done); });
  }

  format::ShardId id_of(std::uint32_t shard) const { return {{{.txn = txn_, .number = shard}}}; }
  Buffer bytes_of(std::uint32_t shard) const { return data_.slice(shard % shard_bytes_, shard_bytes_); }

  const ClusterConfig config_;
  const std::uint32_t shard_bytes_;
  const std::size_t compared_bytes_;         ///< At each end of a shard.
  const TxnId txn_{~std::uint64_t{0} >> 1};  ///< Later than any that the catalog could call ended.
  const Buffer data_ = Buffer::allocate(std::size_t{2} * shard_bytes_);
  clockid_t node_clock_{};
  std::atomic<std::size_t> draining_ = 0;
  net::Network ranks_;
  net::Network nodes_;
  std::array<std::shared_ptr<net::Channel>, drain_connections> drains_;
  std::vector<std::shared_ptr<net::Channel>> channels_;
};

}  // namespace
}  // namespace cairn

int main(int argc, char** argv) try {
  using cairn::Replay;
  cairn::Options options;
  CLI::App app("Time one node's shards, in and out");
  app.add_option("config", options.config, "The cluster's file")->required();
  app.add_option("pid", options.pid, "The process of node 0")->required();
  app.add_option("--connections", options.connections)->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.bytes);
  app.add_option("--shard", options.shard_bytes, "Its bytes")->check(CLI::Range(256 << 10, 2 << 20));
  app.add_option("--threads", options.threads, "Of the sender");
  app.add_flag("--ends-only", options.ends_only, "Compare only what bench/fast_disk.cpp keeps of a shard");
  CLI11_PARSE(app, argc, argv);

  if (options.ends_only && options.shard_bytes % cairn::page_bytes != cairn::page_bytes / 2)
    cairn::fail(cairn::Errc::invalid, "the stand-in disk needs shards that end in the middle of a page");
  Replay replay(options);
  const std::uint32_t first = options.connections;
  const std::uint32_t end = first + cairn::divide_up(options.bytes, options.shard_bytes);
  replay.time(&Replay::put, 0, first);  // The handshakes, and the node's first use of its memory.
  const std::string in = replay.time(&Replay::put, first, end);
  fmt::print("{{\"in\": {}, \"out\": {}}}\n", in, replay.time(&Replay::get, first, end));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
