#pragma once

#include <memory>
#include <string>

#include "base/keyed_digest.hpp"

namespace cairn::files {

/// Tells whether a file's bytes have changed. Its value has 32 bytes: a random key, and the digest under
/// that.
class ContentDigest {
 public:
  /// Values can be compared only if they share their key, so it takes that of `earlier`, if that has one.
  explicit ContentDigest(std::string_view earlier = {});

  ContentDigest& add(ByteView bytes);
  /// Nothing may be added after this.
  const std::string& value();

 private:
  std::string value_;
  KeyedDigest digest_;
};

/// XXH3 with 128 bits. It is for names and records: numbers that differ in two signs can collide.
class Digest {
 public:
  Digest();
  ~Digest();

  void add(ByteView bytes);
  /// 16 bytes.
  std::string value() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

std::string digest_of(ByteView bytes);
/// 64 bits that stand for these bytes at this offset of a file.
std::uint64_t digest_at(std::uint64_t offset, ByteView bytes);
/// 32 hexadecimal digits that stand for the text.
std::string name_for(std::string_view text);

}  // namespace cairn::files
