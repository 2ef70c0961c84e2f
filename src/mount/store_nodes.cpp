// The folders whose children come and go: the top, and each run's.
#include <charconv>

#include "base/step_name.hpp"
#include "client/api/run_handle.hpp"
#include "client/tree/digest.hpp"
#include "mount/names.hpp"
#include "mount/version_nodes.hpp"

namespace cairn::mount {
namespace {

constexpr mode_t store_folder_mode = S_IFDIR | 0755;

files::Time time_now() { return files::time_at(std::chrono::system_clock::now().time_since_epoch()); }

std::optional<VersionId> id_named(const std::string& text) {
  VersionId id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  return std::to_string(id) == text ? std::optional(id) : std::nullopt;
}

/// Run::versions would also ask every node what it holds.
std::vector<commit::Record> records_after(const Run& run, std::optional<VersionId> after) {
  return client::RunHandle::of(run).context->ask(commit::query::Versions{run.name(), after}).records;
}

class RunFolder : public Node {
 public:
  RunFolder(std::string identity, Run run, std::shared_ptr<Shared> shared)
      : Node(std::move(identity), store_folder_mode, 0, time_now()),
        run_(std::move(run)),
        shared_(std::move(shared)) {}

  bool is_final() const override { return false; }

  std::vector<Child> list(Cursor& cursor) const override {
    const auto records = records_after(run_, cursor.at ? id_named(*cursor.at) : std::nullopt);
    cursor.done = records.empty();
    std::vector<Child> children;
    for (const commit::Record& record : records) {
      cursor.at = std::to_string(record.version);
      if (record.state == State::committed || record.state == State::persisted)
        children.push_back({*cursor.at, *cursor.at});
    }
    return children;
  }

 protected:
  std::unique_ptr<Node> child_for(const std::string& text) const override {
    const auto id = id_named(text);
    auto step = attempt([&] { return step_named(text); });
    if (!id && (!step.ok() || !step.value())) return nullptr;
    auto opened = attempt([&] { return run_.open(id ? *id : run_.at_step(*step.value())); });
    if (opened.code() == Errc::not_found) return nullptr;
    const VersionInfo& info = opened.value().info();
    const std::string which =
        fmt::format("{} {} {} {} {}", text, info.version, info.attempt, info.times.opened.count(), info.job);
    return folder_of(opened.value(), identity_below(which), shared_);
  }

 private:
  const Run run_;
  const std::shared_ptr<Shared> shared_;
};

class TopFolder : public Node {
 public:
  explicit TopFolder(Store store)
      : Node(files::digest_of({}), store_folder_mode, 0, time_now()), store_(std::move(store)) {}

  bool is_final() const override { return false; }

  std::vector<Child> list(Cursor& cursor) const override {
    std::vector<Child> children;
    for (const std::string& run : store_.runs()) children.push_back({run, file_name_of(run)});
    cursor.done = true;
    return children;
  }

 protected:
  std::unique_ptr<Node> child_for(const std::string& text) const override {
    if (text.empty()) return nullptr;
    const Run run = store_.run(text);
    try {
      records_after(run, ~VersionId{0});
    } catch (const NotFound&) {
      return nullptr;
    }
    return std::make_unique<RunFolder>(identity_below(text), run, shared_);
  }

 private:
  const Store store_;
  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace

std::unique_ptr<Node> top_of(const Store& store) { return std::make_unique<TopFolder>(store); }

}  // namespace cairn::mount
