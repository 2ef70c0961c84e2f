#include "client/write/reuse.hpp"

#include "client/segments/key_chunks.hpp"

namespace cairn::client {

Reuse::Reuse(SentBlocks& sent, SentBlocks::Rank rank, TxnId txn, TxnId lender)
    : sent_(sent),
      rank_(std::move(rank)),
      own_{txn},
      lent_(sent.find(rank_, lender)),
      taken_(lent_ ? lent_->digests.size() : 0) {}

bool Reuse::refers_to(const Piece& start, const Uint128& digest) {
  if (!lent_) return false;
  const auto same = std::ranges::lower_bound(lent_->digests, digest);
  if (same == lent_->digests.end() || *same != digest) return false;
  // A second put of a key is sent, and so aborts the version as it always does.
  const std::size_t number = same - lent_->digests.begin();
  if (taken_[number]) return false;
  taken_[number] = true;
  kept_.push_back(start.box ? start.key : format::block_key(start.key));
  if (!start.box) kept_.push_back(format::extent_key(start.key, 0));
  ++blocks_;
  note_put(digest);
  return true;
}

SortedKeys Reuse::completed(SortedKeys written) {
  if (kept_.empty()) return written;
  std::ranges::sort(kept_);
  format::RunBuilder run;
  std::vector<std::unique_ptr<format::Cursor>> runs;
  for (const protocol::KeyChunk& chunk : written.chunks) {
    for (const auto entries = read_chunk(chunk.run); entries->next();)
      run.add(entries->key(), entries->value());
  }
  runs.push_back(format::read_run(run.finish()));

  std::map<std::string, format::SegmentRef> borrowed;
  for (const protocol::KeyChunk& chunk : lent_->entries) {
    for (const auto entries = read_chunk(chunk.run); entries->next();) {
      if (!std::ranges::binary_search(kept_, format::range_bound(entries->key()))) continue;
      run.add(entries->key(), entries->value());
      if (const auto frames = format::contents_of(entries->key(), entries->value()).frames)
        borrowed.emplace(format::borrowed_key(frames->segment.id), frames->segment);
    }
  }
  for (const auto& [key, segment] : borrowed) run.add(key, serial::encode(segment));
  runs.push_back(format::read_run(run.finish()));

  SortedKeys all;
  ChunkWriter chunks([&](protocol::KeyChunk chunk) { all.chunks.push_back(std::move(chunk)); });
  for (const auto entries = format::merge(std::move(runs)); entries->next(); ++all.entries)
    chunks.add(entries->key(), entries->value());
  chunks.finish();
  all.bytes = chunks.raw_bytes();
  return all;
}

void Reuse::end(bool committed) {
  SentBlocks::Share share = std::move(own_);
  lent_.reset();
  taken_ = std::vector<bool>();
  kept_ = std::vector<std::string>();
  // What it borrowed may be why it failed.
  if (!committed) return sent_.forget(rank_);
  std::ranges::sort(share.digests);
  sent_.add(rank_, std::move(share));
}

}  // namespace cairn::client
