#include "client/tree/digest.hpp"

#define XXH_INLINE_ALL
#include <isa-l/crc64.h>
#include <xxhash.h>

#include <boost/algorithm/hex.hpp>

#include <array>
#include <cstring>

#include "base/fork.hpp"

namespace cairn::files {
namespace {

std::string canonical(XXH128_hash_t hash) {
  XXH128_canonical_t bytes;
  XXH128_canonicalFromHash(&bytes, hash);
  return {std::begin(bytes.digest), std::end(bytes.digest)};
}

std::string text_of_number(const Uint128& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

Uint128 key_in(std::string_view value) {
  Uint128 key{};
  std::memcpy(&key, value.data(), sizeof key);
  return key;
}

/// One for all files, so that their list compresses.
struct ContentKey {
  std::string text = text_of_number(random_u128());
};

}  // namespace

ContentDigest::ContentDigest(std::string_view earlier)
    : value_(earlier.size() == 2 * sizeof(Uint128) ? earlier.substr(0, sizeof(Uint128))
                                                   : per_process<ContentKey>().text),
      digest_(key_in(value_)) {}

ContentDigest& ContentDigest::add(ByteView bytes) {
  digest_.add(bytes);
  return *this;
}

const std::string& ContentDigest::value() {
  if (value_.size() == sizeof(Uint128)) value_ += text_of_number(digest_.finish());
  return value_;
}

struct Digest::State {
  XXH3_state_t hash;
};

Digest::Digest() : state_(std::make_unique<State>()) { XXH3_128bits_reset(&state_->hash); }

Digest::~Digest() = default;

void Digest::add(ByteView bytes) { XXH3_128bits_update(&state_->hash, bytes.data(), bytes.size()); }

std::string Digest::value() const { return canonical(XXH3_128bits_digest(&state_->hash)); }

std::string digest_of(ByteView bytes) { return canonical(XXH3_128bits(bytes.data(), bytes.size())); }

std::uint64_t digest_at(std::uint64_t offset, ByteView bytes) {
  const std::array<std::uint64_t, 3> all{
      offset, bytes.size(),
      crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size())};
  return XXH3_64bits(all.data(), sizeof all);
}

std::string name_for(std::string_view text) { return boost::algorithm::hex_lower(digest_of(bytes_of(text))); }

}  // namespace cairn::files
