#include "mount/open_file.hpp"

#include <algorithm>

#include "base/interrupt.hpp"
#include "base/result.hpp"

namespace cairn::mount {
namespace {

constexpr std::uint64_t window_bytes = 4 * MiB;
constexpr std::uint64_t most_ahead_bytes = 64 * MiB;
constexpr std::size_t most_held_bytes = 512 * MiB;
constexpr std::size_t most_streaks = 16;
/// The kernel's requests may pass each other by this much.
constexpr std::uint64_t overtaken_bytes = 1 * MiB;

}  // namespace

OpenFile::OpenFile(std::uint64_t size, Reader reader, ReadAhead& ahead)
    : size_(size), reader_(std::make_shared<Reader>(std::move(reader))), ahead_(ahead) {}

Buffer OpenFile::read(std::uint64_t offset, std::size_t size) {
  if (offset >= size_) return {};
  size = std::min<std::uint64_t>(size, size_ - offset);
  const std::size_t skip = offset % window_bytes;
  if (const Window window = note_read({offset, size}); window && skip + size <= window_bytes) {
    if (const Buffer& bytes = await(*window); !bytes.empty()) return bytes.slice(skip, size);
  }
  Buffer bytes = Buffer::allocate(size);
  (*reader_)(offset, bytes.span());
  return bytes;
}

OpenFile::Window OpenFile::note_read(files::Range range) {
  const std::lock_guard lock(mutex_);
  auto found = std::ranges::find_if(streaks_, [&](const Streak& streak) {
    return range.offset <= streak.end + files::chunk_bytes && streak.end <= range.offset + overtaken_bytes;
  });
  if (found == streaks_.end()) found = streaks_.emplace(streaks_.end());
  streaks_.splice(streaks_.begin(), streaks_, found);
  if (streaks_.size() > most_streaks) streaks_.pop_back();
  auto& [end, bytes, windows] = *found;
  end = std::max(end, range.end());
  bytes += range.size;
  while (!windows.empty() && windows.begin()->first + window_bytes + overtaken_bytes <= end)
    windows.erase(windows.begin());
  const std::uint64_t reach = std::min(end + std::min(bytes, most_ahead_bytes), size_);
  std::uint64_t next = round_up(end, window_bytes);
  if (!windows.empty()) next = std::max(next, windows.rbegin()->first + window_bytes);
  for (; bytes >= window_bytes / 2 && next < reach; next += window_bytes) {
    Window window = fetch(next);
    if (!window) break;
    windows.emplace(next, std::move(window));
  }
  const auto own = windows.find(range.offset - range.offset % window_bytes);
  return own != windows.end() ? own->second : nullptr;
}

OpenFile::Window OpenFile::fetch(std::uint64_t offset) {
  if (ahead_.held_bytes >= most_held_bytes) return nullptr;
  const auto promise = std::make_shared<std::promise<Buffer>>();
  ahead_.held_bytes += window_bytes;
  const Window window(new std::shared_future(promise->get_future().share()), [&ahead = ahead_](auto* future) {
    delete future;
    ahead.held_bytes -= window_bytes;
  });
  ahead_.threads.run([promise, offset, size = size_, reader = reader_, wanted = std::weak_ptr(window)] {
    if (wanted.expired()) return;
    const InterruptScope scope([&] { return wanted.expired(); });
    auto fetched = attempt([&] {
      Buffer bytes = Buffer::allocate(std::min(window_bytes, size - offset));
      (*reader)(offset, bytes.span());
      return bytes;
    });
    // A failure may be in bytes that nobody wants, or be over when they are wanted.
    promise->set_value(fetched.ok() ? fetched.value() : Buffer());
  });
  return window;
}

}  // namespace cairn::mount
