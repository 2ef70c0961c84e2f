#include "posix/disk_copy.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/text.hpp"
#include "posix/job.hpp"
#include "posix/leftovers.hpp"

namespace cairn::posix {
namespace {

/// Under the program's own names, halves would mislead its next job, and whole ones be in the way.
void make_real(const Names& names, const Stubs& stubs, const std::function<bool(FileId)>& is_unsaved) {
  bool has_any = false;
  for (const Found& stub : take_survey(names, stubs).stubs) {
    if (stub.about.st_size == 0 || !is_unsaved(stub.id)) continue;
    const std::string path = stubs.path_of(stub.name);
    if (move_real_file(path, aside_path(names, stubs, "unsaved/" + stub.name)) != 0) continue;
    // The next job goes by the stubs to undo what this one began.
    const Descriptor empty(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    has_any = true;
  }
  if (has_any) {
    say(fmt::format("the files that were not saved are in {}, as far as they were written",
                    quote(aside_folder(names, stubs) + "/unsaved")));
  }
}

void give_back_or_wait(const Job& job) {
  const Stubs& stubs = job.stubs;
  if (!stubs.has_tenancy() || stubs.has(Mark::uncopied, 0) ||
      (job.is_bystander() && stubs.has(Mark::saved_alone, 0)))
    return;
  // The launcher ends all ranks as soon as one has gone.
  if (!stubs.set(Mark::giving_back, 0)) {
    for (const Instant end = after(job.settings.timeout);
         !stubs.has(Mark::given_back, 0) && Clock::now() < end;)
      std::this_thread::sleep_for(50ms);
    return;
  }
  const bool lacks_last = awaits_outcome || stubs.has(Mark::halved, 0);
  make_real(job.names, stubs, [&](FileId file) {
    if (job.is_new(file)) return job.copies;
    return lacks_last && job.copied_last && job.committed.find(file)->version == job.committed.last();
  });
  stubs.set(Mark::given_back, 0);
}

}  // namespace

void copy_to_disk(Job& job, const std::function<void()>& call) {
  if (!job.copies) return;
  const auto copied = attempt(call);
  if (copied.ok()) return;
  job.copies = false;
  // The program's real files need the room more.
  for (const Found& stub : take_survey(job.names, job.stubs).stubs) {
    const Descriptor file(::open(job.stubs.path_of(stub.name).c_str(), O_WRONLY | O_CLOEXEC));
    (void)!::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, stub.about.st_size + MiB);
  }
  if (job.stubs.set(Mark::uncopied, 0))
    say(fmt::format("no copy of unsaved files is kept on disk: {}", copied.failure().message));
}

// NFS sends whole pages of its cache, with zeros where another host has written. MPI-IO's own driver for it
// takes locks against that.
Descriptor uncached(const Descriptor& stub) {
  struct statfs about{};
  if (::fstatfs(stub.get(), &about) != 0 || about.f_type != NFS_SUPER_MAGIC) return {};
  return open_file(fmt::format("/proc/self/fd/{}", stub.get()), O_WRONLY | O_DIRECT);
}

void give_back(const Job& job) {
  if (!job.copies && !job.copied_last) return;
  if (const auto given = attempt([&] { give_back_or_wait(job); }); !given.ok())
    say(fmt::format("the files that were not saved cannot be kept: {}", given.failure().message));
}

void give_back(const Names& names, const Stubs& stubs, const std::string& owner) {
  const Stubs dead = stubs.of_job(owner);
  // Its folder may be another user's.
  if (auto is_done = attempt([&] { return dead.has(Mark::saved, 0) || dead.has(Mark::uncopied, 0); });
      is_done.ok() && !is_done.value())
    make_real(names, dead, [&](FileId file) { return dead.has(Mark::copied, file); });
}

}  // namespace cairn::posix
