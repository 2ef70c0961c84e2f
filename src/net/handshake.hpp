// Both ends agree on the protocol version. The client proves that it has its credential, without sending
// it, and the server that it is a node.
#pragma once

#include <optional>

#include "base/node_name.hpp"
#include "net/identity.hpp"
#include "net/stream.hpp"

namespace cairn::net {

constexpr std::uint32_t protocol_version = 7;

enum class Role : std::uint8_t { client, server };

constexpr std::string_view wrong_secret =
    "the client's secret is not the server's; use the configuration of this cluster";

/// What the proofs are tied to, so that an impostor cannot pass them on to a real node.
struct Binding {
  /// For a connection without TLS.
  static Binding to(const Stream::Ends& ends, Role own);

  /// Empty under TLS, which has shown the server to be a node before any proof is made.
  std::string addresses;
};

/// Who is at the other end.
struct Caller {
  CredentialId credential{};
  std::uint64_t process = 0;     ///< The same on all connections of one process.
  std::optional<NodeName> name;  ///< Of a node that serves.
};

/// One end of a handshake: heads in, heads out, no I/O. The client proves first, so a stranger gets
/// nothing from a server against which to try guesses.
class Handshake {
 public:
  /// The identity must outlive it.
  Handshake(Role role, const Identity& own, Binding binding, std::uint32_t version = protocol_version,
            const std::optional<NodeName>& name = {});

  /// The client sends this first. The server's is the answer that receive gives to it.
  const std::string& hello() const { return hello_; }
  /// Returns the answer to send, if any. Throws Refused for another version or secret, and Invalid or
  /// Corrupt for a malformed head.
  std::optional<std::string> receive(std::string_view head);
  /// Whether the other end has proved itself.
  bool done() const { return done_; }
  /// As which.
  const Caller& other() const { return other_; }

 private:
  void take_hello(std::string_view head);
  std::string transcript(Role prover) const;

  Role role_;
  const Identity& own_;
  Binding binding_;
  std::uint32_t version_;
  std::string hello_;
  std::string other_hello_;
  Caller other_;
  bool done_ = false;
};

}  // namespace cairn::net
