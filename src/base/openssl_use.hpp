// OpenSSL has locks for the whole process, and does nothing about them at a fork. A child that inherits one
// that is held waits for it for ever. So a fork waits until no thread is in OpenSSL.
#pragma once

namespace cairn {

/// Holds back every fork while it exists. Have one around each use of OpenSSL that a host program can reach,
/// through curl too, and do not wait for long under it. They may nest. It also serves around a function's
/// static, whose guard a child would inherit as taken.
class OpenSslUse {
 public:
  OpenSslUse();
  ~OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
};

/// A deleter for an object of OpenSSL's or curl's.
template <auto Free>
struct OpenSslFree {
  void operator()(auto* object) const {
    const OpenSslUse use;
    Free(object);
  }
};

}  // namespace cairn
