// The second step of an upgrade. etcd's members could diverge in silence, so the member whose records won the
// election may lack something that was acknowledged. The first coordinator compares them before it serves.
#pragma once

#include "base/threads.hpp"
#include "catalog/catalog.hpp"
#include "client/cluster/links.hpp"
#include "commit/protocol/records.hpp"
#include "upgrade/pending.hpp"
#include "upgrade/summary.hpp"

namespace cairn::upgrade {

/// Every node has one, to answer for its old member.
class Comparison {
 public:
  /// The committed versions that nodes have noted. They speak for a diverged member that is dead.
  using Testimonies = std::function<std::vector<commit::NodeInventory>()>;

  Comparison(std::filesystem::path node_folder, client::Links& links, net::Router& router);
  void stop() { reader_.stop(); }

  /// Does nothing unless the claimed `records` await the comparison. Brings them and the catalog up to date.
  /// Whatever cuts it short, the next coordinator does it again.
  void run(KeyValues& records, catalog::Catalog& catalog, const Testimonies& testimonies,
           const std::stop_token& stop);

  /// For the administrator, from when this node has found a divergence until its report is deleted.
  std::string notice() const;

 private:
  struct GetSummary;
  struct GetRecords;

  /// Asks the `unheard` nodes, and leaves the old voters among them that do not answer.
  Summaries gather_summaries(const Pending& pending, std::vector<NodeId>& unheard,
                             const std::stop_token& stop);
  KeyValues fetch_records(NodeId node, std::uint64_t term, const std::stop_token& stop);
  KeyValues next_page(const GetRecords& request);
  void report(const Summaries& members, const std::vector<std::string>& findings);

  const std::filesystem::path folder_;
  const std::filesystem::path report_file_;
  client::Links& links_;
  std::atomic<bool> reported_;
  std::optional<std::pair<std::uint64_t, KeyValues>> being_fetched_;  ///< With its trusted term.
  Pool reader_{1};
};

}  // namespace cairn::upgrade
