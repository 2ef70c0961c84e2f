#pragma once

#include <chrono>
#include <optional>

#include "base/buffer.hpp"
#include "base/clock.hpp"
#include "base/config.hpp"
#include "base/result.hpp"

namespace cairn::net {

/// A two-way stream of bytes that never blocks, used on one loop's thread. Destroying it closes it.
/// Connections know nothing else about their transport, so an encrypting stream can wrap a plain one.
class Stream {
 public:
  static constexpr std::size_t most_pieces = 256;

  virtual ~Stream() = default;

  /// These return the number of bytes moved, which is zero if none can be moved yet, or a failure once
  /// the stream has ended. A read fills `first` before `second`.
  virtual Result<std::size_t> read(ByteSpan first, ByteSpan second) = 0;
  virtual Result<std::size_t> write(std::span<const ByteView> pieces) = 0;
  /// The next write will be followed by another at once, so it need not send a short last packet.
  virtual void more_follows() {}
  /// About how many bytes a write would move now, or 0 if that is unknown.
  virtual std::size_t room() { return 0; }

  /// The next byte on the wire, if one has come. It is left there.
  virtual Result<std::optional<std::byte>> peek() = 0;

  /// These call `ready` once, never from inside this call, as soon as the operation would make progress
  /// or fail. It may be called after the stream is destroyed.
  virtual void when_readable(std::function<void()> ready) = 0;
  virtual void when_writable(std::function<void()> ready) = 0;

  /// Says that this many more bytes are sure to come, so when_readable may wait for up to that many.
  virtual void expect(std::size_t bytes) = 0;

  struct RoundTrip {
    std::chrono::microseconds least;
    std::chrono::microseconds recent;
    std::uint32_t losses = 0;  ///< Rises when a packet is lost, in either direction.
  };
  /// As the transport measures it, without the time that the other process takes.
  virtual RoundTrip round_trip() = 0;

  /// When this host received the bytes that were read last. Only a plain stream that has connected knows.
  virtual Instant arrival() { return Clock::now(); }

  /// How many bytes the other host has taken so far.
  virtual std::uint64_t delivered() = 0;

  /// Whether the other host has failed to acknowledge bytes that were sent again.
  virtual bool unacknowledged() { return false; }

  struct Ends {
    Address own;
    Address other;
    bool same_host = false;
  };
  /// Numeric addresses.
  virtual Ends ends() = 0;

  /// The other end sees the end of the stream after the bytes written so far.
  virtual void end_writing() = 0;
  /// What has yet to arrive when the stream is destroyed never will.
  virtual void discard_unsent() {}
};

}  // namespace cairn::net
