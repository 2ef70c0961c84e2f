#include "commit/ledger/record_store.hpp"

#include "format/codec/zstd.hpp"

namespace cairn::commit {
namespace {

constexpr std::size_t block_records = 64;
// A new coordinator has all to do, and must not stand still for it.
constexpr std::size_t most_at_once = 16 * block_records;

bool has_ended(const Record& record) {
  return (record.swept || record.state == State::aborted) && record.published >= record.revision &&
         record.failed_reads.empty();
}

}  // namespace

std::deque<RecordStore::Packed>::const_iterator RecordStore::place_of(TxnId txn) const {
  return std::ranges::lower_bound(packed_, txn, {}, &Packed::txn);
}

std::optional<std::uint32_t> RecordStore::block_of(TxnId txn) const {
  const auto place = place_of(txn);
  return place != packed_.end() && place->txn == txn ? std::optional(place->block) : std::nullopt;
}

void RecordStore::unpack(std::uint32_t block) const {
  std::string raw(blocks_.at(block).raw_bytes, '\0');
  format::codec::decode_zstd(bytes_of(blocks_.at(block).bytes), std::as_writable_bytes(std::span(raw)));
  for (Record& record : decode_stored<std::vector<Record>>(raw)) {
    const TxnId txn = record.txn;
    if (block_of(txn) == block && plain_.try_emplace(txn, std::move(record)).second) ended_[txn] = false;
  }
}

const Record* RecordStore::find(TxnId txn) const {
  auto found = plain_.find(txn);
  if (found == plain_.end()) {
    const auto block = block_of(txn);
    if (!block) return nullptr;
    unpack(*block);
    found = plain_.find(txn);
  }
  // One that is never compressed is never written to here, so many threads can read it.
  if (has_ended(found->second) && !ended_.at(txn)) ended_.at(txn) = true;
  return &found->second;
}

const std::map<TxnId, Record>& RecordStore::all() const {
  for (const Packed& one : packed_) {
    if (!plain_.contains(one.txn)) unpack(one.block);
  }
  return plain_;
}

void RecordStore::put(const Record& record) {
  if (block_of(record.txn)) packed_.erase(place_of(record.txn));
  has_ended(record) ? void(ended_[record.txn] = true) : void(ended_.erase(record.txn));
  plain_[record.txn] = record;
}

void RecordStore::erase(TxnId txn) {
  if (block_of(txn)) packed_.erase(place_of(txn));
  ended_.erase(txn);
  plain_.erase(txn);
}

void RecordStore::compress() {
  std::vector<Record> idle;
  for (auto entry = ended_.begin(); entry != ended_.end();) {
    auto& [txn, asked] = *entry;
    if (std::exchange(asked, false) || (idle.size() == most_at_once && !block_of(txn))) {
      ++entry;
      continue;
    }
    if (auto plain = plain_.extract(txn); !block_of(txn)) idle.push_back(std::move(plain.mapped()));
    entry = ended_.erase(entry);
  }
  format::codec::ZstdEncoder encoder;
  for (auto first = idle.begin(); first != idle.end();) {
    const auto end = std::ranges::next(first, block_records, idle.end());
    const std::string raw = encode_stored(std::vector(first, end));
    std::string bytes(2 * raw.size() + KiB, '\0');
    bytes.resize(encoder.encode(bytes_of(raw), std::as_writable_bytes(std::span(bytes))).value());
    for (; first != end; ++first)
      packed_.insert(place_of(first->txn), {first->txn, static_cast<std::uint32_t>(blocks_.size())});
    blocks_.push_back({bytes, raw.size()});
  }
}

}  // namespace cairn::commit
