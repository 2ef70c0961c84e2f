#include "node/shards/inventories.hpp"

namespace cairn::node {
namespace {

using commit::NodeInventory;

constexpr std::size_t testimonies_per_page = 256;
constexpr client::Wait wait{.silence = 2s};

}  // namespace

std::vector<NodeInventory> page_of(const std::map<TxnId, NodeInventory>& all,
                                   const protocol::GetTestimonies& request) {
  std::vector<NodeInventory> page;
  for (auto next = all.upper_bound(request.after); next != all.end() && page.size() < testimonies_per_page;
       ++next)
    page.push_back(next->second);
  return page;
}

std::vector<NodeInventory> gather_testimonies(client::Links& links) {
  // Most nodes have the same ones.
  std::map<std::tuple<TxnId, Incarnation, std::uint32_t>, NodeInventory> distinct;
  auto first_pages = links.ask_all(protocol::GetTestimonies{}, wait);
  for (NodeId node = 0; node < first_pages.size(); ++node) {
    Result<std::vector<NodeInventory>> page = std::move(first_pages[node]);
    if (page.code() == Errc::unavailable || page.code() == Errc::not_found || page.code() == Errc::refused)
      continue;
    while (page.ok() && !page.value().empty()) {
      const protocol::GetTestimonies next{page.value().back().record.txn};
      for (NodeInventory& one : page.value())
        distinct.try_emplace({one.record.txn, one.incarnation, one.record.revision}, std::move(one));
      page = links.start(node, client::Lane::small, next, wait).get();
    }
    if (!page.ok())
      fail(Errc::unavailable, "node {} did not list all its committed versions: {}", node,
           page.failure().message);
  }
  std::vector<NodeInventory> all;
  all.reserve(distinct.size());
  for (auto& [key, testimony] : distinct) all.push_back(std::move(testimony));
  return all;
}

}  // namespace cairn::node
