#include <cstdlib>

#include "base/floating_point.hpp"
#include "base/text.hpp"
#include "base/thread_cpus.hpp"
#include "base/units.hpp"
#include "client/api/run_handle.hpp"
#include "client/cluster/recover.hpp"
#include "client/cluster/running_job.hpp"
#include "client/cluster/status.hpp"
#include "commit/protocol/validate.hpp"

namespace cairn {
namespace {

/// The program's options come before the variables, and those before the file.
void choose_spool(const StoreOptions& options, SpoolConfig& spool) {
  const auto variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::string(value == nullptr ? "" : value);
  };
  const std::string folder = options.spool.empty() ? variable("CAIRN_SPOOL") : options.spool;
  if (!folder.empty()) spool.folder = folder == "off" ? "" : std::filesystem::absolute(folder);
  if (const std::string size = variable("CAIRN_SPOOL_SIZE"); !size.empty()) {
    auto bytes = attempt([&] { return parse_size(size); });
    if (!bytes.ok() || bytes.value() == 0)
      fail(Errc::invalid, "CAIRN_SPOOL_SIZE is {}; it takes a size above 0, such as 40GiB", quote(size));
    spool.bytes = bytes.value();
  }
}

/// Ranks that wait for each other all lose the time that the background takes from any one. It is unset
/// because only a site knows which CPUs are spare. Set it where ranks are bound to theirs. See
/// journal/spool.md.
void choose_cpus() {
  const char* list = std::getenv("CAIRN_CPUS");
  if (list == nullptr || *list == '\0') return;
  try {
    choose_thread_cpus(list);
  } catch (const Invalid& error) {
    fail(Errc::invalid, "CAIRN_CPUS is {}; {}", quote(list), error.what());
  }
}

ClientConfig find_config(const StoreOptions& options) {
  if (!options.archive.empty()) {
    const ArchiveConfig archive = find_archive(options.archive);
    const auto job =
        options.persisted_only ? std::nullopt : client::find_running_job(archive, options.timeout);
    return job ? load_client_config(*job) : ClientConfig{.archive = archive};
  }
  const char* variable = std::getenv("CAIRN_CONFIG");
  const std::string file = options.config.empty() && variable != nullptr ? variable : options.config;
  if (file.empty())
    fail(Errc::invalid, "no configuration: set CAIRN_CONFIG to the cluster's client.toml, or pass its path");
  ClientConfig config = load_client_config(file);
  choose_spool(options, config.spool);
  return config;
}

}  // namespace

Store Store::connect(const StoreOptions& options) {
  if (options.memory_bytes < limits::min_client_memory_bytes) {
    fail(Errc::invalid, "the client's memory must be at least {}",
         format_size(limits::min_client_memory_bytes));
  }
  choose_cpus();
  const FloatingPointModes plain;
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
  RecoverReport report = client::recover(context_->session, context_->patience());
  client::confirm_report(context_->session, context_->patience());
  return report;
}

}  // namespace cairn
