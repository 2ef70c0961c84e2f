#include "net/handshake.hpp"

#include <unistd.h>

#include "base/serial.hpp"

namespace cairn::net {
namespace {

constexpr std::size_t nonce_bytes = 16;

/// The first two fields stay first in every protocol version, so that a mismatch can always be named.
struct Hello {
  std::uint32_t version = 0;
  std::string nonce;
  CredentialId credential{};
  std::uint64_t process = 0;
  std::optional<NodeName> name;
};

const std::uint64_t salt = random_u64();

/// Random, and another in a forked child.
std::uint64_t own_process() { return mix(salt + ::getpid()); }

struct Transcript {
  std::string label;
  std::string client_hello;
  std::string server_hello;
  std::string addresses;
};

}  // namespace

// Between hosts, the client's address may be translated on the way.
Binding Binding::to(const Stream::Ends& ends, Role own) {
  const auto& [client, server] =
      own == Role::client ? std::tie(ends.own, ends.other) : std::tie(ends.other, ends.own);
  return {ends.same_host ? to_string(server) + " " + to_string(client) : to_string(server)};
}

Handshake::Handshake(Role role, const Identity& own, Binding binding, std::uint32_t version,
                     const std::optional<NodeName>& name)
    : role_(role),
      own_(own),
      binding_(std::move(binding)),
      version_(version),
      hello_(
          serial::encode(Hello{version, random_token(nonce_bytes), own.credential.id, own_process(), name})) {
}

std::optional<std::string> Handshake::receive(std::string_view head) {
  const bool client = role_ == Role::client;
  const bool plain = !binding_.addresses.empty();
  if (other_hello_.empty()) {
    take_hello(head);
    return client ? hmac_sha256(own_.credential.key, transcript(Role::client)) : hello_;
  }
  if (client) {
    done_ = !plain || own_.credential.nodes.verify(transcript(Role::server), head);
  } else {
    done_ = same_secret(
        head, hmac_sha256(credential_key(own_.secret, other_.credential), transcript(Role::client)));
  }
  if (!done_) {
    fail(Errc::refused, "{}{}", wrong_secret,
         plain ? R"( (or, through a forwarded port, set tls = "always" in it))" : "");
  }
  if (!client)
    return plain ? own_.credential.nodes.sign(transcript(Role::server))
                 : serial::encode(issue_ticket(own_.secret));
  if (!plain) own_.keep(serial::decode<Ticket>(head));
  return std::nullopt;
}

void Handshake::take_hello(std::string_view head) {
  const auto hello = serial::decode<Hello>(head);
  if (hello.version != version_) {
    const bool client = role_ == Role::client;
    fail(Errc::refused, "the client speaks protocol version {} and the server version {}; upgrade the older",
         client ? version_ : hello.version, client ? hello.version : version_);
  }
  if (hello.nonce.size() != 2 * nonce_bytes) fail(Errc::invalid, "a handshake's nonce has the wrong size");
  other_hello_ = head;
  other_ = {hello.credential, hello.process, hello.name};
}

std::string Handshake::transcript(Role prover) const {
  const bool client = role_ == Role::client;
  return serial::encode(Transcript{prover == Role::client ? "cairn client" : "cairn server",
                                   client ? hello_ : other_hello_, client ? other_hello_ : hello_,
                                   binding_.addresses});
}

}  // namespace cairn::net
