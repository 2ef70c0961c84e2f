#pragma once

#include <memory>
#include <optional>

#include "base/buffer.hpp"

struct ZSTD_CCtx_s;

namespace cairn::format::codec {

/// Keeps zstd's tables between calls. For one thread at a time.
class ZstdEncoder {
 public:
  ZstdEncoder();
  /// Returns the length, or nothing if it does not fit in `out`, which is overwritten either way.
  std::optional<std::size_t> encode(ByteView raw, ByteSpan out);
  /// The same for bytes that are skewed but seldom repeat at length. It spends little time on matches.
  std::optional<std::size_t> encode_symbols(ByteView raw, ByteSpan out);

 private:
  using Context = std::unique_ptr<ZSTD_CCtx_s, std::size_t (*)(ZSTD_CCtx_s*)>;
  Context general_;
  Context symbols_;
};

/// Throws Corrupt unless `packed` fills `out` exactly.
void decode_zstd(ByteView packed, ByteSpan out);

}  // namespace cairn::format::codec
