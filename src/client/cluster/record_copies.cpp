#include "client/cluster/record_copies.hpp"

#include <mutex>

#include "archive/incarnations.hpp"
#include "archive/log_format.hpp"
#include "base/parallel_for.hpp"
#include "client/cluster/archived_frames.hpp"

namespace cairn::client {
namespace {

// As much as the copies that are written at once, so that room for one alone does not count.
constexpr std::size_t probe_bytes = 128 * KiB;

void side_by_side(std::size_t count, const std::function<void(std::size_t)>& request) {
  ParallelFor(std::clamp<std::size_t>(count, 1, 32)).for_each(count, [&](std::size_t item, unsigned) {
    request(item);
  });
}

std::optional<commit::Record> read_copy(archive::Archive& archive, TxnId txn,
                                        const archive::Patience& patience) {
  auto records = attempt([&] {
    const auto bytes = archive.get(record_copy_name(txn), patience);
    if (!bytes) return std::vector<commit::Record>();
    return commit::parse_log_payload(archive::decode_log_entry(number_of(txn), *bytes).payload).records;
  });
  if (records.code() == Errc::corrupt || records.value().empty()) return std::nullopt;
  return std::move(records.value().front());
}

// Servers have many words for it. This is what it comes to: the archive answers, and takes nothing more.
bool is_full(archive::Archive& archive, const archive::Patience& patience) {
  const std::string name = "probe-" + random_token(16);
  const Buffer bytes = Buffer::copy_of(bytes_of(std::string(probe_bytes, ' ')));
  const bool taken = attempt([&] { archive.put(name, {bytes}, patience); }).ok();
  archive.remove(name, patience);
  return !taken;
}

}  // namespace

// A backup that goes in the order of names takes these before the log, and so gets no copy without its entry.
std::string record_copy_name(TxnId txn) { return fmt::format("copies/{:016x}", number_of(txn)); }

void write_record_copies(archive::Archive& archive, Incarnation incarnation,
                         const commit::LogPayload& payload, const archive::Patience& patience,
                         std::map<TxnId, std::string>* stale) {
  std::vector<commit::Record> fresh;
  std::ranges::copy_if(payload.records, std::back_inserter(fresh), [&](const commit::Record& record) {
    // A sweep may be deleting the copy of one that is buried.
    return record.state == State::persisted ||
           (record.state == State::pruned && !record.skipped() && !commit::is_grave(record.run));
  });
  std::mutex mutex;
  Status unwritten;
  std::map<TxnId, std::string> causes;
  side_by_side(fresh.size(), [&](std::size_t item) {
    const TxnId txn = fresh[item].txn;
    const archive::LogEntry copy{incarnation,
                                 commit::encode_stored(commit::LogPayload{payload.founding, {fresh[item]}})};
    const Buffer bytes = Buffer::copy_of(bytes_of(archive::encode_log_entry(number_of(txn), copy)));
    const std::string name = record_copy_name(txn);
    if (payload.persists(fresh[item])) return archive.put(name, {bytes}, patience);
    // Marks and prunes must go on in an archive that is full, so they take no more room there.
    // One that cannot be looked at may be on a bad disk, which a new upload avoids.
    if (auto size = attempt([&] { return archive.size_of(name, patience); }); size.ok() && !size.value())
      return;
    if (const auto rewritten = attempt([&] { archive.put(name, {bytes}, patience); }); !rewritten.ok()) {
      const std::lock_guard lock(mutex);
      unwritten = rewritten.failure();
      causes[txn] = unwritten.message;
    }
  });
  if (unwritten.ok() || is_full(archive, patience)) return;
  if (stale == nullptr) raise(unwritten);
  *stale = std::move(causes);
}

commit::Unlogged find_unlogged(archive::Archive& archive, const commit::Settled& settled,
                               const archive::Patience& patience) {
  std::vector<TxnId> txns = list_pack_folders(archive, patience);
  const bool end_in_doubt = std::ranges::any_of(settled.last_writers, [&](Incarnation writer) {
    return archive::head_is_lost(archive, writer, patience);
  });
  std::erase_if(txns, [&](TxnId txn) {
    return settled.ended.contains(txn) || (!end_in_doubt && settled.as_logged.contains(txn));
  });
  std::vector<std::optional<commit::Record>> copies(txns.size());
  side_by_side(txns.size(),
               [&](std::size_t item) { copies[item] = read_copy(archive, txns[item], patience); });
  commit::Unlogged found{.log_has_its_end = !end_in_doubt};
  for (std::size_t item = 0; item < txns.size(); ++item) {
    if (copies[item]) {
      found.records.push_back(std::move(*copies[item]));
    } else {
      found.nameless.push_back(txns[item]);
    }
  }
  return found;
}

}  // namespace cairn::client
