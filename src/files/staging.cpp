#include "files/staging.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <set>
#include <thread>

#include "base/units.hpp"
#include "client/tree/digest.hpp"
#include "client/tree/tree.hpp"

namespace cairn::files {
namespace {

/// How long a rank with nothing left to do leaves the others to take their own shares.
constexpr Millis arrival_grace = 2s;
constexpr Millis longest_pause = 250ms;
constexpr int join_tries = 8;

// A note is a symbolic link, which any file system creates at once, whole, and only if its name is free.
void leave_note(Folder& folder, std::string_view path, const std::string& text) {
  const Place place = folder.locate(path);
  const int result = symlinkat(text.substr(0, 1000).c_str(), place.folder, place.name.c_str());
  if (result < 0 && errno != EEXIST) folder.check(result, "create", path);
}

std::optional<std::string> read_note(Folder& folder, std::string_view path) {
  const Place place = folder.locate(path);
  refresh_folder(place.folder);
  char text[PATH_MAX];
  const ssize_t size = readlinkat(place.folder, place.name.c_str(), text, sizeof text);
  return size < 0 ? std::nullopt : std::optional(std::string(text, size));
}

/// For a name that another host may just have changed.
std::optional<struct stat> fresh_status(Folder& folder, std::string_view path) {
  refresh_folder(folder.locate(path).folder);
  return folder.status(path);
}

void leave_failure(Folder& staging, const Status& why) {
  // If even this fails, the others end at their deadline.
  (void)attempt([&] {
    leave_note(staging, "failed", static_cast<char>('a' + static_cast<int>(why.code)) + why.message);
  });
}

}  // namespace

Staging::Staging(Folder target, const Participant& me, VersionId wanted, Millis deadline,
                 const std::function<void()>& prepare)
    : target_(std::move(target)),
      me_(me),
      deadline_(deadline),
      name_(std::string(staging_prefix) +
            name_for(fmt::format("{} {} {}", me.job, me.attempt, me.ranks)).substr(0, 16)) {
  // The other ranks may finish just as this one joins them. It then starts afresh.
  for (int tries = 1;; ++tries) {
    try {
      prepare();
      join(wanted);
      return;
    } catch (const IoError&) {
      if (me.ranks == 1 || tries == join_tries) throw;
    }
  }
}

void Staging::join(VersionId wanted) {
  const bool first = target_.make_folder(name_);
  own_.emplace(target_.below(name_));
  inode_ = own_->status("").value().st_ino;
  leftover_ = fmt::format("{}-{}", name_, inode_);
  for (const char* folder : {"tree", "taken", "done"}) own_->make_folder(folder);
  pulse_ = own_->open("pulse", O_WRONLY | O_CREAT);
  leave_note(*own_, "version", std::to_string(wanted));
  const auto note = read_note(*own_, "version");
  if (!note || ended()) fail(Errc::io, "{} was removed", target_.show(name_));
  version_ = parse_unsigned(*note, "the version being restored");
  if (first) supersede_others();
}

// An earlier restore's files may fill the disk. Its folder stays until this one is complete.
void Staging::supersede_others() {
  for (const std::string& name : target_.names_in("")) {
    if (!name.starts_with(staging_prefix) || name.starts_with(name_)) continue;
    auto other = attempt([&] { return target_.below(name); });
    if (!other.ok()) continue;
    leave_failure(other.value(), {Errc::refused, "another restore into the same folder has begun"});
    other.value().remove("tree");
  }
}

bool Staging::ended() {
  const auto about = fresh_status(target_, name_);
  return !about || about->st_ino != inode_;
}

void Staging::pulse() {
  const Instant now = Clock::now();
  if (now < next_pulse_.load()) return;
  next_pulse_ = now + std::min<Millis>(deadline_ / 4, 5s);
  futimens(pulse_.get(), nullptr);
}

bool Staging::take(const std::string& duty) {
  auto made = attempt([&] { return own_->make_folder(files::join("taken", duty)); });
  return !ended() && made.value();
}

void Staging::do_share(std::uint32_t share, const Duties& duties) {
  if (!take(std::to_string(share))) return;
  pulse();
  duties.fill(share);
  own_->make_folder(files::join("done", std::to_string(share)));
  finish_if_last(duties);
}

void Staging::cover_for_absent(const Duties& duties) {
  auto names = attempt([&] { return own_->names_in("taken"); });
  if (ended()) return;
  const std::set<std::string> taken(names.value().begin(), names.value().end());
  for (std::uint32_t step = 1; step < me_.ranks; ++step) {
    const std::uint32_t share = (me_.rank + step) % me_.ranks;
    if (!taken.contains(std::to_string(share))) do_share(share, duties);
  }
}

void Staging::finish_if_last(const Duties& duties) {
  auto done = attempt([&] { return own_->names_in("done").size(); });
  if (ended() || done.value() < me_.ranks || !take("place")) return;
  duties.place();
  for (const std::string& name : target_.names_in("")) {
    if (name.starts_with(staging_prefix) && name != name_) target_.remove(name);
  }
  const Place from = target_.locate(name_);
  target_.check(renameat(from.folder, from.name.c_str(), from.folder, leftover_.c_str()), "rename", name_);
  // A rank that was joining may add a name while the folder is being emptied.
  for (int tries = 0; tries < join_tries && target_.status(leftover_); ++tries) target_.remove(leftover_);
}

std::string Staging::unfinished_shares() {
  std::string list;
  for (std::uint32_t share = 0; share < me_.ranks && list.size() < 100; ++share) {
    if (!own_->status(files::join("done", std::to_string(share))))
      list += fmt::format("{}{}", list.empty() ? "" : ", ", share);
  }
  return list.empty() ? "moving the tree into place" : "the share of rank " + list;
}

void Staging::wait(const Duties& duties) {
  const Instant began = Clock::now();
  Instant progressed = began;
  timespec last_pulse{};
  bool covered = false;
  for (Millis pause = 1ms; !ended(); pause = std::min(pause + pause / 4 + 1ms, longest_pause)) {
    if (const auto note = read_note(*own_, "failed")) {
      const auto code = static_cast<Errc>(note->front() - 'a');
      raise({code > Errc::ok && code <= Errc::io ? code : Errc::io, note->substr(1)});
    }
    if (!covered && Clock::now() - began >= std::min(arrival_grace, deadline_)) {
      cover_for_absent(duties);
      covered = true;
      progressed = Clock::now();
    }
    // Opening the file makes a network file system fetch its times anew.
    const Descriptor fresh(openat(own_->locate("pulse").folder, "pulse", O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (struct stat about{};
        fstat(fresh.get(), &about) == 0 &&
        (about.st_mtim.tv_sec != last_pulse.tv_sec || about.st_mtim.tv_nsec != last_pulse.tv_nsec)) {
      last_pulse = about.st_mtim;
      progressed = Clock::now();
    }
    if (Clock::now() - progressed > deadline_) {
      finish_if_last(duties);
      if (ended()) return;
      fail(Errc::unavailable, "the deadline of {} passed with no progress on {}", format_duration(deadline_),
           unfinished_shares());
    }
    std::this_thread::sleep_for(pause);
  }
}

void Staging::wait_until_gone() {
  for (const Instant end = after(deadline_); fresh_status(target_, name_) && until(end) > 0ms;)
    std::this_thread::sleep_for(2ms);
}

void Staging::take_part(const Duties& duties) {
  if (const auto note = read_note(*own_, "failed")) {
    fail(Errc::aborted, "this attempt of the job has failed ({}); raise --attempt to try again",
         note->substr(1));
  }
  try {
    do_share(me_.rank, duties);
    wait(duties);
  } catch (...) {
    const Status why = current_failure();
    leave_failure(*own_, why);
    fail(why.code, "{}\n{} is incomplete, and holds {} until a restore succeeds", why.message,
         target_.show(""), name_);
  }
  // The rank that placed the tree is about to clear up.
  for (const Instant end = after(deadline_); fresh_status(target_, leftover_) && until(end) > 0ms;)
    std::this_thread::sleep_for(2ms);
}

}  // namespace cairn::files
