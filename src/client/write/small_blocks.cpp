#include "client/write/small_blocks.hpp"

#include <algorithm>
#include <utility>

namespace cairn::client {

ByteSpan SmallBlocks::add(std::string_view key, const Layout& layout, bool box, std::size_t bytes) {
  auto& [keys, layouts, blocks] = sharers_;
  // A box's variables come round again and again.
  constexpr std::ptrdiff_t recent = 8;
  const auto oldest = layouts.rbegin() + std::min(recent, std::ssize(layouts));
  const auto known = std::find_if(layouts.rbegin(), oldest, [&](const Layout& other) {
    return other.type == layout.type && other.shape == layout.shape && other.fields == layout.fields;
  });
  const bool is_new = known == oldest;
  const std::size_t number = is_new ? layouts.size() : layouts.rend() - known - 1;
  if (is_new) described_bytes_ += sizeof layout + layouts.emplace_back(layout).fields.size();
  keys += key;
  blocks.push_back({static_cast<std::uint32_t>(key.size()), static_cast<std::uint32_t>(number),
                    static_cast<std::uint16_t>(bytes), box});
  described_bytes_ += key.size() + sizeof blocks.back();
  if (frame_.empty()) frame_ = Buffer::allocate(frame_bytes + own_frame_bytes);
  return frame_.span().subspan(std::exchange(filled_, filled_ + bytes), bytes);
}

std::pair<Buffer, std::shared_ptr<const Sharers>> SmallBlocks::take() {
  // A copy has no room to spare, and the next frame's blocks need none to be made.
  auto taken = std::make_shared<const Sharers>(sharers_);
  sharers_.keys.clear();
  sharers_.layouts.clear();
  sharers_.blocks.clear();
  described_bytes_ = 0;
  const std::size_t size = std::exchange(filled_, 0);
  if (size >= frame_bytes) return {std::exchange(frame_, {}).slice(0, size), std::move(taken)};
  return {size == 0 ? Buffer() : Buffer::copy_of(frame_.span().first(size)), std::move(taken)};
}

}  // namespace cairn::client
