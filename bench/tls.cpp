// The CPU time that each end spends on a connection and on its bytes, with TLS and without.
#include <fmt/core.h>
#include <malloc.h>

#include <ctime>

#include "base/credential.hpp"
#include "net/tcp.hpp"
#include "net/tls_stream.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

double thread_cpu_s() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

/// Of a network with one thread.
double cpu_s(Network& network) {
  Mailbox<double> answer;
  network.schedule(0ms, [&] { answer.put(thread_cpu_s()); });
  return answer.take();
}

class Cost : public testing::TestWithParam<Tls> {};

TEST_P(Cost, OfAConnection) {
  constexpr int rounds = 20;
  constexpr int at_once = 18;
  Network server(secret, 1, GetParam());
  Network client(issue_credential(secret, CredentialId::owner), 1, GetParam());
  const Address address = loopback(server.listen(
      loopback(0), {.on_message = [](auto&, const Incoming&, const Respond& respond) { respond(Outgoing{}); },
                    .on_close = [](std::uint64_t, bool) {}}));
  ask(*client.connect(address), {1}).value();

  const double client_s = cpu_s(client), server_s = cpu_s(server);
  const std::size_t memory = mallinfo2().uordblks;
  std::vector<std::shared_ptr<Channel>> channels;
  for (int round = 0; round < rounds; ++round) {
    std::vector<Started> calls(at_once);
    for (Started& call : calls) call = start_call(*channels.emplace_back(client.connect(address)), {1});
    for (Started& call : calls) call.result.get().value();
  }
  constexpr double count = rounds * at_once;
  fmt::print("tls {}: a connection takes the client {:.3f} ms, the server {:.3f} ms, and both {:.1f} KiB\n",
             name_of(GetParam()), (cpu_s(client) - client_s) / count * 1e3,
             (cpu_s(server) - server_s) / count * 1e3,
             static_cast<double>(mallinfo2().uordblks - memory) / count / KiB);
}

constexpr std::size_t shard_bytes = 512 * KiB;
/// No cache holds it.
constexpr std::size_t memory_bytes = 64 * MiB;
constexpr std::size_t stream_bytes = 16 * memory_bytes;

/// Sends or receives its memory again and again, shard by shard, on its own thread.
struct End {
  void start(std::unique_ptr<Stream> plain, const TlsContext& tls) {
    stream = tls ? encrypt(std::move(plain), *loops.next(), tls, role, own) : std::move(plain);
    began_s = thread_cpu_s();
    if (role == Role::client) await_end();
    role == Role::client ? send() : receive();
  }

  ByteSpan rest_of_shard() const {
    return memory.span().subspan(moved % memory_bytes, shard_bytes - moved % shard_bytes);
  }

  void send() {
    for (std::size_t sent = 1; sent > 0 && moved < stream_bytes; moved += sent)
      sent = stream->write(std::array{ByteView(rest_of_shard())}).value();
    if (moved < stream_bytes) return stream->when_writable([this] { send(); });
    spent_s.put(thread_cpu_s() - began_s);
  }

  /// The handshake needs a reader.
  void await_end() {
    std::array<std::byte, 1> never{};
    if (stream && stream->read(never, {}).ok()) stream->when_readable([this] { await_end(); });
  }

  void receive() {
    for (std::size_t got = 1; got > 0 && moved < stream_bytes; moved += got)
      got = stream->read(rest_of_shard(), {}).value();
    if (moved == stream_bytes) return spent_s.put(thread_cpu_s() - began_s);
    if (moved > 0) stream->expect(rest_of_shard().size());
    stream->when_readable([this] { receive(); });
  }

  ~End() {
    loops.next()->post([this] { stream.reset(); });
    loops.stop();
  }

  const Role role;
  const Buffer memory;
  const Identity own{secret};
  Loops loops{1};
  std::shared_ptr<void> dialing;
  std::unique_ptr<Stream> stream;
  std::size_t moved = 0;
  double began_s = 0;
  Mailbox<double> spent_s;
};

void stream_between_threads(Tls tls, int pairs) {
  const TlsContext serving = tls == Tls::off ? nullptr : server_context(secret, "localhost");
  const TlsContext asking = tls == Tls::off ? nullptr : client_context(node_key(secret));
  const Buffer data = random_bytes(memory_bytes);
  std::vector<std::unique_ptr<End>> senders, receivers;
  for (int i = 0; i < pairs; ++i) {
    senders.emplace_back(new End{Role::client, Buffer::copy_of(data)});
    receivers.emplace_back(new End{Role::server, Buffer::allocate(memory_bytes)});
    std::ranges::fill(receivers.back()->memory.span(), std::byte{});
  }
  for (int i = 0; i < pairs; ++i) {
    End &sender = *senders[i], &receiver = *receivers[i];
    const Address address =
        loopback(accept_on(loopback(0), {&receiver.loops, &receiver.loops, &receiver.loops},
                           [&](auto&, auto plain) { receiver.start(std::move(plain), serving); }));
    sender.loops.next()->post([&, address] {
      sender.dialing = dial(*sender.loops.next(), address, 0,
                            [&](auto plain) { sender.start(std::move(plain.value()), asking); });
    });
  }
  double send_s = 0, receive_s = 0;
  for (const auto& sender : senders) send_s += sender->spent_s.take();
  for (const auto& receiver : receivers) receive_s += receiver->spent_s.take();
  for (const auto& receiver : receivers) EXPECT_TRUE(text_of(receiver->memory) == text_of(data));
  const double gigabytes = pairs * (stream_bytes / 1e9);
  fmt::print("tls {}, {} streams: a GB takes the sender {:.3f} s and the receiver {:.3f} s\n", name_of(tls),
             pairs, send_s / gigabytes, receive_s / gigabytes);
}

TEST_P(Cost, OfOneStream) { stream_between_threads(GetParam(), 1); }
TEST_P(Cost, OfFourStreams) { stream_between_threads(GetParam(), 4); }

INSTANTIATE_TEST_SUITE_P(Settings, Cost, testing::Values(Tls::off, Tls::always));

}  // namespace
}  // namespace cairn::net::test
