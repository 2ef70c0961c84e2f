#include <cairn/cairn.hpp>

#include <cstdio>
#include <exception>
#include <utility>

namespace cairn {

GetQueue Version::queue() const { return GetQueue(*this); }

GetQueue::~GetQueue() {
  if (tried_ || size() == 0 || std::uncaught_exceptions() > 0) return;
  std::fprintf(stderr, "cairn: nobody waited for %zu queued gets, so they were not read\n", size());
}

void GetQueue::get(std::string_view key, std::uint64_t offset, Pointer<void> into, std::size_t size) {
  get(ReadRequest{std::string(key), offset, into, size});
}

void GetQueue::get(ReadRequest request) {
  if (tried_) clear();
  ranges_.push_back(std::move(request));
}

void GetQueue::get_block(BlockRequest request) {
  if (tried_) clear();
  blocks_.push_back(std::move(request));
}

void GetQueue::wait() {
  tried_ = true;
  if (!blocks_.empty()) version_.get_blocks(blocks_);
  if (!ranges_.empty()) version_.get_many(ranges_);
  clear();
}

void GetQueue::clear() {
  ranges_.clear();
  blocks_.clear();
  tried_ = false;
}

}  // namespace cairn
