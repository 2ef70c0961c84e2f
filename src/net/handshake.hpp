// Both ends agree on the protocol version and prove that they know the secret, without sending it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace cairn::net {

constexpr std::uint32_t protocol_version = 1;

enum class Role : std::uint8_t { client, server };

/// One end of a handshake: heads in, heads out, no I/O. The client proves first, so a stranger gets
/// nothing from a server against which to try guesses.
class Handshake {
 public:
  Handshake(Role role, std::string secret, std::uint32_t version = protocol_version);

  /// The client sends this first. The server's is the answer that receive gives to it.
  const std::string& hello() const { return hello_; }
  /// Returns the answer to send, if any. Throws Refused for another version or secret, and Invalid or
  /// Corrupt for a malformed head.
  std::optional<std::string> receive(std::string_view head);
  /// Whether the other end has proved the secret.
  bool done() const { return done_; }

 private:
  void check_hello(std::string_view head) const;
  std::string proof_by(Role prover) const;

  Role role_;
  std::uint32_t version_;
  std::string secret_;
  std::string hello_;
  std::string other_hello_;
  bool done_ = false;
};

}  // namespace cairn::net
