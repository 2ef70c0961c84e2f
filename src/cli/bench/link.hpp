// The socket between a host's parent process and one of its workers.
#pragma once

#include <optional>

#include "base/serial.hpp"
#include "cli/bench/plan.hpp"

namespace cairn::cli::bench {

/// The first message to a worker. Orders follow.
struct Assignment {
  Plan plan;
  std::string config;  ///< This host's client.toml.
  Role role = Role::writer;
  std::uint32_t index = 0;
};

/// A worker's answer to each order. A failure may also come unasked, and is its last word.
struct Answer {
  Status status;
  Tally tally;
};

/// Does nothing if the other end is gone: the next receive shows that.
void send_bytes(int socket, std::string_view message);
/// Waits for a whole message. Empty if the other end is gone.
std::optional<std::string> receive_bytes(int socket);

template <class Message>
void send(int socket, const Message& message) {
  send_bytes(socket, serial::encode(message));
}

template <class Message>
std::optional<Message> receive(int socket) {
  const auto bytes = receive_bytes(socket);
  return bytes ? std::optional(serial::decode<Message>(*bytes)) : std::nullopt;
}

}  // namespace cairn::cli::bench
