#pragma once

#include <memory>
#include <string>

#include "base/buffer.hpp"

namespace cairn::files {

/// XXH3 with 128 bits: it tells changed bytes from unchanged ones at the speed of memory.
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
