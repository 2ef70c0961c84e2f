#include "net/tls_records.hpp"

#include <algorithm>

#include "base/keys.hpp"
#include "net/tuning.hpp"

namespace cairn::net {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view key_update = "\x18\0\0\1\0"sv;
constexpr std::string_view key_update_asking_for_one = "\x18\0\0\1\1"sv;
constexpr std::size_t most_pieces_in_record = 64;

/// HKDF-Expand-Label with no context, for at most one block.
std::string expand(std::string_view secret, std::string_view label, std::size_t size) {
  const std::string name = "tls13 " + std::string(label);
  const std::string sizes{0, static_cast<char>(size), static_cast<char>(name.size())};
  return hmac_sha256(secret, sizes + name + std::string{0, 1}).substr(0, size);
}

/// As its header states it.
std::size_t record_size(ByteView bytes) {
  return TlsRecords::header_bytes +
         (std::to_integer<std::size_t>(bytes[3]) << 8 | std::to_integer<std::size_t>(bytes[4]));
}

}  // namespace

TlsRecords::Direction::Direction(std::string traffic_secret) : secret(std::move(traffic_secret)) {
  cipher = AesGcm::fastest(bytes_of(expand(secret, "key", AesGcm::key_bytes)).first<AesGcm::key_bytes>());
  std::ranges::copy(bytes_of(expand(secret, "iv", iv.size())), iv.begin());
}

AesGcm::Nonce TlsRecords::Direction::next_nonce() {
  AesGcm::Nonce nonce = iv;
  for (std::size_t i = 0; i < sizeof records; ++i)
    nonce[nonce.size() - 1 - i] ^= static_cast<std::byte>(records >> 8 * i);
  ++records;
  return nonce;
}

void TlsRecords::Direction::update_key() { *this = Direction(expand(secret, "traffic upd", secret.size())); }

TlsRecords::TlsRecords(TrafficSecrets secrets)
    : sending_(std::move(secrets.sending)), receiving_(std::move(secrets.receiving)) {}

// Sending.

std::byte* TlsRecords::seal(std::span<ByteView>& pieces, std::byte* out) {
  if (std::exchange(update_asked_, false) || sending_.records >= tuning::records_per_key) {
    std::array message{bytes_of(key_update), ByteView()};
    out = seal_as(Type::handshake, message, out);
    sending_.update_key();
  }
  std::array<ByteView, most_pieces_in_record + 1> taken;
  std::size_t count = 0;
  for (std::size_t room = most_content_bytes; room > 0 && !pieces.empty() && count < most_pieces_in_record;) {
    ByteView& piece = pieces.front();
    const std::size_t size = std::min(room, piece.size());
    taken[count++] = piece.first(size);
    room -= size;
    piece = piece.subspan(size);
    if (piece.empty()) pieces = pieces.subspan(1);
  }
  return seal_as(Type::data, std::span(taken).first(count + 1), out);
}

std::byte* TlsRecords::close(std::byte* out) {
  const std::byte level = last_alert_ == Alert::close_notify ? std::byte{1} : std::byte{2};
  const std::array alert{level, static_cast<std::byte>(last_alert_)};
  std::array message{ByteView(alert), ByteView()};
  return seal_as(Type::alert, message, out);
}

std::byte* TlsRecords::seal_as(Type type, std::span<ByteView> pieces, std::byte* out) {
  pieces.back() = std::as_bytes(std::span(&type, 1));
  std::size_t size = AesGcm::tag_bytes;
  for (const ByteView piece : pieces) size += piece.size();
  const std::array header{static_cast<std::byte>(Type::data), std::byte{3}, std::byte{3},
                          static_cast<std::byte>(size >> 8), static_cast<std::byte>(size)};
  out = std::ranges::copy(header, out).out;
  sending_.cipher->seal(sending_.next_nonce(), header, pieces, out);
  return out + size;
}

// Receiving.

// Nobody waits for the rest of a record that is too long.
bool TlsRecords::starts_whole(ByteView bytes) {
  return bytes.size() >= header_bytes &&
         (record_size(bytes) <= bytes.size() || record_size(bytes) > most_record_bytes);
}

Result<ByteView> TlsRecords::open(ByteSpan& bytes, ByteSpan room) {
  const std::size_t size = record_size(bytes);
  if (bytes[0] != static_cast<std::byte>(Type::data))
    return refuse(Alert::unexpected_message, "a record is not encrypted");
  if (size > most_record_bytes) return refuse(Alert::record_overflow, "a record is too long");
  if (size < overhead_bytes) return refuse(Alert::bad_record_mac, "a record is too short");
  const ByteView header = bytes.first(header_bytes);
  const ByteSpan sealed = bytes.subspan(header_bytes, size - header_bytes);
  bytes = bytes.subspan(size);

  const std::size_t opened_bytes = sealed.size() - AesGcm::tag_bytes;
  ByteSpan content = (opened_bytes <= room.size() ? room : sealed).first(opened_bytes);
  if (!receiving_.cipher->open(receiving_.next_nonce(), header, sealed, content.data()))
    return refuse(Alert::bad_record_mac, "a record was changed on its way");

  // The type is the last byte before the padding of zeros.
  while (content.size() > 1 && content.back() == std::byte{0}) content = content.first(content.size() - 1);
  const auto type = static_cast<Type>(content.back());
  content = content.first(content.size() - 1);
  if (type == Type::data) return ByteView(content);
  if (type == Type::handshake) return take_key_update(content);
  if (type != Type::alert || content.size() != 2)
    return refuse(Alert::unexpected_message, "a record has an unknown type");
  if (static_cast<Alert>(content[1]) == Alert::close_notify)
    return Status{Errc::unavailable, "the connection was closed"};
  return failure(Errc::unavailable, "TLS failed: the peer sent alert {}", std::to_integer<int>(content[1]));
}

// Neither end of Cairn issues tickets or asks for certificates, so no other message can come.
Result<ByteView> TlsRecords::take_key_update(ByteView message) {
  const bool asks = text_of(message) == key_update_asking_for_one;
  if (!asks && text_of(message) != key_update)
    return refuse(Alert::unexpected_message, "a late handshake message is not a key update");
  receiving_.update_key();
  update_asked_ = update_asked_ || asks;
  return ByteView();
}

Status TlsRecords::refuse(Alert alert, std::string_view why) {
  last_alert_ = alert;
  return failure(Errc::unavailable, "TLS failed: {}", why);
}

}  // namespace cairn::net
