// One page of an index: sorted keys with their values. Above the leaves, each value is a Child.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/serial.hpp"
#include "format/index.hpp"
#include "format/prefix.hpp"

namespace cairn::format {

struct Child {
  FrameRef page;
  std::uint8_t height = 0;
};

constexpr std::size_t child_bytes = 41;
std::string encode_child(const Child& child);
/// `value` has child_bytes.
Child decode_child(std::string_view value);

/// Lays out lengths, key suffixes and values apart, which compresses better than entry by entry.
class PageWriter {
 public:
  /// Throws Invalid unless `key` is higher than every key added before, on earlier pages too.
  void add(std::string_view key, std::string_view value);
  std::size_t entries() const { return entries_; }
  std::size_t bytes() const { return lengths_.size() + suffixes_.size() + values_.size(); }
  /// Stores the page and starts the next.
  PageLink flush(std::uint8_t height, const PageSink& sink);

 private:
  std::size_t entries_ = 0;
  bool started_ = false;
  std::string first_key_;
  GrowingText last_key_;
  GrowingText lengths_;
  GrowingText suffixes_;
  GrowingText values_;
  std::string page_;
};

/// Once constructed, it is known to have entries, in strict order, and only valid children below its height.
class Page {
 public:
  /// A place in a page, which must outlive it.
  class Position {
   public:
    /// False, and no move, at the last entry.
    bool next();
    std::string_view key() const { return key_; }
    std::string_view value() const { return value_; }

   private:
    friend class Page;
    struct Step {
      std::size_t shared = 0;
      std::string_view suffix;
      std::string_view value;
    };
    /// What is left of the page's three parts.
    struct Rest {
      serial::Reader lengths{{}};
      serial::Reader suffixes{{}};
      serial::Reader values{{}};

      Step take();
    };

    std::string key_;
    std::string_view value_;
    Rest rest_;
  };

  explicit Page(ByteView raw);
  Page(const Page&) = delete;
  Page& operator=(const Page&) = delete;

  std::uint8_t height() const { return height_; }
  std::string_view first_key() const { return marks_.front().key(); }
  std::string_view last_key() const { return last_key_; }
  /// The last entry whose key is at most `key`, or the first entry if all are higher.
  Position floor(std::string_view key) const;
  std::size_t memory() const;

 private:
  std::string raw_;
  std::uint8_t height_ = 0;
  std::vector<Position> marks_;  ///< Entries with their whole keys, for a binary search.
  std::string last_key_;
};

}  // namespace cairn::format
