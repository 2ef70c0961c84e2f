#include "files/syncer.hpp"

#include <fcntl.h>
#include <sys/utsname.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstring>

namespace cairn::files {
namespace {

// A sync also hurries other programs' writes, so a few files are not worth one.
constexpr std::size_t worthwhile_files = 4096;

bool is_fuse(const Descriptor& folder) {
  constexpr long fuse = 0x65735546;  // FUSE_SUPER_MAGIC, which old headers lack.
  struct statfs system{};
  return fstatfs(folder.get(), &system) == 0 && system.f_type == fuse;
}

bool syncfs_hides_failures() {
  utsname kernel{};
  uname(&kernel);
  return strverscmp(kernel.release, "5.8") < 0;
}

}  // namespace

Syncer::Syncer(const Folder& folder)
    : folder_(folder),
      opened_(folder_.open("", O_RDONLY | O_DIRECTORY)),
      one_by_one_(is_fuse(opened_) || syncfs_hides_failures()),
      early_(start_thread([this](const std::stop_token& stop) {
        while (trouble_.ok() && sleep_for(5ms, stop)) {
          if (unsynced_ < worthwhile_files) continue;
          unsynced_ = 0;
          if (const auto synced = attempt([&] { sync(); }); !synced.ok()) trouble_ = synced.failure();
        }
      })) {}

void Syncer::sync() const { folder_.check(syncfs(opened_.get()), "sync", ""); }

void Syncer::wrote(const Descriptor& file, std::string_view path) const {
  if (one_by_one_) folder_.check(fsync(file.get()), "sync", path);
}

void Syncer::named(const std::vector<Entry>& entries) {
  if (!one_by_one_) return;
  for (const Entry& entry : entries) {
    if (entry.kind != Kind::folder || entry.path.empty()) continue;
    // Its mode may shut us out.
    if (auto folder = attempt([&] { return folder_.open(entry.path, O_RDONLY); }); folder.ok())
      wrote(folder.value(), entry.path);
  }
  wrote(opened_, "");
}

void Syncer::finish() {
  early_.request_stop();
  sync();
  early_.join();
  if (!trouble_.ok()) raise(trouble_);
}

}  // namespace cairn::files
