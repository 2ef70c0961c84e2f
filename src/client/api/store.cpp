#include <cstdlib>

#include "base/interrupt.hpp"
#include "base/units.hpp"
#include "client/api/run_handle.hpp"
#include "client/protocol.hpp"
#include "client/status.hpp"
#include "commit/validate.hpp"

namespace cairn {
namespace {

ClientConfig find_config(const StoreOptions& options) {
  if (!options.archive.empty()) return {.archive = find_archive(options.archive)};
  const char* variable = std::getenv("CAIRN_CONFIG");
  const std::string file = options.config.empty() && variable != nullptr ? variable : options.config;
  if (file.empty())
    fail(Errc::invalid, "no configuration: set CAIRN_CONFIG to the cluster's client.toml, or pass its path");
  return load_client_config(file);
}

}  // namespace

Store Store::connect(const StoreOptions& options) {
  if (options.memory_bytes < limits::min_client_memory_bytes) {
    fail(Errc::invalid, "the client's memory must be at least {}",
         format_size(limits::min_client_memory_bytes));
  }
  return Store(make_process_owned<client::Context>(find_config(options), options));
}

Run Store::run(const std::string& name) const {
  context_->session.owner.check();
  commit::check_run_name(name);
  return Run(make_process_owned<client::RunHandle>(context_, name));
}

std::vector<std::string> Store::runs() const {
  std::vector<std::string> names;
  for (;;) {
    const auto page = context_->ask(commit::query::Runs{names.empty() ? "" : names.back()}).runs;
    if (page.empty()) return names;
    names.insert(names.end(), page.begin(), page.end());
  }
}

ClusterStatus Store::status(const StatusOptions& options) const {
  context_->session.owner.check();
  return client::survey_cluster(context_->session, options);
}

RecoverReport Store::recover() const {
  context_->session.require_cluster("recovering");
  // Two recoveries at once would fight, so every client tries the nodes in the same order.
  client::Links& links = context_->session.links;
  client::Retry retry(context_->patience());
  for (NodeId node = 0;; node = (node + 1) % links.size()) {
    if (links.book().at(node).retired()) continue;
    auto reply = await(links.start(node, client::Lane::small, protocol::Recover{}, {Millis::max(), 2s}));
    if (!reply.ok()) {
      retry.again(reply.failure());
      continue;
    }
    auto [report, lost] = std::move(reply.value());
    for (const auto& [run, versions] : lost) {
      for (const VersionId version : versions) report.lost.emplace_back(run, version);
    }
    return report;
  }
}

}  // namespace cairn
