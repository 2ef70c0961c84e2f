#include "node/hosts/archive_errands.hpp"

#include <future>

#include "archive/reserve.hpp"

namespace cairn::node {
namespace {

constexpr std::size_t named_nodes = 64;

std::vector<std::string> addresses_in(const Membership& members) {
  std::vector<std::string> addresses;
  for (const NodeId node : present_nodes(members)) addresses.push_back(to_string(members[node].address));
  return addresses;
}

}  // namespace

using commit::ArchiveErrand;
using commit::ErrandResult;

ArchiveErrands::ArchiveErrands(Resources& node, OwnArchive& own, net::Router& router)
    : node_(node), own_(own), archive_(archive::open(node.config.archive)) {
  net::serve_on<RunErrand>(threads_, router, [this](const RunErrand& request) {
    const ArchiveErrand& errand = request.errand;
    const archive::Patience patience{archive::holder_lease, node_.stop()};
    if (errand.kind == ArchiveErrand::Kind::look) return look(errand, patience);
    if (errand.kind == ArchiveErrand::Kind::raise) return raise(errand.counter, patience);
    return refuse_claims(errand, patience);
  });
}

void ArchiveErrands::demand_named(const archive::Counter& own, const archive::Patience& patience) {
  const LogOwner owner = owner_of_log(*archive_, {own.incarnation, own.founding}, patience);
  if (owner != LogOwner::same && owner != LogOwner::later)
    fail(Errc::not_found, "the archive of node {} has no entry of this cluster", node_.self);
}

void ArchiveErrands::demand_shared(const archive::Patience& patience) {
  if (!node_.config.job) own_.confirm_url(patience);
}

ErrandResult ArchiveErrands::look(const ArchiveErrand& errand, const archive::Patience& patience) {
  const archive::Counter& own = errand.counter;
  const bool side_by_side = answers_.exchange(false);
  auto read = std::async(side_by_side ? std::launch::async | std::launch::deferred : std::launch::deferred,
                         [&] { return archive::read_counter(*archive_, own.incarnation, patience); });
  ErrandResult result{
      archive::look_for_claims(*archive_, own.incarnation, errand.claims, side_by_side, patience)};
  const std::optional<archive::Counter> found = read.get();
  answers_ = true;
  // The coordinator must hear of them at once, or it would take the delay for an outage.
  if (result.claims.open) return result;
  if (found && found->founding == own.founding) {
    result.count = found->count;
    const auto is_listed = [&](const std::string& address) { return found->addresses.contains(address); };
    if (!found->addresses.empty() && std::ranges::none_of(addresses_in(*node_.book.read()), is_listed))
      result.twin = found;
    if (found->url != node_.config.archive.url) demand_shared(patience);
  } else {
    demand_named(own, patience);
  }
  return result;
}

ErrandResult ArchiveErrands::refuse_claims(const ArchiveErrand& errand, const archive::Patience& patience) {
  demand_named(errand.counter, patience);
  demand_shared(patience);
  return {.superseded =
              !archive::refuse_claims(*archive_, errand.counter.incarnation, errand.claims, patience)};
}

ErrandResult ArchiveErrands::raise(archive::Counter counter, const archive::Patience& patience) {
  demand_shared(patience);
  for (const std::string& address : addresses_in(*node_.book.read())) {
    if (counter.addresses.size() < named_nodes) counter.addresses.insert(address);
  }
  counter.node_key = node_key_;
  counter.cluster = name_in(*node_.book.read(), node_.self, node_.config.name).cluster;
  const bool replaced = archive::write_counter(*archive_, node_.config.archive, counter, patience);
  // What is not removed now goes in the next term.
  if (counter.beat == 1 && counter.incarnation > 1)
    (void)attempt([&] { archive::remove_counters_before(*archive_, counter.incarnation, patience); });
  return {.piles_up = !replaced};
}

}  // namespace cairn::node
