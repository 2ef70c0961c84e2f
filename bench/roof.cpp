// The least that a node and its clients must do for a byte: the kernel's copies, the cipher and one checksum,
// with no messages, disks or hand-offs. Prints what bench/replay.cpp does, for the same shards and
// connections.
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <semaphore>
#include <thread>

#include "base/aes_gcm.hpp"
#include "base/clock.hpp"
#include "base/crc32c.hpp"
#include "base/file.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

constexpr std::size_t content_bytes = 16 * KiB;
constexpr std::size_t record_bytes = content_bytes + AesGcm::tag_bytes;
constexpr std::size_t flying_bytes = 32 * MiB;

struct Options {
  std::size_t connections = 2000;
  std::size_t bytes = 8 * GiB;
  std::size_t shard_bytes = 494 * KiB;
  std::size_t batch_records = 16;
  std::size_t node_cores = 4;
};

void check(bool done, const char* what) {
  if (!done) fail_errno(what);
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  check(::setsockopt(socket.get(), level, option, &value, sizeof value) == 0, "cannot set an option");
}

/// Both ends of a connection, and the shard that is arriving on it.
struct Link {
  Descriptor sender{::socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor receiver;
  std::byte* shard = nullptr;
  std::size_t records = 0;
  std::string unopened;
};

/// One thread, on a core of its own.
struct Worker {
  Worker(std::size_t pool_bytes, std::size_t batch_records)
      : pool(Buffer::copy_of(std::vector<std::byte>(pool_bytes))),
        batch(Buffer::allocate(batch_records * record_bytes)) {}

  std::byte* next_shard(std::size_t bytes) {
    if (used + bytes > pool.size()) used = 0;
    return pool.data() + std::exchange(used, used + bytes);
  }

  const std::unique_ptr<AesGcm> cipher = AesGcm::fastest(std::array<std::byte, AesGcm::key_bytes>{});
  const Buffer pool;
  const Buffer batch;
  std::size_t used = 0;
};

/// Every shard once, into the node or out of it.
class Transfer {
 public:
  Transfer(const Options& options, bool inward)
      : options_(options),
        inward_(inward),
        records_(divide_up(options.shard_bytes, content_bytes)),
        shard_bytes_(records_ * content_bytes),
        rounds_(divide_up(options.bytes, shard_bytes_ * options.connections)),
        links_(options.connections),
        room_(static_cast<std::ptrdiff_t>(divide_up(flying_bytes, shard_bytes_))) {
    const Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* name = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    check(listener && ::bind(listener.get(), name, size) == 0 && ::listen(listener.get(), 1) == 0 &&
              ::getsockname(listener.get(), name, &size) == 0,
          "cannot listen");
    for (Link& link : links_) {
      check(::connect(link.sender.get(), name, size) == 0, "cannot connect");
      link.receiver = Descriptor(::accept(listener.get(), nullptr, nullptr));
      set_option(link.sender, IPPROTO_TCP, TCP_NODELAY, 1);
      set_option(link.receiver, SOL_SOCKET, SO_RCVLOWAT, 2 * shard_bytes_);  // It widens the buffer.
      await_rest(link);
    }
  }

  std::string time(std::span<const int> cores) {
    std::atomic<double> node_s = 0;
    std::atomic<double> client_s = 0;
    std::vector<std::jthread> threads;
    threads.reserve(cores.size());
    const Instant began = Clock::now();
    for (std::size_t i = 0; i < cores.size(); ++i) {
      threads.emplace_back([&, i] {
        cpu_set_t own{};
        CPU_SET(cores[i], &own);
        check(::sched_setaffinity(0, sizeof own, &own) == 0, "cannot choose a core");
        const bool of_node = i < options_.node_cores;
        const std::size_t count = of_node ? options_.node_cores : cores.size() - options_.node_cores;
        // As in the replay, only the node has more memory in use than its caches hold.
        Worker worker(of_node ? flying_bytes : 2 * shard_bytes_, options_.batch_records);
        const double before = thread_cpu_s();
        of_node == inward_ ? receive_all(worker, i % count, count) : send_all(worker, i % count, count);
        (of_node ? node_s : client_s) += thread_cpu_s() - before;
      });
    }
    threads.clear();
    const double gb = static_cast<double>(rounds_ * links_.size() * shard_bytes_) / 1e9;
    return fmt::format(R"({{"gb_s": {}, "node_cpu": {}, "sender_cpu": {}}})",
                       gb / std::chrono::duration<double>(Clock::now() - began).count(), node_s / gb,
                       client_s / gb);
  }

 private:
  static double thread_cpu_s() {
    timespec used{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  }

  void send_all(Worker& worker, std::size_t first, std::size_t step) {
    for (std::size_t round = 0; round < rounds_; ++round) {
      for (std::size_t i = first; i < links_.size(); i += step) {
        room_.acquire();
        send(worker, links_[i]);
      }
    }
  }

  void send(Worker& worker, const Link& link) const {
    const std::byte* shard = worker.next_shard(shard_bytes_);
    if (inward_) crc32c({shard, shard_bytes_});
    for (std::size_t record = 0; record < records_;) {
      ssize_t size = 0;
      for (; record < records_ && std::cmp_less(size, worker.batch.size()); size += record_bytes) {
        const ByteView content(shard + record++ * content_bytes, content_bytes);
        worker.cipher->seal({}, {}, {&content, 1}, worker.batch.data() + size);
      }
      check(::send(link.sender.get(), worker.batch.data(), size, record < records_ ? MSG_MORE : 0) == size,
            "cannot send");
    }
  }

  void receive_all(Worker& worker, std::size_t first, std::size_t step) {
    const Descriptor poller(::epoll_create1(0));
    std::size_t left = 0;
    for (std::size_t i = first; i < links_.size(); i += step, left += rounds_) {
      epoll_event event{.events = EPOLLIN, .data = {.ptr = &links_[i]}};
      check(::epoll_ctl(poller.get(), EPOLL_CTL_ADD, links_[i].receiver.get(), &event) == 0, "cannot poll");
    }
    for (std::array<epoll_event, 64> events; left > 0;) {
      const int count = ::epoll_wait(poller.get(), events.data(), events.size(), -1);
      for (int i = 0; i < count; ++i) left -= receive(worker, *static_cast<Link*>(events[i].data.ptr));
    }
  }

  /// Returns whether the shard is whole.
  bool receive(Worker& worker, Link& link) {
    if (link.records == 0) link.shard = worker.next_shard(shard_bytes_);
    for (bool more = true; more && link.records < records_;) {
      std::byte* end = std::ranges::copy(bytes_of(link.unopened), worker.batch.data()).out;
      const std::size_t wanted =
          std::min(worker.batch.size(), (records_ - link.records) * record_bytes) - link.unopened.size();
      const ssize_t got = ::recv(link.receiver.get(), end, wanted, MSG_DONTWAIT);
      check(got > 0 || errno == EAGAIN, "cannot receive");
      more = std::cmp_equal(got, wanted);
      ByteView bytes(worker.batch.data(), end + std::max<ssize_t>(got, 0));
      for (; bytes.size() >= record_bytes; bytes = bytes.subspan(record_bytes)) {
        std::byte* content = link.shard + link.records++ * content_bytes;
        require(worker.cipher->open({}, {}, bytes.first(record_bytes), content), "a record arrives whole");
        if (inward_) crc32c({content, content_bytes});
      }
      link.unopened = text_of(bytes);
    }
    const bool whole = link.records == records_;
    if (whole) {
      link.records = 0;
      room_.release();
    }
    await_rest(link);
    return whole;
  }

  void await_rest(const Link& link) const {
    const std::size_t rest = (records_ - link.records) * record_bytes - link.unopened.size();
    set_option(link.receiver, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(rest));
  }

  const Options options_;
  const bool inward_;
  const std::size_t records_;  ///< Of a shard.
  const std::size_t shard_bytes_;
  const std::size_t rounds_;
  std::vector<Link> links_;
  std::counting_semaphore<> room_;
};

}  // namespace
}  // namespace cairn

int main(int argc, char** argv) try {
  using cairn::Transfer;
  cairn::Options options;
  CLI::App app("Time the work that no node can avoid, in and out");
  app.add_option("--connections", options.connections)->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.bytes);
  app.add_option("--shard", options.shard_bytes, "Its bytes")->check(CLI::Range(1, 2 << 20));
  app.add_option("--batch", options.batch_records, "Records in a system call")->check(CLI::PositiveNumber);
  app.add_option("--cores", options.node_cores, "Of the node")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  cpu_set_t allowed{};
  cairn::check(::sched_getaffinity(0, sizeof allowed, &allowed) == 0, "cannot list the cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  if (cores.size() <= options.node_cores)
    cairn::fail(cairn::Errc::invalid, "--cores leaves none for clients");
  const std::string in = Transfer(options, true).time(cores);
  fmt::print("{{\"in\": {}, \"out\": {}}}\n", in, Transfer(options, false).time(cores));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
