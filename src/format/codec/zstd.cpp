#include "format/codec/zstd.hpp"

#include <zstd.h>

#include <new>

#include "base/per_thread.hpp"
#include "base/result.hpp"

namespace cairn::format::codec {
namespace {

constexpr int level = 1;

template <class Context>
Context* allocated(Context* context) {
  if (context == nullptr) throw std::bad_alloc();
  return context;
}

struct Decoder {
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{allocated(ZSTD_createDCtx()), ZSTD_freeDCtx};
};

std::optional<std::size_t> compress(ZSTD_CCtx* context, ByteView raw, ByteSpan out) {
  const std::size_t size = ZSTD_compress2(context, out.data(), out.size(), raw.data(), raw.size());
  if (ZSTD_isError(size)) return std::nullopt;
  return size;
}

}  // namespace

ZstdEncoder::ZstdEncoder()
    : general_(allocated(ZSTD_createCCtx()), ZSTD_freeCCtx),
      symbols_(allocated(ZSTD_createCCtx()), ZSTD_freeCCtx) {
  ZSTD_CCtx_setParameter(general_.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(symbols_.get(), ZSTD_c_compressionLevel, level);
  // A tiny table and long matches: runs are still found, and chance repeats are left to Huffman coding.
  ZSTD_CCtx_setParameter(symbols_.get(), ZSTD_c_hashLog, 6);
  ZSTD_CCtx_setParameter(symbols_.get(), ZSTD_c_minMatch, 7);
}

std::optional<std::size_t> ZstdEncoder::encode(ByteView raw, ByteSpan out) {
  return compress(general_.get(), raw, out);
}

std::optional<std::size_t> ZstdEncoder::encode_symbols(ByteView raw, ByteSpan out) {
  return compress(symbols_.get(), raw, out);
}

void decode_zstd(ByteView packed, ByteSpan out) {
  ZSTD_DCtx* const context = per_thread<Decoder>().context.get();
  if (ZSTD_decompressDCtx(context, out.data(), out.size(), packed.data(), packed.size()) != out.size()) {
    fail(Errc::corrupt, "a frame's zstd stream is damaged");
  }
}

}  // namespace cairn::format::codec
