// AES-128-GCM from the fastest library that the processor can run.
#pragma once

#include <array>
#include <memory>

#include "base/buffer.hpp"

namespace cairn {

/// One key, for one thread at a time.
class AesGcm {
 public:
  static constexpr std::size_t key_bytes = 16;
  static constexpr std::size_t tag_bytes = 16;
  using Key = std::span<const std::byte, key_bytes>;
  using Tag = std::array<std::byte, tag_bytes>;
  using Nonce = std::array<std::byte, 12>;

  static std::unique_ptr<AesGcm> fastest(Key key);
  /// What `fastest` gives on Arm, and on x86 without VAES.
  static std::unique_ptr<AesGcm> portable(Key key);

  virtual ~AesGcm() = default;

  /// Encrypts the pieces as one text into `out`, and adds the tag. The tag also covers `header`.
  virtual void seal(const Nonce& nonce, ByteView header, std::span<const ByteView> pieces,
                    std::byte* out) = 0;
  /// Decrypts all but the tag of `sealed` into `out`, which is its start or lies apart from it. After false,
  /// the bytes there must not be used.
  [[nodiscard]] virtual bool open(const Nonce& nonce, ByteView header, ByteView sealed, std::byte* out) = 0;

  /// GMAC, which is the tag of a header alone. No other call may come between the first and the last.
  virtual void begin_tag(const Nonce& nonce) = 0;
  virtual void add_to_tag(ByteView bytes) = 0;
  virtual Tag end_tag() = 0;
};

}  // namespace cairn
