#include <cstdlib>

#include "base/units.hpp"
#include "client/api/run_handle.hpp"
#include "client/cluster/recover.hpp"
#include "client/cluster/status.hpp"
#include "commit/protocol/validate.hpp"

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

RecoverReport Store::recover() const { return client::recover(context_->session, context_->patience()); }

}  // namespace cairn
