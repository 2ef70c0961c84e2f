#include "files/syncer.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace cairn::files {
namespace {

// A sync also hurries other programs' writes, so a few files are not worth one.
constexpr std::size_t worthwhile_files = 4096;

}  // namespace

Syncer::Syncer(const Folder& folder)
    : folder_(folder),
      opened_(folder_.open("", O_RDONLY | O_DIRECTORY)),
      early_(start_thread([this](const std::stop_token& stop) {
        while (trouble_.ok() && sleep_for(5ms, stop)) {
          if (unsynced_ < worthwhile_files) continue;
          unsynced_ = 0;
          if (const auto synced = attempt([&] { sync(); }); !synced.ok()) trouble_ = synced.failure();
        }
      })) {}

void Syncer::sync() const { folder_.check(syncfs(opened_.get()), "sync", ""); }

void Syncer::finish() {
  early_.request_stop();
  sync();
  early_.join();
  if (!trouble_.ok()) raise(trouble_);
}

}  // namespace cairn::files
