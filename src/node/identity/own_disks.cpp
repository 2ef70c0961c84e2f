#include "node/identity/own_disks.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <ranges>

#include "base/node_name.hpp"
#include "base/text.hpp"
#include "node/common/sealed.hpp"
#include "node/identity/cluster_line.hpp"
#include "node/identity/map_store.hpp"
#include "upgrade/old_catalog.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view numbering =
    "A node's number is the position of its entry in cluster.toml, so put the entries back in their order, "
    "with those of dead and retired nodes";

fs::path mark_file(const fs::path& folder) { return folder / "node-name"; }

fs::path lock_file(const fs::path& folder) { return folder / "lock"; }

Descriptor lock_folder(const fs::path& folder) {
  create_private_folder(folder);
  Descriptor lock = open_file(lock_file(folder), O_RDWR | O_CREAT);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) fail(Errc::refused, "another node is using {}", folder.string());
  fail_errno("cannot lock " + folder.string());
}

bool same_folder(const fs::path& one, const fs::path& other) {
  std::error_code unknown;
  return equivalent(one, other, unknown);
}

template <class... Values>
OwnDisks::Claim foreign(fmt::format_string<Values...> why, Values&&... values) {
  return {Marks::foreign, fmt::format(why, std::forward<Values>(values)...)};
}

}  // namespace

// Every release has left one of these.
bool is_blank(const fs::path& folder) {
  return std::ranges::none_of(std::array{"node-name", "map", "catalog", "shards"}, [&](const char* name) {
    std::error_code unreadable;
    return exists(folder / name, unreadable) || unreadable;
  });
}

OwnDisks::OwnDisks(const ClusterConfig& config, NodeId self) : config_(config), self_(self) {
  const NodeConfig& own = config.nodes.at(self);
  folder_ = {own.folder, lock_folder(own.folder), read_mark(own.folder)};
  for (const fs::path& disk : own.disks) {
    const auto is_it = [&](const Place& place) { return same_folder(place.path, disk); };
    if (is_it(folder_) || std::ranges::any_of(disks_, is_it)) continue;
    if (is_unmounted(disk)) {
      unmounted_.insert(disk);
      if (folder_.mark->mounts.contains(disk)) {
        note_mount(disk, last_mount(disk));
      } else {
        unseen_.all.insert(disk);
      }
      continue;
    }
    if (const Mount mount = mount_of(disk); !mount.point.empty()) note_mount(disk, mount);
    // Any other failure is the disk's, which the store reports.
    auto lock = attempt([&] { return lock_folder(disk); });
    if (lock.code() == Errc::refused) raise(lock.failure());
    disks_.push_back({disk, lock.ok() ? std::move(lock.value()) : Descriptor(), read_mark(disk)});
  }
}

Mount OwnDisks::last_mount(const fs::path& disk) const {
  const Mark& mark = folder_.mark.value();
  return {mark.mounts.at(disk), mark.sources.contains(disk) ? mark.sources.at(disk) : ""};
}

void OwnDisks::note_mount(const fs::path& disk, const Mount& mount) {
  mounts_[disk] = mount.point;
  sources_[disk] = mount.source;
}

bool OwnDisks::is_unseen(const fs::path& disk) const {
  std::error_code unreadable;
  return folder_.mark->id == 0 ? exists(map_file(folder_.path), unreadable)
                               : folder_.mark->unseen.all.contains(disk);
}

// A new disk is mounted where the old one was, or the path leads elsewhere.
bool OwnDisks::is_unmounted(const fs::path& disk) const {
  if (!folder_.mark || !(folder_.mark->mounts.contains(disk) || is_unseen(disk))) return false;
  if (const auto mark = read_mark(disk); mark && folder_.mark->disks.contains(mark->id)) return false;
  const Mount now = mount_of(disk);
  if (now.point.empty()) return false;
  if (folder_.mark->mounts.contains(disk)) return falls_through(last_mount(disk), now);
  std::error_code unreadable;
  return !exists(disk / "shards", unreadable) && lies_in(mount_of(folder_.path).point, now.point);
}

std::optional<ClusterConfig> OwnDisks::usable_config() const {
  ClusterConfig usable = config_;
  NodeConfig& own = usable.nodes[self_];
  const std::size_t all = own.disks.size();
  if (std::erase_if(own.disks, [this](const fs::path& disk) { return unmounted_.contains(disk); }) == 0)
    return usable;
  own.capacity_bytes = own.capacity_bytes / all * own.disks.size();
  return own.disks.empty() ? std::nullopt : std::optional(std::move(usable));
}

std::vector<std::string> OwnDisks::unmounted() const {
  std::vector<std::string> sentences;
  sentences.reserve(unmounted_.size());
  for (const std::string& disk : unmounted_) {
    const std::string cause =
        unseen_.all.contains(disk)
            ? "it has no folder `shards`; mount its disk, or make that folder if the disk is new"
            : fmt::format("nothing is mounted at {}; mount a disk there, or change the node's disks",
                          mounts_.at(disk));
    sentences.push_back(fmt::format("{} is not used while {}", disk, cause));
  }
  return sentences;
}

std::optional<OwnDisks::Mark> OwnDisks::read_mark(const fs::path& folder) {
  const auto read = [&] { return exists(mark_file(folder)) ? read_sealed<Mark>(mark_file(folder)) : Mark{}; };
  auto mark = attempt(read);
  if (!mark.ok()) mark = attempt(read);
  if (mark.code() == Errc::refused) raise(mark.failure());
  if (mark.code() == Errc::corrupt) return Mark{};
  return mark.ok() ? std::optional(mark.value()) : std::nullopt;
}

OwnDisks::Claim OwnDisks::claim_of_earlier_release(const fs::path& place) const {
  if (!is_always_marked(config_.name) && !config_.job) return {};
  return foreign(
      "{} belongs to another cluster, of an earlier release; give this node a new folder, or move that one "
      "aside. To upgrade that cluster, use the line `cluster` of its own cluster.toml",
      place.string());
}

OwnDisks::Claim OwnDisks::claim_of(const Place& place) const {
  const std::string path = place.path.string();
  if (!place.mark || place.mark->id == 0) {
    if (is_blank(place.path)) return {};
    return {Marks::lacking, path + " has been used, and a job's buffer needs an empty folder"};
  }
  const Mark& mark = *place.mark;
  if (mark.cluster.empty()) {
    if (Claim claim = claim_of_earlier_release(place.path); claim.marks != Marks::own) return claim;
  } else if (mark.cluster != config_.name || mark.for_job != config_.job.has_value()) {
    return foreign(
        "{} belongs to another cluster, {}{}; give this node a new folder, or move that one aside, as it may "
        "have the only copy of a version. To go on with that cluster, use its line `cluster`",
        path, mark.for_job ? "a job's buffer named " : "", quote(mark.cluster));
  }
  if (mark.node != self_) {
    return foreign(
        "{0} belongs to node {1}, and this is node {2}. {3}. If they are in order, mount node {2}'s own disk "
        "there, or give it a new folder",
        path, mark.node, self_, numbering);
  }
  // A trial on a copy of the archive may have the cluster's line too, and then this alone tells them apart.
  if (&place == &folder_ || !folder_.mark || folder_.mark->disks.contains(mark.id)) return {};
  if (const auto other = read_mark(mark.folder); !other || !other->disks.contains(mark.id)) return {};
  return foreign(
      "{} belongs to the node whose folder is {}; give this node that folder if it is the same node, and "
      "otherwise a disk's folder of its own",
      path, mark.folder);
}

OwnDisks::Claim OwnDisks::claim() const {
  Claim worst = claim_of(folder_);
  const auto add = [&](const Claim& claim) {
    if (claim.marks > worst.marks) worst = claim;
  };
  for (const Place& disk : disks_) add(claim_of(disk));
  const auto is_marked = [](const Place& place) { return place.mark && place.mark->id != 0; };
  if (worst.marks == Marks::lacking && is_always_marked(config_.name) && !is_marked(folder_) &&
      std::ranges::none_of(disks_, is_marked))
    worst.marks = Marks::lost;
  // These cover the folders of earlier releases, which have no mark.
  if (upgrade::is_old(folder_.path)) add(claim_of_earlier_release(folder_.path));
  auto map = attempt([&] { return read_sealed<commit::ClusterMap>(map_file(folder_.path)); });
  if (const auto node =
          map.ok() ? first_misplaced(membership_of(config_.nodes), map.value().members) : std::nullopt) {
    add(foreign("the configuration has {} as node {}, but {} knows it by another number. {}",
                to_string(config_.nodes[*node].address), *node, folder_.path.string(), numbering));
  }
  return worst;
}

OwnDisks::Mark OwnDisks::mark_for(const Place& place) const {
  const DiskId id = place.mark.value().id;
  return {.node = self_,
          .id = id == 0 ? random_u64() | 1 : id,
          .folder = folder_.path,
          .cluster = config_.name,
          .for_job = config_.job.has_value()};
}

void OwnDisks::write_mark(Place& place, const Mark& mark) {
  if (place.mark == mark) return;
  const auto written = attempt([&] { write_file_durably(mark_file(place.path), seal(mark)); });
  if (written.ok()) {
    place.mark = mark;
  } else {
    spdlog::warn("a folder cannot be given the node's name: {}", written.failure().message);
  }
}

void OwnDisks::mark() {
  for (Place& disk : disks_) {
    if (!disk.mark) continue;
    write_mark(disk, mark_for(disk));
    if (disk.mark->id != 0) found_[disk.mark->id] = disk.path;
  }
  if (folder_.mark) missing_ = folder_.mark->disks;
  std::erase_if(missing_, [this](const auto& disk) { return found_.contains(disk.first); });
  for (const std::string& disk : unseen_.all) {
    if (folder_.mark->id == 0 || folder_.mark->unseen.missing.contains(disk)) unseen_.missing.insert(disk);
  }
  for (const std::string& path : missing()) spdlog::warn("the disk that was at {} is missing", path);
  mark_folder();
}

void OwnDisks::mark_folder() {
  if (!folder_.mark || covered()) return;
  Mark mark = mark_for(folder_);
  std::tie(mark.disks, mark.mounts, mark.unseen, mark.sources) = std::tie(found_, mounts_, unseen_, sources_);
  mark.disks.insert(missing_.begin(), missing_.end());
  write_mark(folder_, mark);
}

std::vector<std::string> OwnDisks::missing() const {
  const std::lock_guard lock(mutex_);
  std::vector paths(unseen_.missing.begin(), unseen_.missing.end());
  std::ranges::copy(std::views::values(missing_), std::back_inserter(paths));
  return paths;
}

bool OwnDisks::missing_has_returned() const {
  const std::lock_guard marking(marking_);
  return std::ranges::any_of(config_.nodes[self_].disks, [this](const fs::path& disk) {
    if (unmounted_.contains(disk)) return !is_unmounted(disk);
    const auto mark = read_mark(disk);
    const std::lock_guard lock(mutex_);
    return mark && missing_.contains(mark->id);
  });
}

bool OwnDisks::covered() const {
  const auto is_covered = [](const Place& place) {
    struct stat held{}, found{};
    return place.lock && fstat(place.lock.get(), &held) == 0 &&
           stat(lock_file(place.path).c_str(), &found) == 0 &&
           (held.st_dev != found.st_dev || held.st_ino != found.st_ino);
  };
  return is_covered(folder_) || std::ranges::any_of(disks_, is_covered);
}

void OwnDisks::forget_missing() {
  const std::lock_guard marking(marking_);
  {
    const std::lock_guard lock(mutex_);
    missing_.clear();
    unseen_.missing.clear();
  }
  mark_folder();
}

}  // namespace cairn::node
