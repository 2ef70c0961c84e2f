#include "node/identity/met_nodes.hpp"

#include "node/common/sealed.hpp"
#include "node/identity/map_store.hpp"

namespace cairn::node {

MetNodes::MetNodes(Resources& node, net::Router& router, std::function<Standing()> standing)
    : node_(node), file_(node.own().folder / "met") {
  if (auto kept = attempt([&] { return read_sealed<std::set<NodeId>>(file_); }); kept.ok()) {
    met_ = std::move(kept.value());
  } else if (std::error_code unreadable; exists(map_file(node.own().folder), unreadable)) {
    // Releases up to 0.4.0 kept no such file.
    for (const NodeId member : present_nodes(*node.book.read())) met_.insert(member);
  }
  chores_.run(file_, [this] { write_file_durably(file_, seal(met())); });
  net::serve_now<GetStanding>(router, [this, standing = std::move(standing)](GetStanding) {
    note(*node_.links().map());
    Standing own = standing();
    own.met = met();
    own.members = *node_.book.read();
    return own;
  });
}

std::set<NodeId> MetNodes::met() const {
  const std::lock_guard lock(mutex_);
  return met_;
}

void MetNodes::note(const commit::ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  const std::size_t before = met_.size();
  if (node_.config.job || (before == map.nodes.size() && (met_.empty() || *met_.rbegin() < before))) return;
  auto next = met_.begin();
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (next != met_.end() && *next == node)
      ++next;
    else if (map.up(node))
      met_.insert(next, node);
  }
  if (met_.size() != before) chores_.run(file_, [this] { write_file_durably(file_, seal(met())); });
}

}  // namespace cairn::node
