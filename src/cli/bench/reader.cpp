// An analysis job: it reads single cells, far more often from some blocks than from others.
#include <poll.h>

#include <array>
#include <cmath>
#include <random>

#include "cli/bench/worker.hpp"
#include "cli/bench/workload.hpp"

namespace cairn::cli::bench {
namespace {

/// Keeps a host's answer within one message. Later reads of the same version are checked but not timed.
constexpr std::size_t most_timed_reads = 1'000'000;

bool order_arrives_by(Instant deadline) {
  const auto wait = std::max<std::chrono::nanoseconds>(0ns, deadline - Clock::now());
  const timespec limit{wait / 1s, (wait % 1s).count()};
  pollfd parent{parent_socket, POLLIN, 0};
  return ::ppoll(&parent, 1, &limit, nullptr) > 0;
}

class Reader {
 public:
  explicit Reader(const Assignment& assignment)
      : plan_(assignment.plan),
        workload_(plan_),
        store_(connect(plan_, assignment.config)),
        random_(plan_.seed + assignment.index) {}

  /// Reads until the next order arrives, and at least once.
  Tally follow(const Order& order) {
    const Version version = store_.run(plan_.run).open(order.version);
    const auto interval = std::chrono::nanoseconds(1s) / plan_.reads_per_s;
    Tally tally;
    Instant next;
    do {
      next = Clock::now() + interval;
      read_cell(version, order.clock_offset, tally);
    } while (!order_arrives_by(next));
    return tally;
  }

 private:
  /// The n-th most popular block is drawn with a chance near 1/n. All readers have the same favourites,
  /// and these lie all over the version.
  std::uint64_t draw_block() {
    const auto blocks = static_cast<double>(workload_.blocks());
    const auto place =
        static_cast<std::uint64_t>(std::pow(blocks + 1, std::uniform_real_distribution()(random_)));
    constexpr __uint128_t prime = (std::uint64_t{1} << 61) - 1;
    return static_cast<std::uint64_t>(place * prime % workload_.blocks());
  }

  void read_cell(const Version& version, std::uint64_t clock_offset, Tally& tally) {
    std::uint64_t block = draw_block();
    while (workload_.form(block).size == 0) block = draw_block();
    const std::uint64_t block_size = workload_.form(block).size;
    const std::uint64_t offset = random_() % divide_up(block_size, 8) * 8;
    const std::string key = Workload::key(block);
    std::array<std::byte, 8> cell{};
    const std::size_t size = std::min<std::uint64_t>(cell.size(), block_size - offset);

    const Stamp began = stamp_now(clock_offset);
    const Instant start = Clock::now();
    version.get(key, offset, cell.data(), size);
    const std::chrono::nanoseconds took = Clock::now() - start;

    if (tally.reads.size() <= most_timed_reads / plan_.readers) {
      tally.reads.push_back({began, static_cast<std::uint64_t>(took.count())});
    }
    workload_.check(version.id(), block, offset, {cell.data(), size}, tally);
  }

  Plan plan_;
  Workload workload_;
  Store store_;
  std::mt19937_64 random_;
};

}  // namespace

void serve_as_reader(const Assignment& assignment) {
  Reader reader(assignment);
  Tally tally;
  while (const auto order = receive<Order>(parent_socket)) {
    send(parent_socket, Answer{{}, tally});
    tally = order->step == Step::follow ? reader.follow(*order) : Tally();
  }
}

}  // namespace cairn::cli::bench
