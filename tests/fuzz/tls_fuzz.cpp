// However records are cut or damaged, a stream gives a prefix of what OpenSSL sent, and all of it if none is
// damaged. And a peer that has the keys can put anything into a record, and gets only its data through.
#include <fuzzer/FuzzedDataProvider.h>

#include "net/tls_records.hpp"
#include "unit/net/openssl_peer.hpp"

namespace {

using namespace cairn;
using namespace cairn::net;

std::size_t size_up_to(FuzzedDataProvider& input, std::size_t most) {
  return input.ConsumeIntegralInRange<std::size_t>(1, most);
}

void read_from_openssl(FuzzedDataProvider& input) {
  test::OpenSslPeer peer(input.ConsumeBool() ? Role::client : Role::server);
  std::string sent;
  for (std::size_t writes = size_up_to(input, 6); writes > 0; --writes) {
    if (input.ConsumeBool()) SSL_key_update(peer.ssl.get(), static_cast<int>(input.ConsumeBool()));
    SSL_set_block_padding(peer.ssl.get(), size_up_to(input, 16 * KiB));
    std::string data(size_up_to(input, 50 * KiB), '\0');
    for (std::size_t i = 0; i < data.size(); ++i) data[i] = static_cast<char>((sent.size() + i) % 251);
    peer.wire.to_cairn += peer.openssl_seals(data);
    sent += data;
  }
  std::string& wire = peer.wire.to_cairn;
  const bool damaged = input.ConsumeBool();
  if (damaged) {
    const std::size_t at = size_up_to(input, wire.size()) - 1;
    const std::size_t removed = size_up_to(input, 64) - 1;
    wire.replace(at, removed, input.ConsumeRandomLengthString(64));
  }

  std::string got;
  while (!peer.wire.awaited || !wire.empty()) {
    const std::size_t least = input.remaining_bytes() > 0 ? 0 : 8 * KiB;
    peer.wire.most_read = least + size_up_to(input, 200 * KiB);
    const std::size_t first = least + size_up_to(input, 200 * KiB);
    auto read = peer.cairn_reads(first, size_up_to(input, 5 * KiB) - 1);
    if (!read.ok()) break;
    got += read.value();
    peer.wire.awaited = false;
    peer.cairn->when_readable([] {});
  }
  require(damaged ? sent.starts_with(got) : sent == got, "only what was sent is read");
}

/// Seals `inner` as it is, with whatever type and padding it ends in.
std::string first_record(const std::string& secret, std::string_view inner) {
  using namespace std::string_view_literals;
  const std::string key = hmac_sha256(secret, "\0\x10\x09tls13 key\0\1"sv);
  const std::string iv = hmac_sha256(secret, "\0\x0c\x08tls13 iv\0\1"sv);
  AesGcm::Nonce nonce;
  std::ranges::copy(bytes_of(iv).first(nonce.size()), nonce.begin());
  const std::size_t size = inner.size() + AesGcm::tag_bytes;
  const std::string header{23, 3, 3, static_cast<char>(size >> 8), static_cast<char>(size)};
  std::vector<std::byte> sealed(size);
  AesGcm::portable(bytes_of(key).first<AesGcm::key_bytes>())
      ->seal(nonce, bytes_of(header), std::array{bytes_of(inner)}, sealed.data());
  return header + std::string(text_of(sealed));
}

void open_any_content(FuzzedDataProvider& input) {
  const std::string secret(32, 's');
  std::vector<std::byte> room(size_up_to(input, 5 * KiB) - 1);
  const std::string inner = input.ConsumeBytesAsString(20 * KiB);
  std::string record = first_record(secret, inner);
  ByteSpan bytes = std::as_writable_bytes(std::span(record));
  require(TlsRecords::starts_whole(bytes), "a whole record is seen");
  auto data = TlsRecords({secret, secret}).open(bytes, room);

  const std::size_t type_at = inner.find_last_not_of('\0');
  if (type_at != std::string::npos && inner[type_at] == 23 && inner.size() <= 16 * KiB + 1) {
    require(text_of(data.value()) == inner.substr(0, type_at), "data comes without its padding");
  } else {
    require(!data.ok() || (data.value().empty() && type_at == 5 && inner[0] == 24),
            "all else is a key update, or ends the stream");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? read_from_openssl(input) : open_any_content(input);
  return 0;
}
