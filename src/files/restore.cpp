#include "files/restore.hpp"

#include <unistd.h>

#include "base/ids.hpp"
#include "base/text.hpp"
#include "base/threads.hpp"
#include "files/fill.hpp"
#include "files/place.hpp"
#include "files/properties.hpp"
#include "files/staging.hpp"

namespace cairn::files {
namespace {

Folder make_target(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) fail(Errc::invalid, "cannot create the folder {}: {}", quote(path), error.message());
  return Folder(path);
}

/// A sync can take minutes, in which the waiting ranks must not give up.
void while_pulsing(Staging& staging, const std::function<void()>& sync) {
  const std::jthread pulses = start_thread([&](const std::stop_token& stop) {
    while (sleep_for(10ms, stop)) staging.pulse();
  });
  sync();
}

}  // namespace

Version restore(const Run& run, Version version, const std::string& folder, const Member& me, Millis deadline,
                const OnBytes& on_bytes) {
  SavedTree tree = load_tree(version);
  Wanted wanted = select(tree, me);
  if (me.idle()) return version;

  const bool alone = me.per != Per::job || me.participant.ranks == 1;
  const Participant team = alone ? Participant{0, 1, random_token(8)} : me.participant;
  Folder target = make_target(folder);
  Staging staging(target, team, version.id(), deadline,
                  [&] { make_writable(target, wanted.entries.front()); });
  if (staging.version() != version.id()) {
    version = run.open(staging.version());
    tree = load_tree(version);
    wanted = select(tree, me);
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
    place(wanted.entries, staging.tree(), target, [&] { staging.pulse(); });
    while_pulsing(staging, [&] { target.sync(); });  // Before the target stops looking incomplete.
  };
  staging.take_part({fill_share, place_tree});
  // Every rank does this, so that none returns before it is done. A folder such as /tmp keeps its own mode.
  const uid_t owner = target.status("").value().st_uid;
  if (staging.gone() && owner == geteuid()) set_properties(target, wanted.entries.front());
  return version;
}

}  // namespace cairn::files
