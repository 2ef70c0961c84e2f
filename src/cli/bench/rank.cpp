// One rank of the job that writes, or of the job that restarts.
#include <ctime>
#include <thread>

#include "base/file.hpp"
#include "base/threads.hpp"
#include "cli/bench/worker.hpp"
#include "cli/bench/workload.hpp"

namespace cairn::cli::bench {
namespace {

/// A size from the kernel's account of this process, such as "VmRSS:".
std::uint64_t memory_bytes(std::string_view name) {
  const std::string status = read_file("/proc/self/status");
  return std::stoull(status.substr(status.find(name) + name.size())) * KiB;
}

std::uint64_t cpu_ns(clockid_t clock) { return std::chrono::nanoseconds(cpu_time(clock)).count(); }

/// Of all threads but this one.
std::uint64_t background_cpu_ns() {
  const std::uint64_t own = cpu_ns(CLOCK_THREAD_CPUTIME_ID);
  return cpu_ns(CLOCK_PROCESS_CPUTIME_ID) - own;
}

/// Blocks in a rank's memory.
struct Held {
  Held(const Workload& workload, Share held) : share(held), memory(workload.bytes(share)) {
    blocks.reserve(share.end - share.first);
    for (std::uint64_t block = share.first; block < share.end; ++block) {
      std::byte* start = memory.data() + workload.bytes({share.first, block});
      blocks.push_back({Workload::key(block), 0, start, workload.form(block).size});
    }
  }

  void for_each(const std::function<void(std::uint64_t block, ByteSpan)>& visit) const {
    for (std::uint64_t block = share.first; const ReadRequest& place : blocks)
      visit(block++, {static_cast<std::byte*>(place.into), place.size});
  }

  Share share;
  std::vector<std::byte> memory;
  std::vector<ReadRequest> blocks;  ///< Each one's key, and its place in that memory.
};

class Rank {
 public:
  explicit Rank(const Assignment& assignment)
      : plan_(assignment.plan),
        workload_(plan_),
        own_(workload_, workload_.share(assignment.role, assignment.index, assignment.index + 1)),
        common_(workload_, workload_.common(assignment.role)),
        own_memory_bytes_(memory_bytes("VmRSS:")),
        store_(connect(plan_, assignment.config)),
        run_(store_.run(plan_.run)),
        me_{assignment.index, count_of(assignment.role, plan_)} {}

  Tally obey(const Order& order) {
    Tally tally;
    const Stamp now = stamp_now(order.clock_offset);
    if (now < order.start_at) std::this_thread::sleep_for(std::chrono::nanoseconds(order.start_at - now));

    const std::uint64_t cpu_before = cpu_ns(CLOCK_PROCESS_CPUTIME_ID);
    tally.first_start = stamp_now(order.clock_offset);
    try {
      perform(order, tally);
    } catch (const Aborted& error) {
      if (plan_.faults == 0 || order.step != Step::write) throw;
      tally.abort_reason = error.what();
    }
    tally.last_end = stamp_now(order.clock_offset);
    tally.cpu_ns = cpu_ns(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
    return tally;
  }

  /// The most that the library has added to this process so far.
  std::uint64_t client_memory_bytes() const {
    return std::max(memory_bytes("VmHWM:"), own_memory_bytes_) - own_memory_bytes_;
  }

 private:
  void perform(const Order& order, Tally& tally) {
    switch (order.step) {
      case Step::hire:
        me_.job = fmt::format("bench-{:016x}", order.version);
        break;
      case Step::generate:
        for (const Held* held : {&own_, &common_})
          held->for_each([&](auto block, ByteSpan bytes) { workload_.fill(order.version, block, 0, bytes); });
        break;
      case Step::check:
        for (const Held* held : {&own_, &common_}) {
          held->for_each(
              [&](auto block, ByteSpan bytes) { workload_.check(order.version, block, 0, bytes, tally); });
        }
        break;
      case Step::copy:
        spare_ = own_.memory;
        break;
      case Step::meet:
        run_.restart(me_);
        break;
      case Step::write:
        return write(order, tally);
      case Step::weigh:
        tally.most_memory_bytes = client_memory_bytes();
        break;
      case Step::restart:
        return restart(order, tally);
      case Step::load:
        return load(run_.open(order.version));
      default:
        fail(Errc::invalid, "a rank cannot take step {}", static_cast<int>(order.step));
    }
  }

  void write(const Order& order, Tally& tally) {
    me_.attempt = order.attempt;
    const std::uint64_t background_before = background_cpu_ns();
    Transaction transaction =
        run_.begin(order.version, me_, {plan_.deadline, WhenFull::wait, plan_.wait_limit, {}});
    tally.last_begun = stamp_now(order.clock_offset);
    for (std::uint64_t block = own_.share.first; block < own_.share.end; ++block) {
      const ReadRequest& held = own_.blocks[block - own_.share.first];
      const Layout& layout = workload_.form(block).layout;
      if (plan_.borrow) {
        transaction.put_borrowed(held.key, held.into, held.size, layout);
      } else {
        transaction.put(held.key, held.into, held.size, layout);
      }
    }
    WriteStats stats;
    if (plan_.async) {
      const Commit commit = transaction.commit_async();
      tally.last_return = stamp_now(order.clock_offset);
      stats = commit.wait();
    } else {
      stats = transaction.commit();
    }
    tally.first_end = stamp_now(order.clock_offset);
    tally.background_cpu_ns = std::max(background_cpu_ns(), background_before) - background_before;
    tally.spooled_bytes = stats.spooled_bytes;
    tally.blocked_by = stats.blocked_by;
    tally.last_finish = stamp_of(stats.finished, order.clock_offset);
    tally.most_room_wait_ns = stats.room_wait.count();
  }

  void restart(const Order& order, Tally& tally) {
    const VersionId expected = order.version;
    const auto version = run_.restart(me_);
    tally.last_begun = stamp_now(order.clock_offset);
    if (!version) fail(Errc::corrupt, "the restart found no version, though {} is committed", expected);
    if (version->id() != expected) {
      fail(Errc::corrupt, "the restart opened version {} instead of {}", version->id(), expected);
    }
    load(*version);
    tally.last_finish = stamp_now(order.clock_offset);
  }

  void load(const Version& version) {
    if (!common_.blocks.empty()) version.get_many(common_.blocks);
    version.get_many(own_.blocks);
  }

  Plan plan_;
  Workload workload_;
  Held own_;
  Held common_;
  std::vector<std::byte> spare_;
  std::uint64_t own_memory_bytes_;
  Store store_;
  Run run_;
  Participant me_;
};

}  // namespace

void serve_as_rank(const Assignment& assignment) {
  Rank rank(assignment);
  while (const auto order = receive<Order>(parent_socket)) send(parent_socket, Answer{{}, rank.obey(*order)});
}

}  // namespace cairn::cli::bench
