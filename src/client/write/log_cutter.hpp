// A program's files come as a log of plain bytes. But one large write call is mostly one array, so the log is
// cut at the calls' bounds, and what is found to have a shape goes on as a typed block would. See
// journal/exec-stall.md.
#pragma once

#include <deque>
#include <vector>

#include "format/codec/survey.hpp"

namespace cairn::client {

struct Piece;

class LogCutter {
 public:
  /// It holds so many bytes at most. A longer stretch is guessed at in parts.
  explicit LogCutter(std::size_t most_bytes);
  ~LogCutter();

  /// Both return the log's next bytes. A piece's key only says that it starts a part. Unless it `seeks`,
  /// pieces pass uncut.
  std::vector<Piece> add(const Piece& piece, bool seeks);
  std::vector<Piece> finish();

 private:
  /// Bytes that have not been passed on, in order.
  struct Held {
    std::deque<Buffer> buffers;
    std::size_t size = 0;

    void add(Buffer bytes) {
      size += bytes.size();
      if (!bytes.empty()) buffers.push_back(std::move(bytes));
    }
    Buffer take(std::size_t bytes);
  };

  /// Passes on the open bytes, if they have a shape.
  void look();
  /// Passes on the bytes that have no shape: whole frames, or `all`.
  void pass_plain(bool all);

  const std::size_t most_bytes_;
  std::uint64_t size_ = 0;           ///< Of the log so far.
  std::uint64_t stretch_start_ = 0;  ///< The last bound.
  std::deque<std::uint64_t> bounds_;
  Held plain_;
  Held open_;  ///< Not yet looked at. They follow the plain ones.
  /// Variables are related only if they have one shape, so the next of the same size gets this one's.
  std::optional<format::codec::FoundArray> last_variable_;
  bool in_plain_part_ = false;
  std::vector<Piece> ready_;
};

}  // namespace cairn::client
