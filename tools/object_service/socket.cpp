#include "socket.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "base/result.hpp"

namespace cairn::object_service {

TlsContext load_certificate(const std::string& file) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context || SSL_CTX_use_certificate_chain_file(context.get(), file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), file.c_str(), SSL_FILETYPE_PEM) != 1) {
    fail(Errc::invalid, "{} must hold a certificate and its private key, as PEM", file);
  }
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

Socket::Socket(Descriptor descriptor, const TlsContext& tls)
    : descriptor_(std::move(descriptor)), tls_(tls ? SSL_new(tls.get()) : nullptr, SSL_free) {
  if (!tls) return;
  require(tls_ && SSL_set_fd(tls_.get(), descriptor_.get()) == 1, "OpenSSL has memory for a connection");
  SSL_set_accept_state(tls_.get());
}

template <class Call>
std::size_t Socket::move_some(short event, Instant deadline, const Call& call) {
  for (;;) {
    if (tls_) ERR_clear_error();
    const ssize_t moved = call();
    if (moved > 0) return moved;
    if (tls_) {
      const int error = SSL_get_error(tls_.get(), static_cast<int>(moved));
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) throw HangUp();
      event = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (moved == 0 || (errno != EAGAIN && errno != EINTR)) {
      throw HangUp();
    }
    pollfd watched{descriptor_.get(), event, 0};
    if (::poll(&watched, 1, static_cast<int>(until(deadline).count())) == 0) throw HangUp();
  }
}

std::size_t Socket::receive(ByteSpan into, Instant deadline) {
  return move_some(POLLIN, deadline, [&] {
    return tls_ ? SSL_read(tls_.get(), into.data(), static_cast<int>(into.size()))
                : ::recv(descriptor_.get(), into.data(), into.size(), 0);
  });
}

void Socket::send(ByteView bytes) {
  const auto send_some = [&] {
    return tls_ ? SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size()))
                : ::send(descriptor_.get(), bytes.data(), bytes.size(), 0);
  };
  while (!bytes.empty()) bytes = bytes.subspan(move_some(POLLOUT, after(silence_limit), send_some));
}

void Socket::send(const archive::ObjectFile& object, std::uint64_t offset, std::size_t size) {
  if (tls_) {
    const Buffer bytes = Buffer::allocate(size);
    object.read(offset, bytes.span());
    return send(bytes);
  }
  auto position = static_cast<off_t>(offset);
  const auto send_some = [&] { return ::sendfile(descriptor_.get(), object.file.get(), &position, size); };
  while (size > 0) size -= move_some(POLLOUT, after(silence_limit), send_some);
}

void Socket::end_sending() { ::shutdown(descriptor_.get(), SHUT_WR); }

}  // namespace cairn::object_service
