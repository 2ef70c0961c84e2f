#include "net/tickets.hpp"

#include "base/ids.hpp"
#include "base/keys.hpp"

namespace cairn::net {
namespace {

constexpr std::size_t serial_bytes = 16;
constexpr std::size_t mark_bytes = 8;

// By the mark, another cluster's node knows to show its certificate, so that the client can name the cause.
Ticket ticket_of(std::string_view cluster_secret, const std::string& serial) {
  return {serial + hex_of(hmac_sha256(cluster_secret, "cairn ticket name " + serial).substr(0, mark_bytes)),
          hmac_sha256(cluster_secret, "cairn ticket key " + serial)};
}

}  // namespace

Ticket issue_ticket(std::string_view cluster_secret) {
  return ticket_of(cluster_secret, random_token(serial_bytes));
}

std::optional<std::string> key_of_ticket(std::string_view cluster_secret, std::string_view name) {
  Ticket ticket = ticket_of(cluster_secret, std::string(name.substr(0, 2 * serial_bytes)));
  if (!same_secret(ticket.name, name)) return std::nullopt;
  return std::move(ticket.key);
}

}  // namespace cairn::net
