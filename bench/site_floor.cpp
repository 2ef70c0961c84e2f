// The limit of a site's links and disks, for a checkpoint and for a restart: plain TCP, one direct write or
// read of each byte, and one sync for each stream. There is no parity.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <condition_variable>
#include <random>
#include <thread>

#include "base/buffer.hpp"
#include "base/clock.hpp"
#include "base/file.hpp"
#include "base/ids.hpp"
#include "base/limits.hpp"
#include "base/result.hpp"

namespace cairn {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr ssize_t piece_bytes = MiB;

/// A stream's pieces, or else how many hosts are to meet on this connection.
struct Request {
  std::uint64_t pieces = 0;
  std::uint64_t hosts = 0;
};

void send(tcp::socket& socket, ByteView bytes) {
  asio::write(socket, asio::buffer(bytes.data(), bytes.size()));
}
void receive(tcp::socket& socket, ByteSpan bytes) {
  asio::read(socket, asio::buffer(bytes.data(), bytes.size()));
}
void signal(tcp::socket& socket) { send(socket, bytes_of("!")); }
void await_signal(tcp::socket& socket) {
  std::byte one{};
  receive(socket, {&one, 1});
}

/// Lets the hosts start each step together.
class Meeting {
 public:
  void join(std::uint64_t hosts) {
    std::unique_lock lock(mutex_);
    const std::uint64_t all = round_up(++arrivals_, hosts);
    complete_.notify_all();
    complete_.wait(lock, [&] { return arrivals_ >= all; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable complete_;
  std::uint64_t arrivals_ = 0;
};

void store_and_return(tcp::socket& socket, const std::filesystem::path& folder, std::uint64_t pieces) {
  const std::filesystem::path path = folder / random_token(8);
  const Descriptor file = open_file(path, O_RDWR | O_CREAT | O_EXCL | O_DIRECT);
  std::filesystem::remove(path);
  if (::fallocate(file.get(), 0, 0, static_cast<off_t>(pieces) * piece_bytes) != 0)
    fail_errno("cannot allocate");
  const Buffer piece = Buffer::copy_of(std::vector<std::byte>(piece_bytes));
  for (std::uint64_t i = 0; i < pieces; ++i) {
    receive(socket, piece.span());
    if (::write(file.get(), piece.data(), piece_bytes) != piece_bytes) fail_errno("cannot write");
  }
  if (::fdatasync(file.get()) != 0) fail_errno("cannot sync");
  signal(socket);

  await_signal(socket);
  for (std::uint64_t i = 0; i < pieces; ++i) {
    if (::pread(file.get(), piece.data(), piece_bytes, static_cast<off_t>(i) * piece_bytes) != piece_bytes)
      fail_errno("cannot read");
    send(socket, piece);
  }
  await_signal(socket);  // Freeing the file must not slow the others.
}

[[noreturn]] void serve(const std::string& host, const std::string& port,
                        const std::filesystem::path& folder) {
  asio::io_context context;
  tcp::acceptor acceptor(context, *tcp::resolver(context).resolve(host, port).begin());
  Meeting meeting;
  for (;;) {
    std::thread([&, socket = acceptor.accept()]() mutable {
      const auto served = attempt([&] {
        Request request;
        receive(socket, std::as_writable_bytes(std::span(&request, 1)));
        if (request.hosts == 0) store_and_return(socket, folder, request.pieces);
        for (int step = 0; step < 3 && request.hosts > 0; ++step) {
          await_signal(socket);
          meeting.join(request.hosts);
          signal(socket);
        }
        return Done{};
      });
      if (!served.ok()) fmt::print(stderr, "{}\n", served.failure().message);
    }).detach();
  }
}

struct Job {
  std::vector<std::string> buffers;
  std::string port = "7440";
  std::uint64_t hosts = 1;
  std::uint64_t host = 0;
  std::uint64_t streams = 64;
  std::uint64_t bytes = 0;
};

void fill(ByteSpan data, std::uint64_t seed) {
  for (auto& word : std::span(reinterpret_cast<std::uint64_t*>(data.data()), data.size() / 8))
    word = mix(++seed);
}

void run(const Job& job) {
  asio::io_context context;
  const auto connect = [&](std::uint64_t buffer, Request request) {
    tcp::socket socket(context);
    asio::connect(socket, tcp::resolver(context).resolve(job.buffers[buffer % job.buffers.size()], job.port));
    socket.set_option(tcp::no_delay(true));
    send(socket, std::as_bytes(std::span(&request, 1)));
    return socket;
  };
  const std::uint64_t pieces = divide_up(job.bytes / job.hosts / job.streams, piece_bytes);
  tcp::socket meeting = connect(0, {.hosts = job.hosts});
  std::vector<Instant> met;
  std::barrier all(static_cast<std::ptrdiff_t>(job.streams), [&]() noexcept {
    signal(meeting);
    await_signal(meeting);
    met.push_back(Clock::now());
  });
  std::vector<std::jthread> streams;
  streams.reserve(job.streams);
  for (std::uint64_t i = 0; i < job.streams; ++i) {
    streams.emplace_back([&, socket = connect(job.host * job.streams + i, {.pieces = pieces})]() mutable {
      const Buffer data = Buffer::allocate(pieces * piece_bytes);
      fill(data.span(), random_u64());
      const Buffer back = Buffer::allocate(data.size());
      std::ranges::fill(back.span(), std::byte{0});
      all.arrive_and_wait();
      send(socket, data);
      await_signal(socket);
      all.arrive_and_wait();
      signal(socket);
      receive(socket, back.span());
      all.arrive_and_wait();
      signal(socket);
      require(text_of(back) == text_of(data), "a stream gets back what it sent");
    });
  }
  streams.clear();
  const auto seconds = [&](int step) {
    return std::chrono::duration<double>(met[step + 1] - met[step]).count();
  };
  fmt::print("{{\"bytes\": {}, \"stall_s\": {:.3f}, \"restart_s\": {:.3f}}}\n",
             pieces * piece_bytes * job.streams * job.hosts, seconds(0), seconds(1));
}

}  // namespace
}  // namespace cairn

int main(int argc, char** argv) try {
  cairn::Job job;
  std::string host;
  std::string folder;
  CLI::App app("Time plain TCP and direct I/O between writers' hosts and buffer nodes");
  app.require_subcommand(1);
  app.add_option("--port", job.port);
  CLI::App* serve = app.add_subcommand("serve", "Run on each buffer node, for a trusted network only");
  serve->add_option("host", host, "The address to listen on")->required();
  serve->add_option("folder", folder, "On the disk to measure")->required();
  CLI::App* run = app.add_subcommand("run", "Run on each writers' host at once");
  run->add_option("--buffers", job.buffers)->delimiter(',')->required();
  run->add_option("--bytes", job.bytes, "Of all hosts; each stream's share is rounded up to 1 MiB")
      ->required();
  run->add_option("--hosts", job.hosts)->check(CLI::PositiveNumber);
  run->add_option("--host", job.host, "This one's number, from 0");
  run->add_option("--streams", job.streams, "From each host")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  if (*serve) cairn::serve(host, job.port, folder);
  cairn::run(job);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
