#include "archive/archive.hpp"

#include <set>

#include "archive/back_ends.hpp"
#include "archive/names.hpp"
#include "base/result.hpp"

namespace cairn::archive {

bool Archive::replace(const std::string& name, const std::string& bytes, const Patience& patience) {
  put(name, {Buffer::copy_of(bytes_of(bytes))}, patience);
  return true;
}

bool Archive::surely_holds(const std::string& name, std::uint64_t size, const Patience& patience) {
  if (size_of(name, patience) != size) return false;
  sync(folder_of(name), patience);
  return true;
}

std::optional<Buffer> Archive::get_range(const std::string& name, std::uint64_t offset, std::size_t length,
                                         const Patience& patience) {
  Buffer bytes;
  const auto memory = [&] {
    if (bytes.empty()) bytes = Buffer::allocate(length);
    return bytes.span();
  };
  return read_range(name, {offset, length, memory}, patience) ? std::optional(bytes) : std::nullopt;
}

Patience Archive::telling_failures(const std::string& name, const std::span<const Range>& left,
                                   Patience patience) const {
  if (patience.on_failed_try) return patience;
  patience.on_failed_try = [this, &name, &left] {
    if (on_failed_read && !left.empty()) on_failed_read(name, left.front().offset);
  };
  return patience;
}

std::vector<std::string> Archive::list_after(const std::string& prefix, const std::string& after,
                                             const Patience& patience) {
  std::vector<std::string> names = list(prefix, patience);
  names.erase(names.begin(), std::ranges::upper_bound(names, after));
  return names;
}

std::vector<std::string> folders_below(const std::string& folder, const std::vector<std::string>& listed) {
  std::set<std::string> folders;
  for (const std::string& entry : listed) {
    const std::size_t slash = entry.find('/', folder.size());
    if (entry.starts_with(folder) && slash != std::string::npos && is_name(entry.substr(0, slash)))
      folders.insert(entry.substr(0, slash + 1));
  }
  return {folders.begin(), folders.end()};
}

void check_range(const std::string& name, std::uint64_t size, std::uint64_t offset, std::uint64_t length) {
  if (offset <= size && length <= size - offset) return;
  fail(Errc::corrupt, "the archive's object {} has {} bytes, too few for {} bytes from offset {}", name, size,
       length, offset);
}

std::unique_ptr<Archive> open(const ArchiveConfig& config) {
  if (config.url.starts_with("s3://")) return open_s3(config);
  if (config.url.starts_with('/')) return open_directory(config.url);
  fail(Errc::invalid,
       "the archive must be s3://BUCKET/PREFIX or the absolute path of a directory, not \"{}\"", config.url);
}

}  // namespace cairn::archive
