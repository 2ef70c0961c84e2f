// A file for each rank, with fsync. The variant is the number of copies.
#include <fcntl.h>
#include <unistd.h>

#include "base/file.hpp"
#include "base/result.hpp"
#include "base/units.hpp"
#include "peer.hpp"

namespace cairn::peers {
namespace {

class Files final : public Peer {
 public:
  explicit Files(const Setting& setting)
      : folder_(setting.folder), copies_(parse_unsigned(setting.variant, "the number of copies")) {}

  void write(const Part& part) override {
    const ByteView bytes = part.packed();
    std::vector<Descriptor> files;
    files.reserve(copies_);
    for (unsigned copy = 0; copy < copies_; ++copy) {
      files.push_back(open_file(path(part, copy), O_WRONLY | O_CREAT | O_EXCL));
      if (::fallocate(files.back().get(), 0, 0, bytes.size()) != 0) fail_errno("cannot allocate a file");
    }
    for (std::size_t at = 0; at < bytes.size(); at += piece_bytes) {
      const ByteView piece = bytes.subspan(at, std::min(piece_bytes, bytes.size() - at));
      for (const Descriptor& file : files) {
        write_at(file, piece, at);
        // Otherwise the disk would be idle until the fsync.
        if (::sync_file_range(file.get(), at, piece.size(), SYNC_FILE_RANGE_WRITE) != 0) {
          fail_errno("cannot start writing a file back");
        }
      }
    }
    for (const Descriptor& file : files) {
      if (::fsync(file.get()) != 0) fail_errno("cannot sync a file");
    }
    sync_folder(folder_);
  }

  void read(Part& part, unsigned copy) override {
    read_at(open_file(path(part, copy), O_RDONLY), part.packed(), 0);
  }

  unsigned copies() const override { return copies_; }

 private:
  static constexpr std::size_t piece_bytes = 4 * MiB;

  std::filesystem::path path(const Part& part, unsigned copy) const {
    return folder_ / fmt::format("rank-{}.{}", part.rank(), copy);
  }

  std::filesystem::path folder_;
  unsigned copies_;
};

}  // namespace

std::unique_ptr<Peer> make_peer(const Setting& setting) { return std::make_unique<Files>(setting); }

}  // namespace cairn::peers
