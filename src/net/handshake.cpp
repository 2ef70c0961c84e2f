#include "net/handshake.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/ids.hpp"
#include "base/serial.hpp"

namespace cairn::net {
namespace {

constexpr std::size_t nonce_bytes = 16;

/// These fields stay first in every protocol version, so that a mismatch can always be named.
struct Hello {
  std::uint32_t version = 0;
  std::string nonce;
};

struct Transcript {
  std::string label;
  std::string client_hello;
  std::string server_hello;
};

}  // namespace

Handshake::Handshake(Role role, std::string secret, std::uint32_t version)
    : role_(role),
      version_(version),
      secret_(std::move(secret)),
      hello_(serial::encode(Hello{version, random_token(nonce_bytes)})) {}

std::optional<std::string> Handshake::receive(std::string_view head) {
  const bool client = role_ == Role::client;
  if (other_hello_.empty()) {
    check_hello(head);
    other_hello_ = head;
    return client ? proof_by(Role::client) : hello_;
  }
  const std::string expected = proof_by(client ? Role::server : Role::client);
  if (head.size() != expected.size() || CRYPTO_memcmp(head.data(), expected.data(), head.size()) != 0)
    fail(Errc::refused, "the client's secret is not the server's; use the configuration of this cluster");
  done_ = true;
  if (client) return std::nullopt;
  return proof_by(Role::server);
}

void Handshake::check_hello(std::string_view head) const {
  const auto hello = serial::decode<Hello>(head);
  if (hello.version != version_) {
    const bool client = role_ == Role::client;
    fail(Errc::refused, "the client speaks protocol version {} and the server version {}; upgrade the older",
         client ? version_ : hello.version, client ? hello.version : version_);
  }
  if (hello.nonce.size() != 2 * nonce_bytes) fail(Errc::invalid, "a handshake's nonce has the wrong size");
}

std::string Handshake::proof_by(Role prover) const {
  const bool client = role_ == Role::client;
  const std::string text =
      serial::encode(Transcript{prover == Role::client ? "cairn client" : "cairn server",
                                client ? hello_ : other_hello_, client ? other_hello_ : hello_});
  std::string proof(SHA256_DIGEST_LENGTH, '\0');
  if (HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(),
           reinterpret_cast<unsigned char*>(proof.data()), nullptr) == nullptr)
    fail(Errc::io, "OpenSSL could not compute an HMAC-SHA256");
  return proof;
}

}  // namespace cairn::net
