// The last writes, in memory. They let a member that is only a little behind catch up without a copy.
#pragma once

#include <deque>

#include "catalog/messages.hpp"

namespace cairn::catalog {

class History {
 public:
  /// It keeps the fewest writes that have that many bytes.
  explicit History(std::size_t kept_bytes) : kept_bytes_(kept_bytes) {}

  /// The write must follow the last.
  void add(Write write);
  void clear() { *this = History(kept_bytes_); }

  std::vector<Write> all() const { return {writes_.begin(), writes_.end()}; }
  /// The writes that lead from exactly one state to exactly the other, if it has them.
  std::optional<std::vector<Write>> between(const Stamp& from, const Stamp& to) const;
  /// The size of the writes above that stamp.
  std::size_t bytes_above(const Stamp& stamp) const;

 private:
  std::size_t kept_bytes_;
  std::size_t bytes_ = 0;
  std::deque<Write> writes_;
};

/// At least their size in a write's message.
std::size_t bytes_of(const std::vector<Change>& changes);

}  // namespace cairn::catalog
