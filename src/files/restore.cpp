#include "files/restore.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

#include "base/ids.hpp"
#include "base/text.hpp"
#include "base/threads.hpp"
#include "client/tree/digest.hpp"
#include "files/changes.hpp"
#include "files/extras.hpp"
#include "files/fill.hpp"
#include "files/links.hpp"
#include "files/open_files.hpp"
#include "files/place.hpp"
#include "files/properties.hpp"
#include "files/scan.hpp"
#include "files/temp_tree.hpp"

namespace cairn::files {
namespace {

[[noreturn]] void fail_to_create(const std::string& path) {
  fail(Errc::invalid, "cannot create the folder {}: {}", quote(path), std::strerror(errno));
}

void check_may_create(const std::string& path) {
  std::error_code error;
  std::filesystem::path above = std::filesystem::absolute(path, error);
  // A link that leads nowhere is in the way, as a file is.
  while (!std::filesystem::exists(std::filesystem::symlink_status(above, error)) && above.has_relative_path())
    above = above.parent_path();
  if (access((above / ".").c_str(), W_OK) != 0) fail_to_create(path);
}

/// Its owner may, whatever its mode, unless the file system is read-only.
void check_may_write(Folder& target) {
  if (faccessat(target.locate("").folder, ".", W_OK, 0) == 0) return;
  const int error = errno;
  if (error == EACCES && target.status("").value().st_uid == geteuid()) return;
  fail(Errc::invalid, "cannot write into the folder {}: {}", target.show(""), std::strerror(error));
}

/// A new target is never open to more users than the saved folder was. Returns its mode to be, if it is new.
std::optional<unsigned> make_target(const std::string& path, const Entry& top) {
  namespace fs = std::filesystem;
  const std::string name = path.substr(0, path.find_last_not_of('/') + 1);
  std::error_code error;
  if (fs::is_directory(path, error)) return std::nullopt;
  fs::create_directories(fs::path(name).parent_path(), error);
  if (mkdir(name.c_str(), first_mode(top)) != 0) {
    if (errno == EEXIST) return std::nullopt;
    fail_to_create(path);
  }
  if (!top.properties) return std::nullopt;
  Folder target(path);
  Entry writable = top;
  writable.properties->mode |= S_IRWXU;
  set_properties(target, writable);
  return target.status("").value().st_mode & (top.properties->mode | ~S_IRWXU);
}

void warn_if_more_open(Folder& target, const Entry& top, const Warn& warn) {
  const struct stat there = target.status("").value();
  const unsigned mode = there.st_mode & ALLPERMS;
  if ((mode & ~narrowed_mode(there, top) & (S_IXGRP | S_IXOTH)) == 0) return;
  warn(fmt::format("{} keeps its mode {:o}, which lets in more users than the saved folder's {:o}",
                   target.show(""), mode, top.properties->mode));
}

void warn_of_outside_links(Folder& target, const std::vector<Entry>& entries, const Warn& warn) {
  const LinkSurvey links = survey_links(target, entries, Patterns({}, target.path()));
  if (!links.outside.empty())
    warn("these links were saved without the data that they lead to outside the folder:" +
         some_of(links.outside));
}

SavedTree load_files(const Version& version, const RestoreOptions& options) {
  if (options.skip_arrays) return load_tree(version);
  std::vector<std::string> arrays;
  version.arrays("", [&](const ArrayInfo& array) { arrays.push_back(quote(array.name)); });
  if (arrays.empty()) return load_tree(version);
  fail(Errc::invalid,
       "version {} has arrays, which are not files:{}\nnothing was written; cairn read can read them, and "
       "--skip-arrays restores the rest",
       version.id(), some_of(arrays));
}

/// A sync can take minutes, in which the waiting ranks must not give up.
void while_pulsing(TempTree& staging, const std::function<void()>& sync) {
  const std::jthread pulses = start_thread([&](const std::stop_token& stop) {
    while (sleep_for(10ms, stop)) staging.pulse();
  });
  sync();
}

Meeting meeting_of(const Run& run, const Version& version, const Folder& target, const Member& me,
                   const RestoreOptions& options) {
  const auto digest = [](const std::string& text) { return name_for(text).substr(0, 12); };
  const Participant& team = me.participant;
  const auto ranks = me.per == Per::host ? me.ranks_on_host : std::optional(team.ranks);
  if (me.per == Per::rank || team.ranks == 1 || (ranks == 1U && !me.idle()))
    return {target, random_token(6), digest(""), 0, 1, options.deadline};
  const std::string which = options.first_decides
                                ? "newest"
                                : fmt::format("{} {}", version.id(), version.info().times.opened.count());
  return {target,
          digest(fmt::format("{} {} {} {}", team.job, team.attempt, team.ranks, me.host)),
          digest(fmt::format("{} {}", which, run.name())),
          team.rank,
          ranks,
          options.deadline};
}

/// The names that must make way. Throws Refused if there are some, and they may not.
std::vector<std::string> extras_of(Folder& target, const std::string& folder, const Wanted& wanted,
                                   const RestoreOptions& options, VersionId version) {
  if (options.extra == Extra::keep) return {};
  const Patterns kept(options.keep, folder, wanted.excluded);
  std::vector<std::string> found = find_extras(target, wanted.entries, kept);
  if (options.extra == Extra::refuse && !found.empty()) refuse_extras(target, found, version);
  return found;
}

void check_target(Folder& target, const std::string& folder, const Wanted& wanted,
                  const RestoreOptions& options, VersionId version) {
  check_folders(target, wanted.entries, [&](const std::string&) { return options.extra != Extra::keep; });
  if (options.extra == Extra::refuse) extras_of(target, folder, wanted, options, version);
  check_none_is_open(target, wanted.entries);
}

}  // namespace

void check_restore(const Run& run, const Version& version, const std::string& folder, const Member& me,
                   const RestoreOptions& options, Neighbours& neighbours) {
  SavedTree tree = load_files(version, options);
  const Wanted wanted = select(tree, me);
  if (me.idle()) return neighbours.show_idle();
  if (wanted.doubts_host) neighbours.await_idle(options.deadline);
  if (std::error_code error; !std::filesystem::is_directory(folder, error)) return check_may_create(folder);
  Folder target(folder);
  check_may_write(target);
  auto checked = attempt([&] { check_target(target, folder, wanted, options, version.id()); });
  // If the other ranks have finished by now, what is in the way may be their program's work.
  const bool late = me.per == Per::job && me.participant.ranks > 1 &&
                    check_may_join(meeting_of(run, version, target, me, options), version.id());
  if (!late) checked.value();
}

Version restore(const Run& run, Version version, const std::string& folder, const Member& me,
                const RestoreOptions& options, const OnBytes& on_bytes, const Warn& warn) {
  SavedTree tree = load_files(version, options);
  Wanted wanted = select(tree, me);
  Neighbours neighbours(me, run.name(), version.id());
  if (me.idle()) {
    const auto find_target = [&]() -> std::optional<Meeting> {
      neighbours.show_idle();
      auto target = attempt([&] { return Folder(folder); });
      if (!target.ok()) return std::nullopt;
      return meeting_of(run, version, target.value(), me, options);
    };
    await_restore(find_target, options.deadline);
    return version;
  }

  if (wanted.doubts_host) neighbours.await_idle(options.deadline);
  const std::uint32_t share_count = me.per == Per::job ? me.participant.ranks : 1;
  std::optional<unsigned> mode_after = make_target(folder, wanted.entries.front());
  Folder target(folder);
  const auto open_target = [&] {
    if (const auto before = make_writable(target, "")) mode_after = before;
  };
  const auto prepare = [&] {
    check_target(target, folder, wanted, options, version.id());
    open_target();
  };
  TempTree staging(meeting_of(run, version, target, me, options), share_count, version.id(), prepare);
  if (staging.version() != version.id()) {
    version = run.open(staging.version());
    tree = load_files(version, options);
    wanted = select(tree, me);
  }

  // A lone process has several streams to divide a large file among.
  cut_large_files(wanted.entries, share_count == 1 ? most_streams : share_count);
  const auto shares = deal(wanted.entries, share_count);
  const auto fill_share = [&](std::uint32_t share) {
    Syncer syncer(target);
    fill(version, wanted, shares[share], staging.tree(), me.threads, syncer, [&](std::uint64_t bytes) {
      staging.pulse();
      on_bytes(bytes);
    });
    while_pulsing(staging, [&] { syncer.finish(); });  // Before any file replaces an old one.
  };
  const auto place_tree = [&] {
    Syncer syncer(target);
    open_target();
    std::vector<std::string> going;
    while_pulsing(staging, [&] {
      syncer.named({});
      going = extras_of(target, folder, wanted, options, version.id());
      check_folders(target, wanted.entries,
                    [&](const std::string& path) { return std::ranges::binary_search(going, path); });
    });
    const auto clear = [&](Time displaced) {
      while_pulsing(staging, [&] {
        for (const std::string& path : going) {
          const auto there = target.status(path);
          if (there && there->st_ctim.tv_sec > displaced.seconds) displaced = time_of(there->st_ctim);
        }
        staging.displace(displaced);
        move_extras(target, staging.way_to_target(), going, warn);
      });
    };
    place(wanted.entries, staging.tree(), target, clear, [&] { staging.pulse(); });
    // Before the target stops looking incomplete.
    while_pulsing(staging, [&] {
      syncer.named(wanted.entries);
      syncer.finish();
    });
    open_target();
  };
  const Entry& top = wanted.entries.front();
  const auto finish = [&] {
    set_times(target, top);
    target.check(fsync(target.open("", O_RDONLY | O_DIRECTORY).get()), "sync", "");
  };
  auto outcome = attempt([&] { staging.take_part({fill_share, place_tree, finish}); });
  if (mode_after && (*mode_after & S_IRWXU) != S_IRWXU) try_set_mode(target, "", *mode_after);
  outcome.value();
  // Every rank does this, so that none returns before it is done.
  set_times(target, top);
  if (share_count == 1 || me.participant.rank == 0) {
    warn_if_more_open(target, top, warn);
    warn_of_outside_links(target, wanted.entries, warn);
  }
  return version;
}

}  // namespace cairn::files
