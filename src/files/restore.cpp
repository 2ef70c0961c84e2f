#include "files/restore.hpp"

#include <unistd.h>

#include <cstring>

#include "base/ids.hpp"
#include "base/text.hpp"
#include "base/threads.hpp"
#include "files/extras.hpp"
#include "files/fill.hpp"
#include "files/links.hpp"
#include "files/place.hpp"
#include "files/properties.hpp"
#include "files/scan.hpp"
#include "files/staging.hpp"

namespace cairn::files {
namespace {

/// A new target is never open to more users than the saved folder was. Returns its mode to be, if it is new.
std::optional<unsigned> make_target(const std::string& path, const Entry& top) {
  namespace fs = std::filesystem;
  const std::string name = path.substr(0, path.find_last_not_of('/') + 1);
  std::error_code error;
  if (fs::is_directory(path, error)) return std::nullopt;
  fs::create_directories(fs::path(name).parent_path(), error);
  if (mkdir(name.c_str(), first_mode(top)) != 0) {
    if (errno == EEXIST) return std::nullopt;
    fail(Errc::invalid, "cannot create the folder {}: {}", quote(path), std::strerror(errno));
  }
  if (!top.properties) return std::nullopt;
  Folder target(path);
  Entry writable = top;
  writable.properties->mode |= S_IRWXU;
  set_properties(target, writable);
  return target.status("").value().st_mode & (top.properties->mode | ~S_IRWXU);
}

void warn_if_more_open(Folder& target, const Entry& top, const Warn& warn) {
  const unsigned mode = target.status("").value().st_mode & ALLPERMS;
  if (!top.properties || (mode & ~top.properties->mode & (S_IXGRP | S_IXOTH)) == 0) return;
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
void while_pulsing(Staging& staging, const std::function<void()>& sync) {
  const std::jthread pulses = start_thread([&](const std::stop_token& stop) {
    while (sleep_for(10ms, stop)) staging.pulse();
  });
  sync();
}

}  // namespace

Version restore(const Run& run, Version version, const std::string& folder, const Member& me,
                const RestoreOptions& options, const OnBytes& on_bytes, const Warn& warn) {
  SavedTree tree = load_files(version, options);
  Wanted wanted = select(tree, me);
  if (me.idle()) return version;

  const bool alone = me.per != Per::job || me.participant.ranks == 1;
  const Participant team = alone ? Participant{0, 1, random_token(8)} : me.participant;
  std::optional<unsigned> mode_after = make_target(folder, wanted.entries.front());
  Folder target(folder);
  const auto extras = [&] {
    if (options.extra == Extra::keep) return std::vector<std::string>();
    const Patterns kept(options.keep, folder, tree.excluded);
    std::vector<std::string> found = find_extras(target, wanted.entries, kept);
    if (options.extra == Extra::refuse && !found.empty()) refuse_extras(target, found, version.id());
    return found;
  };
  check_folders(target, wanted.entries);
  if (options.extra == Extra::refuse) extras();

  const auto open_target = [&] {
    if (const auto before = make_writable(target, "")) mode_after = before;
  };
  Staging staging(target, team, version.id(), options.deadline, open_target);
  if (staging.version() != version.id()) {
    version = run.open(staging.version());
    tree = load_files(version, options);
    wanted = select(tree, me);
    check_folders(target, wanted.entries);
  }

  // A lone process has several streams to divide a large file among.
  cut_large_files(wanted.entries, alone ? most_streams : team.ranks);
  const auto shares = deal(wanted.entries, team.ranks);
  const auto fill_share = [&](std::uint32_t share) {
    Syncer syncer(target);
    fill(version, wanted, shares[share], staging.tree(), me.threads, syncer, [&](std::uint64_t bytes) {
      staging.pulse();
      on_bytes(bytes);
    });
    while_pulsing(staging, [&] { syncer.finish(); });  // Before any file replaces an old one.
  };
  const auto place_tree = [&] {
    open_target();
    const auto clear = [&] { while_pulsing(staging, [&] { move_extras(target, extras(), warn); }); };
    place(wanted.entries, staging.tree(), target, clear, [&] { staging.pulse(); });
    while_pulsing(staging, [&] { target.sync(); });  // Before the target stops looking incomplete.
  };
  auto outcome = attempt([&] { staging.take_part({fill_share, place_tree}); });
  if (mode_after && (*mode_after & S_IRWXU) != S_IRWXU) {
    if (outcome.ok()) staging.wait_until_gone();
    try_set_mode(target, "", *mode_after);
  }
  outcome.value();
  // Every rank does this, so that none returns before it is done.
  const Entry& top = wanted.entries.front();
  if (staging.gone() && target.status("").value().st_uid == geteuid()) set_times(target, top);
  if (team.rank == 0) {
    warn_if_more_open(target, top, warn);
    warn_of_outside_links(target, wanted.entries, warn);
  }
  return version;
}

}  // namespace cairn::files
