// The records of TLS 1.3 after its handshake (RFC 8446, sections 4.6.3, 5, 6 and 7.2 to 7.3), with no I/O.
#pragma once

#include <string>

#include "base/aes_gcm.hpp"
#include "base/result.hpp"

namespace cairn::net {

/// The traffic secrets of TLS_AES_128_GCM_SHA256, as one end sees them.
struct TrafficSecrets {
  std::string sending;
  std::string receiving;
};

class TlsRecords {
 public:
  static constexpr std::size_t header_bytes = 5;
  static constexpr std::size_t most_content_bytes = 16384;
  /// What a record that is sealed here adds to its content: the header, the content's type and the tag.
  static constexpr std::size_t overhead_bytes = header_bytes + 1 + AesGcm::tag_bytes;
  static constexpr std::size_t most_record_bytes = most_content_bytes + overhead_bytes;
  /// Enough for one call of seal or close, with a key update before it.
  static constexpr std::size_t most_sealed_bytes = most_record_bytes + overhead_bytes + 5;

  explicit TlsRecords(TrafficSecrets secrets);

  /// Makes one record at `out` from the front of `pieces`, and takes what it used out of them. Returns the
  /// record's end.
  std::byte* seal(std::span<ByteView>& pieces, std::byte* out);
  /// Makes the last record: an alert that names what `open` refused, or else the orderly end.
  std::byte* close(std::byte* out);

  /// Whether `open` has something to do with these bytes.
  static bool starts_whole(ByteView bytes);
  /// Takes the first record out of `bytes`, which must start whole, and returns its data, if any. The data
  /// is at the start of `room` if the record fits there, and otherwise where the record was. Any byte of
  /// either may change. An alert or a bad record gives Unavailable, and this must not be called again.
  Result<ByteView> open(ByteSpan& bytes, ByteSpan room);

 private:
  enum class Type : std::uint8_t { alert = 21, handshake = 22, data = 23 };
  enum class Alert : std::uint8_t {
    close_notify = 0,
    unexpected_message = 10,
    bad_record_mac = 20,
    record_overflow = 22,
  };

  /// The key of one direction.
  struct Direction {
    explicit Direction(std::string traffic_secret);
    /// Never the same twice.
    AesGcm::Nonce next_nonce();
    void update_key();

    std::string secret;
    std::unique_ptr<AesGcm> cipher;
    AesGcm::Nonce iv{};
    std::uint64_t records = 0;
  };

  /// The last of the pieces is left for the type.
  std::byte* seal_as(Type type, std::span<ByteView> pieces, std::byte* out);
  Result<ByteView> take_key_update(ByteView message);
  Status refuse(Alert alert, std::string_view why);

  Direction sending_;
  Direction receiving_;
  bool update_asked_ = false;
  Alert last_alert_ = Alert::close_notify;
};

}  // namespace cairn::net
