// OpenSSL handles one 16 KiB record at a time. A system call for each would cost more than the cipher, so
// records are read ahead and written in batches.
#include "net/tls_stream.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "net/tuning.hpp"

namespace cairn::net {
namespace {

constexpr std::size_t record_bytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t sealed_record_bytes = record_bytes + 1 * KiB;
/// Both fit in a core's own cache.
constexpr std::size_t read_batch_bytes = 64 * KiB;
constexpr std::size_t write_batch_bytes = 128 * KiB;

/// The records that this thread has sealed and is about to send.
std::string& sealed() {
  thread_local std::string records;
  return records;
}

class TlsStream final : public Stream {
 public:
  TlsStream(std::unique_ptr<Stream> plain, Loop& loop, const TlsContext& context, Role role)
      : plain_(std::move(plain)), loop_(loop), context_(context), ssl_(SSL_new(context.get()), SSL_free) {
    BIO* wire = ssl_ ? BIO_new(wire_method()) : nullptr;
    check_openssl(wire != nullptr, "cannot start TLS");
    BIO_set_data(wire, this);
    BIO_set_init(wire, 1);
    SSL_set_bio(ssl_.get(), wire, wire);
    SSL_set_read_ahead(ssl_.get(), 1);
    role == Role::client ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
  }

  Result<std::size_t> read(ByteSpan first, ByteSpan second) override {
    begin_call();
    std::size_t total = 0;
    if (established()) {
      total = open_into(first);
      if (total == first.size()) total += open_into(second);
      send_sealed();
    }
    return outcome(total);
  }

  Result<std::size_t> write(std::span<const ByteView> pieces) override {
    begin_call();
    if (!established() || !unsent_.empty()) return outcome(0);
    // Small pieces share a record. Whole records are sealed from where they lie.
    std::array<std::byte, record_bytes> gathered;
    std::size_t waiting = 0;
    std::size_t total = 0;
    for (ByteView piece : pieces) {
      piece = piece.first(std::min(piece.size(), write_batch_bytes - total));
      total += piece.size();
      if (waiting + piece.size() > record_bytes) seal({gathered.data(), std::exchange(waiting, 0)});
      if (piece.size() >= record_bytes) {
        seal(piece);
      } else {
        waiting = std::ranges::copy(piece, gathered.begin() + waiting).out - gathered.begin();
      }
    }
    seal({gathered.data(), waiting});
    send_sealed();
    return outcome(failure_.ok() ? total : 0);
  }

  void when_readable(std::function<void()> ready) override {
    if (failure_.ok() && starved_) return plain_->when_readable(std::move(ready));
    loop_.post(std::move(ready));
  }

  void when_writable(std::function<void()> ready) override {
    writable_ = std::move(ready);
    if (!failure_.ok() || (established_ && unsent_.empty())) wake_writer();
  }

  // Up to a record of them may have been read already.
  void expect(std::size_t bytes) override { plain_->expect(bytes - std::min(bytes, sealed_record_bytes)); }
  RoundTrip round_trip() override { return plain_->round_trip(); }
  std::uint64_t delivered() override { return plain_->delivered(); }
  Ends ends() override { return plain_->ends(); }
  Result<std::optional<std::byte>> peek() override { return plain_->peek(); }

  void end_writing() override {
    ending_ = true;
    if (unsent_.empty()) plain_->end_writing();
  }

 private:
  static BIO_METHOD* wire_method() {
    static BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "cairn stream");
      BIO_meth_set_read_ex(made, [](BIO* wire, char* into, std::size_t size, std::size_t* got) {
        *got =
            static_cast<TlsStream*>(BIO_get_data(wire))->receive({reinterpret_cast<std::byte*>(into), size});
        BIO_set_retry_read(wire);
        return *got > 0 ? 1 : 0;
      });
      BIO_meth_set_write_ex(made, [](BIO*, const char* records, std::size_t size, std::size_t* taken) {
        sealed().append(records, *taken = size);
        return 1;
      });
      BIO_meth_set_ctrl(made, [](BIO*, int order, long, void*) { return order == BIO_CTRL_FLUSH ? 1L : 0L; });
      return made;
    }();
    return method;
  }

  void begin_call() {
    dry_ = false;
    // OpenSSL's verdicts are read from a list of the thread's, which any other use of it may have added to.
    if (ERR_peek_error() != 0) ERR_clear_error();
  }

  /// Takes the TLS handshake as far as it can go.
  bool established() {
    if (established_ || !failure_.ok()) return established_;
    established_ = went_through(SSL_do_handshake(ssl_.get()));
    send_sealed();
    if (established_) {
      SSL_set_default_read_buffer_len(ssl_.get(), read_batch_bytes);
      starved_ = false;
    }
    if (established_ || !failure_.ok()) wake_writer();
    return established_;
  }

  std::size_t receive(ByteSpan into) {
    if (dry_) return 0;
    auto got = plain_->read(into, {});
    if (!got.ok() && failure_.ok()) failure_ = got.failure();
    const std::size_t bytes = got.ok() ? got.value() : 0;
    dry_ = bytes < into.size();
    return bytes;
  }

  std::size_t open_into(ByteSpan target) {
    std::size_t total = 0;
    for (std::size_t got = 0; total < target.size() && !broken_; total += got) {
      if (!went_through(SSL_read_ex(ssl_.get(), &target[total], target.size() - total, &got))) break;
      starved_ = false;
    }
    return total;
  }

  void seal(ByteView bytes) {
    if (bytes.empty() || !failure_.ok()) return;
    // OpenSSL never replaces a key by itself.
    if (records_under_key_ >= tuning::records_per_key &&
        went_through(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED)))
      records_under_key_ = 0;
    records_under_key_ += divide_up(bytes.size(), record_bytes);
    std::size_t taken = 0;
    went_through(SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &taken));
  }

  /// Judges what an OpenSSL call returned.
  bool went_through(int result) {
    if (result == 1) return true;
    starved_ = SSL_want_read(ssl_.get()) && ERR_peek_error() == 0;
    if (starved_) return false;
    broken_ = true;
    const char* reason = ERR_reason_error_string(ERR_get_error());
    ERR_clear_error();
    if (SSL_get_verify_result(ssl_.get()) != X509_V_OK) {
      failure_ = {Errc::refused, std::string(wrong_secret)};
    } else if (failure_.ok()) {
      failure_ = failure(Errc::unavailable, "TLS failed: {}", reason != nullptr ? reason : "it was closed");
    }
    return false;
  }

  /// What the socket does not take now is kept, and leaves by itself.
  void send_sealed() {
    if (sealed().empty()) return;
    const bool idle = unsent_.empty();
    unsent_.append(sealed(), idle ? send(sealed()) : 0);
    sealed().clear();
    // Only a peer that asks for new keys again and again, and never reads, gets here.
    if (unsent_.size() > 2 * write_batch_bytes) failure_ = {Errc::unavailable, "the peer reads nothing"};
    if (idle && !unsent_.empty()) await_room();
  }

  std::size_t send(std::string_view records) {
    auto sent = plain_->write(std::array{bytes_of(records)});
    if (sent.ok()) return sent.value();
    if (failure_.ok()) failure_ = sent.failure();
    return records.size();
  }

  void await_room() {
    plain_->when_writable([this, alive = std::weak_ptr(alive_)] {
      if (alive.expired()) return;
      unsent_.erase(0, send(unsent_));
      if (!unsent_.empty()) return await_room();
      unsent_.shrink_to_fit();
      if (ending_) plain_->end_writing();
      wake_writer();
    });
  }

  void wake_writer() {
    if (writable_) loop_.post(std::exchange(writable_, {}));
  }

  Result<std::size_t> outcome(std::size_t moved) const {
    if (moved == 0 && !failure_.ok()) return failure_;
    return moved;
  }

  const std::unique_ptr<Stream> plain_;
  Loop& loop_;
  const TlsContext context_;
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  const std::shared_ptr<Done> alive_ = std::make_shared<Done>();
  std::string unsent_;
  std::function<void()> writable_;
  Status failure_;
  std::size_t records_under_key_ = 0;
  bool established_ = false;
  bool broken_ = false;   ///< OpenSSL has failed. After any other failure, what has arrived can be read.
  bool starved_ = false;  ///< OpenSSL holds no whole record.
  bool dry_ = false;      ///< The socket has been emptied during this call.
  bool ending_ = false;
};

}  // namespace

std::unique_ptr<Stream> encrypt(std::unique_ptr<Stream> plain, Loop& loop, const TlsContext& context,
                                Role role) {
  return std::make_unique<TlsStream>(std::move(plain), loop, context, role);
}

}  // namespace cairn::net
