#include "files/syncer.hpp"

namespace cairn::files {
namespace {

// A sync also hurries other programs' writes, so a few files are not worth one.
constexpr std::size_t worthwhile_files = 4096;

}  // namespace

Syncer::Syncer(const Folder& folder)
    : folder_(folder), early_(start_thread([this, own = folder](const std::stop_token& stop) mutable {
        while (trouble_.ok() && sleep_for(5ms, stop)) {
          if (unsynced_ < worthwhile_files) continue;
          unsynced_ = 0;
          if (const auto synced = attempt([&] { own.sync(); }); !synced.ok()) trouble_ = synced.failure();
        }
      })) {}

void Syncer::finish() {
  early_.request_stop();
  folder_.sync();
  early_.join();
  if (!trouble_.ok()) raise(trouble_);
}

}  // namespace cairn::files
