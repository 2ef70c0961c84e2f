// The other end of a connection, played by the test on a blocking socket so that it can misbehave.
#pragma once

#include <arpa/inet.h>
#include <linux/filter.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/serial.hpp"
#include "net/handshake.hpp"
#include "net/inbox.hpp"
#include "net/outbox.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {

inline const Identity own(secret);
inline const Binding anywhere{"some addresses"};

/// Takes all that may leave out of an outbox, at most `step` bytes at a time.
inline std::string drain(Outbox& outbox, std::size_t step = SIZE_MAX) {
  std::string bytes;
  while (!outbox.empty() && !outbox.held()) {
    std::array<ByteView, 3> pieces;
    const std::size_t before = bytes.size();
    for (const ByteView piece : outbox.gather(pieces))
      bytes += text_of(piece).substr(0, step - (bytes.size() - before));
    outbox.written(bytes.size() - before);
  }
  return bytes;
}

inline std::string encoded(Kind kind, std::uint64_t call, Outgoing message) {
  Outbox outbox;
  outbox.push(kind, call, std::move(message));
  return drain(outbox);
}

inline std::string encoded(const Header& header) { return std::string(text_of(encode_header(header))); }

class RawSocket {
 public:
  explicit RawSocket(int number = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) : number_(number) {
    const timeval limit{.tv_sec = long_wait / 1s};
    check(::setsockopt(number_, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit));
  }
  RawSocket(const RawSocket&) = delete;
  ~RawSocket() { ::close(number_); }

  bool readable_within(Millis wait) const {
    pollfd wanted{.fd = number_, .events = POLLIN};
    return check(::poll(&wanted, 1, static_cast<int>(wait.count()))) == 1;
  }

 protected:
  static ssize_t check(ssize_t result) {
    if (result < 0) fail_errno("the test's socket");
    return result;
  }
  static sockaddr loopback_port(std::uint16_t port) {
    return std::bit_cast<sockaddr>(sockaddr_in{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}});
  }
  Address address_by(int (*ask)(int, sockaddr*, socklen_t*)) const {
    sockaddr found{};
    socklen_t size = sizeof found;
    check(ask(number_, &found, &size));
    return loopback(ntohs(std::bit_cast<sockaddr_in>(found).sin_port));
  }

  const int number_;
};

class RawPeer : public RawSocket {
 public:
  using RawSocket::RawSocket;

  void connect(const Address& address) {
    const sockaddr to = loopback_port(address.port);
    check(::connect(number_, &to, sizeof to));
  }

  void write(std::string_view bytes) {
    while (!bytes.empty())
      bytes.remove_prefix(check(::send(number_, bytes.data(), bytes.size(), MSG_NOSIGNAL)));
  }
  /// As a dead host does.
  void drop_all_packets() {
    sock_filter none = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog filter{1, &none};
    check(::setsockopt(number_, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter));
  }
  void greet(std::string head) { write(encoded(Kind::handshake, 0, {0, std::move(head)})); }

  /// What has come within a moment, which may be nothing. Throws Unavailable at the end of the stream.
  std::string read_bytes() {
    if (!readable_within(1ms)) return "";
    std::string bytes(64 * KiB, '\0');
    bytes.resize(check(::recv(number_, bytes.data(), bytes.size(), 0)));
    if (bytes.empty()) fail(Errc::unavailable, "the stream ended");
    return bytes;
  }

  /// Throws Unavailable at the end of the stream.
  Message read() {
    while (inbox_.stage() != Inbox::Stage::complete) receive();
    return inbox_.take();
  }

  /// Returns the body's size. The next read gives the whole message.
  std::size_t read_up_to_body() {
    while (inbox_.stage() != Inbox::Stage::needs_body) receive();
    return inbox_.body_bytes();
  }

  Message read_past_pulses() {
    Message message = read();
    while (message.kind == Kind::pulse) message = read();
    return message;
  }

  /// The same for a reader that is there, though slow.
  Message read_answering_nudges() {
    Message message = read_past_pulses();
    for (; message.kind == Kind::nudge; message = read_past_pulses()) write(encoded(Kind::pulse, 0, {}));
    return message;
  }

  Stream::Ends ends() const { return {address_by(::getsockname), address_by(::getpeername), true}; }

  void shake_hands(Role role, const Identity& as = own) {
    Handshake handshake(role, as, Binding::to(ends(), role));
    if (role == Role::client) greet(handshake.hello());
    while (!handshake.done())
      if (const auto answer = handshake.receive(read().content.head)) greet(*answer);
  }

  void join(const Address& address, const Identity& as = own) {
    connect(address);
    shake_hands(Role::client, as);
  }

  void expect_goodbye(Errc code, const std::string& words) {
    Message message = read();
    while (message.kind != Kind::goodbye) message = read();
    expect_failure(serial::decode<Status>(message.content.head), code, words);
    EXPECT_THROW(read(), Unavailable);
  }

 private:
  void receive() {
    inbox_.trust();
    if (inbox_.stage() == Inbox::Stage::needs_body) inbox_.give_body(Buffer::allocate(inbox_.body_bytes()));
    const ssize_t got = check(::recv(number_, inbox_.gap().data(), inbox_.gap().size(), 0));
    if (got == 0) fail(Errc::unavailable, "the stream ended");
    inbox_.filled(got);
  }

  Inbox inbox_;
};

/// Keeps a loopback port from other programs, while a Network may still listen on it.
class Port : public RawSocket {
 public:
  Port() {
    const int on = 1;
    const sockaddr any = loopback_port(0);
    check(::setsockopt(number_, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on));
    check(::bind(number_, &any, sizeof any));
  }

  Address address() const { return address_by(::getsockname); }
};

class RawServer : public Port {
 public:
  explicit RawServer(int backlog = 8) { check(::listen(number_, backlog)); }
  RawPeer accept() { return RawPeer(::accept4(number_, nullptr, nullptr, SOCK_CLOEXEC)); }
};

}  // namespace cairn::net::test
