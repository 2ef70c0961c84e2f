#include "net/tls_handshake.hpp"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "net/tuning.hpp"

namespace cairn::net {
namespace {

constexpr std::size_t secret_bytes = SHA256_DIGEST_LENGTH;

/// Where an SSL keeps the address of its TlsHandshake.
int owner_slot() {
  static const int slot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

TlsHandshake* owner_of(const SSL* ssl) {
  return static_cast<TlsHandshake*>(SSL_get_ex_data(ssl, owner_slot()));
}

/// Returns its size. OpenSSL takes zero for no key, and goes on with the certificate.
unsigned give_key(const std::string& key, unsigned char* out, unsigned room) {
  return key.size() > room ? 0 : static_cast<unsigned>(std::ranges::copy(key, out).out - out);
}

void move_out(BIO* memory, std::string& to) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory, &data);
  if (size > 0) to.append(data, size);
  BIO_reset(memory);
}

/// How many of a client's bytes are whole records. Empty if they have a hello that is large or is split, for
/// which OpenSSL would take as much memory as it claims.
std::optional<std::size_t> whole_records(std::string_view bytes) {
  const auto number = [&](std::size_t at, std::size_t size) {
    std::size_t value = 0;
    for (const unsigned char byte : bytes.substr(at, size)) value = value << 8 | byte;
    return value;
  };
  std::size_t whole = 0;
  while (whole + SSL3_RT_HEADER_LENGTH <= bytes.size()) {
    const std::size_t body = whole + SSL3_RT_HEADER_LENGTH;
    const std::size_t size = number(whole + 3, 2);
    const bool hello = bytes[whole] == SSL3_RT_HANDSHAKE;
    if (size > (hello ? tuning::hello_bytes : SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH)) return std::nullopt;
    if (body + size > bytes.size()) break;
    if (hello && (size < SSL3_HM_HEADER_LENGTH || number(body + 1, 3) != size - SSL3_HM_HEADER_LENGTH))
      return std::nullopt;
    whole = body + size;
  }
  return whole;
}

}  // namespace

TlsHandshake::TlsHandshake(TlsContext context, Role role, const Identity& own)
    : own_(own), context_(std::move(context)), ssl_([&] {
        const OpenSslUse use;
        return SSL_new(context_.get());
      }()) {
  const OpenSslUse use;
  SSL* ssl = ssl_.get();
  if (ssl != nullptr) SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  check_openssl(ssl != nullptr && SSL_get_rbio(ssl) != nullptr && SSL_get_wbio(ssl) != nullptr &&
                    SSL_set_ex_data(ssl, owner_slot(), this) == 1,
                "cannot start TLS");
  if (role == Role::client) {
    SSL_set_connect_state(ssl);
    SSL_set_psk_client_callback(ssl, offer_ticket);
  } else {
    SSL_set_accept_state(ssl);
    SSL_set_psk_server_callback(ssl, take_ticket);
  }
}

void TlsHandshake::free_ssl(SSL* ssl) { SSL_free(ssl); }

Result<std::optional<TrafficSecrets>> TlsHandshake::advance(std::string& input, std::string& output) {
  const OpenSslUse use;
  // OpenSSL's verdicts are read from a list of the thread's, which any other use of it may have added to.
  ERR_clear_error();
  SSL* ssl = ssl_.get();
  const auto whole = SSL_is_server(ssl) == 1 ? whole_records(input) : input.size();
  if (!whole) return Status{Errc::unavailable, "TLS failed: a record is too large, or splits a hello"};
  const int size = static_cast<int>(*whole);
  const bool given = size == 0 || BIO_write(SSL_get_rbio(ssl), input.data(), size) == size;
  const int result = given ? SSL_do_handshake(ssl) : 0;
  const std::string rest = std::exchange(input, {}).substr(size);
  move_out(SSL_get_rbio(ssl), input);
  input += rest;
  move_out(SSL_get_wbio(ssl), output);
  if (result == 1 && secrets_.sending.size() == secret_bytes && secrets_.receiving.size() == secret_bytes)
    return std::optional(std::move(secrets_));
  if (SSL_get_error(ssl, result) == SSL_ERROR_WANT_READ) return std::optional<TrafficSecrets>();

  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  if (SSL_get_verify_result(ssl) != X509_V_OK) return Status{Errc::refused, std::string(wrong_secret)};
  return failure(Errc::unavailable, "TLS failed: {}", reason != nullptr ? reason : "it was closed");
}

unsigned TlsHandshake::offer_ticket(SSL* ssl, const char*, char* name, unsigned name_room, unsigned char* key,
                                    unsigned key_room) {
  const std::optional<Ticket> ticket = owner_of(ssl)->own_.ticket();
  if (!ticket || ticket->name.size() >= name_room) return 0;
  *std::ranges::copy(ticket->name, name).out = '\0';
  return give_key(ticket->key, key, key_room);
}

unsigned TlsHandshake::take_ticket(SSL* ssl, const char* name, unsigned char* key, unsigned key_room) {
  return give_key(key_of_ticket(owner_of(ssl)->own_.secret, name).value_or(""), key, key_room);
}

// A line has a label, the client's random number and a secret, the last two in hexadecimal.
void TlsHandshake::take_secret(const SSL* ssl, const char* line) {
  TlsHandshake* self = owner_of(ssl);
  const std::string_view text = line;
  const bool of_server = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (self == nullptr || !(of_server || text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  std::string& secret =
      of_server == (SSL_is_server(ssl) == 1) ? self->secrets_.sending : self->secrets_.receiving;
  boost::algorithm::unhex(text.substr(text.rfind(' ') + 1), std::back_inserter(secret));
}

}  // namespace cairn::net
