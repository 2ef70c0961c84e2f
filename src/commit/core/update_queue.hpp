// What the coordinator has yet to send to one node in a session, cut into rulings of bounded size.
#pragma once

#include "commit/protocol/messages.hpp"
#include "commit/protocol/send_window.hpp"

namespace cairn::commit {

class UpdateQueue {
 public:
  /// The pieces of a long ruling have the same effect, one after another, as the whole.
  void push(NodeUpdate ruling);
  /// The next, unless the node has too much still to hear.
  std::optional<NodeUpdate> pop();
  void heard(std::uint64_t count) { window_.heard(count); }
  /// Whether a ruling would leave at once.
  bool idle() const { return waiting_.empty() && window_.open(); }

 private:
  struct Piece {
    NodeUpdate ruling;
    std::size_t bytes = 0;
  };

  /// Moves the items of a ruling's list to the last piece, and to new ones as that fills.
  template <class List>
  void deal(NodeUpdate& first, List NodeUpdate::* list);

  std::deque<Piece> waiting_;
  SendWindow window_;
};

}  // namespace cairn::commit
