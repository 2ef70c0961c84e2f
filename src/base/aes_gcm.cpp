// OpenSSL 3.0 does not use the vector AES instructions, and libipsec-mb exists only for x86. See
// journal/tls-speed.md.
#include "base/aes_gcm.hpp"

#include <openssl/evp.h>

#include <algorithm>

#ifdef CAIRN_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its old names are macros such as SHA1, which OpenSSL declares too.
#include <intel-ipsec-mb.h>
#endif

#include "base/keys.hpp"
#include "base/limits.hpp"
#include "base/openssl_use.hpp"

namespace cairn {
namespace {

const unsigned char* raw(const std::byte* bytes) { return reinterpret_cast<const unsigned char*>(bytes); }
unsigned char* raw(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

class OpenSslGcm final : public AesGcm {
 public:
  explicit OpenSslGcm(Key key) : state_(EVP_CIPHER_CTX_new()) {
    check(state_ ? EVP_CipherInit_ex(state_.get(), EVP_aes_128_gcm(), nullptr, raw(key.data()), nullptr, 1)
                 : 0);
  }

  void seal(const Nonce& nonce, ByteView header, std::span<const ByteView> pieces, std::byte* out) override {
    const OpenSslUse use;
    begin(nonce, header, true);
    for (const ByteView piece : pieces) out += update(piece, out);
    check(finish());
    check(EVP_CIPHER_CTX_ctrl(state_.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, out));
  }

  bool open(const Nonce& nonce, ByteView header, ByteView sealed, std::byte* out) override {
    const OpenSslUse use;
    Tag tag;
    std::copy_n(sealed.last(tag_bytes).data(), tag_bytes, tag.begin());
    begin(nonce, header, false);
    update(sealed.first(sealed.size() - tag_bytes), out);
    check(EVP_CIPHER_CTX_ctrl(state_.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag.data()));
    return finish() == 1;
  }

  void begin_tag(const Nonce& nonce) override {
    const OpenSslUse use;
    begin(nonce, {}, true);
  }

  void add_to_tag(ByteView bytes) override {
    for (std::size_t at = 0; at < bytes.size(); at += MiB) {
      const OpenSslUse use;
      update(bytes.subspan(at, std::min(bytes.size() - at, MiB)), nullptr);
    }
  }

  Tag end_tag() override {
    const OpenSslUse use;
    Tag tag{};
    check(finish());
    check(EVP_CIPHER_CTX_ctrl(state_.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag.data()));
    return tag;
  }

 private:
  static void check(int result) { check_openssl(result == 1, "AES-GCM failed"); }

  void begin(const Nonce& nonce, ByteView header, bool sealing) {
    check(EVP_CipherInit_ex(state_.get(), nullptr, nullptr, nullptr, raw(nonce.data()), sealing ? 1 : 0));
    update(header, nullptr);
  }

  int update(ByteView in, std::byte* out) {
    int made = 0;
    if (!in.empty())
      check(EVP_CipherUpdate(state_.get(), raw(out), &made, raw(in.data()), static_cast<int>(in.size())));
    return made;
  }

  int finish() {
    Tag nothing;
    int made = 0;
    return EVP_CipherFinal_ex(state_.get(), raw(nothing.data()), &made);
  }

  const std::unique_ptr<EVP_CIPHER_CTX, OpenSslFree<EVP_CIPHER_CTX_free>> state_;
};

#ifdef CAIRN_IPSEC_MB
/// The library's table of functions for this processor. Without vector AES, which it uses only with AVX-512,
/// they are no faster than OpenSSL's. Its own flags ignore whether the kernel has turned AVX-512 on.
const IMB_MGR* ipsec_functions() {
  const OpenSslUse no_fork;
  static const IMB_MGR* const functions = []() -> IMB_MGR* {
    constexpr std::uint64_t needed = IMB_CPUFLAGS_SSE | IMB_FEATURE_VAES;
    if ((imb_get_feature_flags() & needed) != needed || !__builtin_cpu_supports("avx512vl")) return nullptr;
    IMB_MGR* made = alloc_mb_mgr(0);
    if (made == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return functions;
}

/// Plain bytes, or their place, have mostly left the caches, and the cipher is too busy to load far ahead by
/// itself. So it works in steps, each of which asks for the bytes a page further on. Those may be another
/// record's. `step` gets an offset and a size.
void in_steps(ByteView plain, const auto& step) {
  constexpr std::size_t step_bytes = 3 * KiB;
  constexpr std::size_t line_bytes = 64;
  for (std::size_t at = 0; at < plain.size(); at += step_bytes) {
    const std::size_t size = std::min(step_bytes, plain.size() - at);
    for (std::size_t line = at; line < at + size; line += line_bytes)
      __builtin_prefetch(plain.data() + page_bytes + line);
    step(at, size);
  }
}

class IpsecGcm final : public AesGcm {
 public:
  IpsecGcm(const IMB_MGR* functions, Key key) : functions_(functions) {
    IMB_AES128_GCM_PRE(functions_, key.data(), &key_);
  }
  ~IpsecGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void seal(const Nonce& nonce, ByteView header, std::span<const ByteView> pieces, std::byte* out) override {
    gcm_context_data state;
    IMB_AES128_GCM_INIT(functions_, &key_, &state, raw(nonce.data()), raw(header.data()), header.size());
    for (const ByteView piece : pieces) {
      in_steps(piece, [&](std::size_t at, std::size_t size) {
        IMB_AES128_GCM_ENC_UPDATE(functions_, &key_, &state, raw(out + at), raw(&piece[at]), size);
      });
      out += piece.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(functions_, &key_, &state, raw(out), tag_bytes);
  }

  bool open(const Nonce& nonce, ByteView header, ByteView sealed, std::byte* out) override {
    gcm_context_data state;
    Tag tag{};
    IMB_AES128_GCM_INIT(functions_, &key_, &state, raw(nonce.data()), raw(header.data()), header.size());
    in_steps({out, sealed.size() - tag_bytes}, [&](std::size_t at, std::size_t size) {
      IMB_AES128_GCM_DEC_UPDATE(functions_, &key_, &state, raw(out + at), raw(&sealed[at]), size);
    });
    IMB_AES128_GCM_DEC_FINALIZE(functions_, &key_, &state, raw(tag.data()), tag_bytes);
    return CRYPTO_memcmp(tag.data(), sealed.last(tag_bytes).data(), tag_bytes) == 0;
  }

  void begin_tag(const Nonce& nonce) override {
    IMB_AES128_GMAC_INIT(functions_, &key_, &tagging_, raw(nonce.data()), nonce.size());
  }

  void add_to_tag(ByteView bytes) override {
    if (!bytes.empty()) IMB_AES128_GMAC_UPDATE(functions_, &key_, &tagging_, raw(bytes.data()), bytes.size());
  }

  Tag end_tag() override {
    Tag tag{};
    IMB_AES128_GMAC_FINALIZE(functions_, &key_, &tagging_, raw(tag.data()), tag_bytes);
    return tag;
  }

 private:
  alignas(64) gcm_key_data key_;
  const IMB_MGR* functions_;
  gcm_context_data tagging_{};
};
#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::fastest(Key key) {
#ifdef CAIRN_IPSEC_MB
  const OpenSslUse use;  // A child must not inherit the table half made.
  if (const IMB_MGR* functions = ipsec_functions()) return std::make_unique<IpsecGcm>(functions, key);
#endif
  return portable(key);
}

std::unique_ptr<AesGcm> AesGcm::portable(Key key) {
  const OpenSslUse use;
  return std::make_unique<OpenSslGcm>(key);
}

}  // namespace cairn
