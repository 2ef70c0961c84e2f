#include "node/housekeeper.hpp"

#include <spdlog/spdlog.h>

#include "base/file.hpp"
#include "format/checksum.hpp"
#include "node/peer_protocol.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

// Small versions would never fill the buffer, and each adds to a node's memory, heartbeat and start. Reading
// one back costs the archive only a request or two.
constexpr std::uint64_t small_version_bytes = 4 * MiB;
constexpr std::size_t most_small_versions = 32;
// One version may borrow from all of these, so evicting them would send its reads to the archive.
constexpr std::size_t most_in_lineages = 4096;

// A value's bytes, and their checksum.
using Sealed = std::pair<std::string, std::uint32_t>;

std::string seal(const auto& value) {
  const std::string bytes = serial::encode(value);
  return commit::encode_stored(Sealed(bytes, format::checksum(bytes_of(bytes))));
}

template <class Value>
Value read_sealed(const fs::path& file) {
  const std::string stored = read_file(file);
  // Every format keeps the seal. It is checked first, so that damage is not taken for a newer one.
  serial::Reader in(stored);
  const std::uint64_t format = in.varint();
  const auto [bytes, checksum] = serial::decode<Sealed>(in.rest());
  if (format == 0 || bytes.empty() || checksum != format::checksum(bytes_of(bytes)))
    fail(Errc::corrupt, "it fails its checksum");
  if (format > commit::record_format)
    fail(Errc::refused, "{} has format {}, which this release cannot read; upgrade Cairn", file.string(),
         format);
  return serial::decode<Value>(bytes);
}

commit::Testimony read_testimony(const fs::path& file) {
  auto testimony = read_sealed<commit::Testimony>(file);
  commit::check(testimony.record);
  return testimony;
}

}  // namespace

Housekeeper::Housekeeper(Resources& node, net::Router& router)
    : node_(node), folder_(node.own().folder / "committed"), map_file_(node.own().folder / "map") {
  fs::create_directories(folder_);
  for (const fs::directory_entry& file : fs::directory_iterator(folder_)) {
    auto testimony = attempt([&] { return read_testimony(file); });
    if (testimony.code() == Errc::refused) raise(testimony.failure());
    if (testimony.ok() && file == file_of(testimony.value().record.txn)) {
      testimonies_[testimony.value().record.txn] = testimony.value();
    } else {
      fs::remove(file);  // The coordinator sends every record again.
    }
  }
  serve_now<protocol::GetTestimonies>(router, [this](protocol::GetTestimonies) {
    const std::lock_guard lock(mutex_);
    std::vector<commit::Testimony> all;
    all.reserve(testimonies_.size());
    for (const auto& [txn, testimony] : testimonies_) all.push_back(testimony);
    return all;
  });
  auto map = attempt([&] { return read_sealed<commit::ClusterMap>(map_file_); });
  if (map.code() == Errc::refused) raise(map.failure());
  if (map.ok()) kept_map_ = std::move(map.value());
  serve_now<protocol::GetKeptMap>(router, [this](protocol::GetKeptMap) {
    const std::lock_guard lock(mutex_);
    return kept_map_;
  });
}

fs::path Housekeeper::file_of(TxnId txn) const { return folder_ / fmt::format("{:016x}", number_of(txn)); }

void Housekeeper::chore(std::function<void()> work) {
  chores_.run([work = std::move(work)] {
    const auto result = attempt([&] { return work(), Done{}; });
    if (!result.ok()) spdlog::warn("housekeeping failed: {}", result.failure().message);
  });
}

void Housekeeper::note(commit::Testimony testimony) {
  const TxnId txn = testimony.record.txn;
  const std::lock_guard lock(mutex_);
  commit::Testimony& known = testimonies_[txn];
  if (known.incarnation == testimony.incarnation && known.record == testimony.record) return;
  known = std::move(testimony);
  chore([this, txn, contents = seal(known)] {
    std::unique_lock still(mutex_);
    if (!testimonies_.contains(txn)) return;
    still.unlock();
    write_file_durably(file_of(txn), contents);
  });
}

void Housekeeper::note(const commit::ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  if (map.groups.size() <= 1 || map.stamp.groups == kept_map_.stamp.groups) return;
  kept_map_ = map;
  chore([this, contents = seal(map)] { write_file_durably(map_file_, contents); });
}

void Housekeeper::settle(const commit::Fate& fate) {
  const TxnId txn = fate.txn;
  if (fate.persisted) node_.store.allow_eviction(txn, fate.order);
  const std::lock_guard lock(mutex_);
  if (fate.persisted && fate.in_lineage) in_lineage_.insert(txn);
  if (testimonies_.erase(txn) > 0) chore([this, txn] { fs::remove(file_of(txn)); });
  if (fate.persisted && !std::exchange(eviction_due_, true)) chore([this] { evict_small_versions(); });
  if (fate.persisted || !dropping_.insert(txn).second) return;
  chore([this, txn] {
    {
      const std::lock_guard begun(mutex_);
      dropping_.erase(txn);
    }
    node_.store.drop(txn);
  });
}

void Housekeeper::evict_small_versions() {
  std::unique_lock lock(mutex_);
  eviction_due_ = false;
  std::set<TxnId> absent = in_lineage_;
  lock.unlock();

  std::vector<store::TxnUsage> held = node_.store.usage().txns;
  std::ranges::sort(held, std::greater(), &store::TxnUsage::age);
  std::size_t plain = 0;
  std::size_t in_lineages = 0;
  for (const store::TxnUsage& txn : held) {
    const bool lineage = absent.erase(txn.txn) > 0;
    if (!txn.evictable || txn.staged_bytes > 0 || txn.shard_bytes >= small_version_bytes) continue;
    const bool surplus = lineage ? ++in_lineages > most_in_lineages : ++plain > most_small_versions;
    if (surplus && !node_.stop().stop_requested()) node_.store.drop(txn.txn);
  }
  lock.lock();
  for (const TxnId txn : absent) in_lineage_.erase(txn);
}

commit::NodeFacts Housekeeper::facts() const {
  const store::Usage usage = node_.store.usage();
  std::set<TxnId> unsettled;
  for (const store::TxnUsage& txn : usage.txns) {
    if (!txn.evictable) unsettled.insert(txn.txn);
  }
  const std::lock_guard lock(mutex_);
  for (const auto& [txn, testimony] : testimonies_) unsettled.insert(txn);
  return {usage.capacity_bytes,
          usage.pinned_bytes,
          usage.damage,
          !usage.disk_failure.empty(),
          {unsettled.begin(), unsettled.end()},
          node_.archive->counters.bytes_sent};
}

}  // namespace cairn::node
