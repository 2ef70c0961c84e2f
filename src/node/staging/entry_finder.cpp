#include "node/staging/entry_finder.hpp"

#include "client/segments/open_index.hpp"
#include "client/segments/parts_fetch.hpp"
#include "format/fixed.hpp"

namespace cairn::node {

using protocol::FindEntries;

EntryFinder::EntryFinder(Resources& node, net::Router& router) : node_(node) {
  router.on_call<FindEntries>([this](FindEntries request, net::Call<FindEntries> call) {
    lookups_.run(
        [this, request = std::move(request), reply = std::move(call.reply), due = after(FindEntries::life)] {
          reply(Clock::now() > due ? Buffer() : attempt([&] { return find(request); }));
        },
        call.client);
  });
}

Buffer EntryFinder::find(const FindEntries& request) {
  std::vector<format::FrameRef> places(request.leaves.size());
  std::ranges::transform(request.leaves, places.begin(), &FindEntries::Leaf::page);
  if (places.empty() || places.size() > FindEntries::most_leaves ||
      !std::ranges::all_of(places, &format::FrameRef::valid))
    fail(Errc::invalid, "no index has such leaves");
  client::SegmentReader reader(node_.session, {FindEntries::life, node_.stop()});
  const format::IndexReader pages = client::open_index(reader, places.front(), &pages_);
  std::vector<std::string> values;
  for (std::size_t i = 0, bytes = 0; i < places.size() && bytes < FindEntries::most_bytes; ++i) {
    constexpr std::size_t hint_period = 16;
    if (i % hint_period == 0) pages.expect(std::span(places).subspan(i));
    for (const std::string& key : request.leaves[i].keys) {
      if (bytes < FindEntries::most_bytes)
        bytes += 1 + values.emplace_back(pages.find_in_leaf(places[i], key).value_or("")).size();
    }
  }
  const std::string encoded = serial::encode(values);
  const Buffer reply = Buffer::allocate(encoded.size() + sizeof(std::uint32_t));
  format::store(std::copy_n(bytes_of(encoded).data(), encoded.size(), reply.data()),
                client::parts_checksum(places.front(), bytes_of(encoded)));
  return reply;
}

}  // namespace cairn::node
