// The hardware's limit for a checkpoint: plain TCP over loopback, direct writes, and one sync for each
// stream. Prints the stall and the receivers' CPU time as JSON.
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <barrier>
#include <cstring>
#include <ctime>
#include <random>
#include <thread>

#include "base/buffer.hpp"
#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

constexpr ssize_t piece_bytes = MiB;

void check(bool done, const char* what) {
  if (!done) fail_errno(what);
}

double thread_cpu_s() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

/// Both ends of one connection, and the bytes that it will carry.
struct Transfer {
  Transfer(std::size_t bytes, std::filesystem::path to) : data(Buffer::allocate(bytes)), path(std::move(to)) {
    const Descriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    if (listener.get() < 0 || sender.get() < 0) fail_errno("cannot open a socket");
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* name = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    check(::bind(listener.get(), name, size) == 0 && ::listen(listener.get(), 1) == 0 &&
              ::getsockname(listener.get(), name, &size) == 0 && ::connect(sender.get(), name, size) == 0,
          "cannot connect");
    receiver = Descriptor(::accept(listener.get(), nullptr, nullptr));
  }

  void fill() const {
    std::mt19937_64 random(std::random_device{}());
    std::ranges::generate(std::span(reinterpret_cast<std::uint64_t*>(data.data()), data.size() / 8), random);
  }

  void send() const {
    for (std::size_t at = 0; at < data.size(); at += piece_bytes)
      check(::send(sender.get(), data.data() + at, piece_bytes, 0) == piece_bytes, "cannot send");
    char reply = 0;
    check(::recv(sender.get(), &reply, 1, 0) == 1, "cannot read the reply");
  }

  void receive(const Buffer& piece) const {
    const Descriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL | O_DIRECT);
    check(::fallocate(file.get(), 0, 0, static_cast<off_t>(data.size())) == 0, "cannot allocate");
    for (std::size_t at = 0; at < data.size(); at += piece_bytes) {
      check(::recv(receiver.get(), piece.data(), piece_bytes, MSG_WAITALL) == piece_bytes, "cannot receive");
      check(::write(file.get(), piece.data(), piece_bytes) == piece_bytes, "cannot write");
    }
    check(::fdatasync(file.get()) == 0, "cannot sync");
    check(::send(receiver.get(), "", 1, 0) == 1, "cannot reply");
  }

  void compare_and_remove(const Buffer& piece) const {
    const Descriptor file = open_file(path, O_RDONLY | O_DIRECT);
    for (std::size_t at = 0; at < data.size(); at += piece_bytes) {
      check(::read(file.get(), piece.data(), piece_bytes) == piece_bytes, "cannot read");
      require(std::memcmp(piece.data(), data.data() + at, piece_bytes) == 0, "a file holds what was sent");
    }
    std::filesystem::remove(path);
  }

  Buffer data;
  std::filesystem::path path;
  Descriptor sender{::socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor receiver;
};

void measure(const std::filesystem::path& folder, std::size_t streams, std::size_t stream_bytes) {
  std::vector<Transfer> transfers;
  transfers.reserve(streams);
  for (std::size_t i = 0; i < streams; ++i) transfers.emplace_back(stream_bytes, folder / std::to_string(i));

  Instant began;
  Instant ended;
  std::atomic<double> cpu_s = 0;
  std::barrier all(static_cast<std::ptrdiff_t>(2 * streams),
                   [&]() noexcept { began = std::exchange(ended, Clock::now()); });
  std::vector<std::jthread> threads;
  for (const Transfer& transfer : transfers) {
    threads.emplace_back([&] {
      transfer.fill();
      all.arrive_and_wait();
      transfer.send();
      all.arrive_and_wait();
    });
    threads.emplace_back([&] {
      const Buffer piece = Buffer::copy_of(std::vector<std::byte>(piece_bytes));
      all.arrive_and_wait();
      const double before = thread_cpu_s();
      transfer.receive(piece);
      cpu_s += thread_cpu_s() - before;
      all.arrive_and_wait();
      transfer.compare_and_remove(piece);
    });
  }
  threads.clear();
  fmt::print("{{\"bytes\": {}, \"stall_s\": {}, \"receiver_cpu_s\": {}}}\n", streams * stream_bytes,
             std::chrono::duration<double>(ended - began).count(), cpu_s.load());
}

}  // namespace
}  // namespace cairn

int main(int argc, char** argv) try {
  std::string folder;
  std::size_t streams = 128;
  std::size_t bytes = 2 * cairn::GiB;
  CLI::App app("Time plain TCP and direct writes");
  app.add_option("folder", folder, "An empty one, on the disk to measure")->required();
  app.add_option("--streams", streams)->check(CLI::PositiveNumber);
  app.add_option("--bytes", bytes, "In all; each stream's share is rounded up to 1 MiB");
  CLI11_PARSE(app, argc, argv);
  cairn::measure(folder, streams, cairn::round_up(bytes / streams, cairn::piece_bytes));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
