// Cairn's TLS stream at one end, OpenSSL's own record layer at the other, and a wire in memory between them.
#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/credential.hpp"
#include "net/tls_stream.hpp"

namespace cairn::net::test {

struct Wire {
  std::string to_cairn;
  std::string from_cairn;
  std::size_t most_read = SIZE_MAX;  ///< In one call.
  std::size_t capacity = SIZE_MAX;   ///< Of from_cairn.
  std::function<void()> writable;
  std::size_t expected = 0;
  bool awaited = false;
  bool ended = false;
};

class WireStream final : public Stream {
 public:
  explicit WireStream(Wire& wire) : wire_(wire) {}

  Result<std::size_t> read(ByteSpan first, ByteSpan) override {
    const std::size_t size =
        wire_.to_cairn.copy(reinterpret_cast<char*>(first.data()), std::min(first.size(), wire_.most_read));
    wire_.to_cairn.erase(0, size);
    return size;
  }
  Result<std::size_t> write(std::span<const ByteView> pieces) override {
    const std::string_view taken = text_of(pieces[0]).substr(0, wire_.capacity - wire_.from_cairn.size());
    wire_.from_cairn += taken;
    return taken.size();
  }
  std::size_t room() override { return wire_.capacity - wire_.from_cairn.size(); }
  Result<std::optional<std::byte>> peek() override { return std::optional<std::byte>(); }
  void when_readable(std::function<void()>) override { wire_.awaited = true; }
  void when_writable(std::function<void()> ready) override { wire_.writable = std::move(ready); }
  void expect(std::size_t bytes) override { wire_.expected = bytes; }
  RoundTrip round_trip() override { return {}; }
  std::uint64_t delivered() override { return 0; }
  Ends ends() override { return {}; }
  void end_writing() override { wire_.ended = true; }

 private:
  Wire& wire_;
};

class OpenSslPeer {
 public:
  /// `role` is Cairn's. When this returns, OpenSSL has finished the handshake, and its last bytes may still
  /// be on the wire.
  explicit OpenSslPeer(Role role) {
    static const Identity identity("a secret");
    static const TlsContext serving = server_context(identity.secret, "localhost");
    static const TlsContext asking = identity.client_context();
    static Loops loops(1);
    const bool client = role == Role::client;
    cairn =
        encrypt(std::make_unique<WireStream>(wire), *loops.next(), client ? asking : serving, role, identity);
    ssl.reset(SSL_new((client ? serving : asking).get()));
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    client ? SSL_set_accept_state(ssl.get()) : SSL_set_connect_state(ssl.get());
    for (int result = 0; result != 1;) {
      require(cairn_reads(1).value().empty(), "a handshake carries no data");
      take_from_wire();
      result = SSL_do_handshake(ssl.get());
      require(result == 1 || SSL_want_read(ssl.get()), "the handshake goes through");
      wire.to_cairn += output();
    }
  }

  /// One call, with buffers of exactly these sizes.
  Result<std::string> cairn_reads(std::size_t first_bytes, std::size_t second_bytes = 0) const {
    std::vector<std::byte> first(first_bytes), second(second_bytes);
    auto got = cairn->read(first, second);
    if (!got.ok()) return got.failure();
    return std::string(text_of(first)).append(text_of(second)).substr(0, got.value());
  }

  /// The records, which are not yet on the wire.
  std::string openssl_seals(std::string_view data) const {
    std::size_t taken = 0;
    require(SSL_write_ex(ssl.get(), data.data(), data.size(), &taken) == 1, "OpenSSL writes");
    return output();
  }

  /// All that the wire holds. Afterwards `error` says what stopped it.
  std::string openssl_reads() {
    take_from_wire();
    std::string all;
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> part;
    for (std::size_t got = 0; SSL_read_ex(ssl.get(), part.data(), part.size(), &got) == 1;)
      all.append(part.data(), got);
    error = ERR_GET_REASON(ERR_get_error());
    ERR_clear_error();
    return all;
  }

  /// What OpenSSL has written since the last call.
  std::string output() const {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  Wire wire;
  std::unique_ptr<Stream> cairn;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl{nullptr, SSL_free};
  int error = 0;

 private:
  void take_from_wire() {
    BIO_write(SSL_get_rbio(ssl.get()), wire.from_cairn.data(), static_cast<int>(wire.from_cairn.size()));
    wire.from_cairn.clear();
    if (wire.writable) std::exchange(wire.writable, {})();
  }
};

}  // namespace cairn::net::test
