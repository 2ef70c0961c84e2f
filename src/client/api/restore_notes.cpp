#include "client/api/restore_notes.hpp"

#include <fcntl.h>

#include "base/file.hpp"
#include "base/serial.hpp"
#include "base/text.hpp"
#include "client/launch/self.hpp"
#include "client/tree/digest.hpp"

namespace cairn::client {
namespace {

namespace fs = std::filesystem;
namespace query = commit::query;

/// Of one run. The store remembers as many jobs.
constexpr std::size_t most_notes = 1024;

fs::path state_folder() {
  const char* chosen = std::getenv("XDG_STATE_HOME");
  return chosen != nullptr && *chosen == '/' ? fs::path(chosen) : fs::path(own_home()) / ".local/state";
}

fs::path folder_of(const std::string& run) {
  return state_folder() / "cairn/restores" / files::name_for(run);
}

/// The oldest first. They may have been written on another host.
std::set<fs::path> notes_in(const fs::path& folder) {
  std::error_code absent;
  // NFS may remember that the rest of the path was missing.
  fs::path known = folder;
  while (known.has_relative_path() && !fs::exists(known, absent)) known = known.parent_path();
  refresh_folder(AT_FDCWD, known);
  std::set<fs::path> notes;
  for (fs::directory_iterator entry(folder, absent), end; entry != end; entry.increment(absent)) {
    if (!entry->path().has_extension()) notes.insert(*entry);
  }
  return notes;
}

void discard(const fs::path& file) {
  std::error_code gone;
  fs::remove(file, gone);
}

bool is_restart_point(Context& context, const commit::Record& record) {
  auto point = attempt([&] { return context.ask(query::Newest{record.run, true}).records; });
  return point.ok() && !point.value().empty() && point.value().front().txn == record.txn;
}

}  // namespace

fs::path leave_note(const RestoreNote& note) try {
  const fs::path folder = folder_of(note.read.run);
  create_private_folder(folder);
  for (auto notes = notes_in(folder); notes.size() >= most_notes; notes.erase(notes.begin()))
    discard(*notes.begin());
  const auto date = std::chrono::system_clock::now().time_since_epoch();
  fs::path file = folder / fmt::format("{:020}-{}", date.count(), random_token(4));
  write_file_durably(file, serial::encode(note));
  return file;
} catch (const Error& error) {
  fail(Errc::refused,
       "the next save of run {} could not learn of this restore: {}. If no save continues it, give --look. "
       "Otherwise set XDG_STATE_HOME to a folder that both can write",
       quote(note.read.run), error.what());
}

void deliver_notes(Context& context, const std::string& run) {
  for (const fs::path& file : notes_in(folder_of(run))) {
    // Another rank may have delivered it meanwhile.
    auto note = attempt([&] { return serial::decode<RestoreNote>(read_file(file)); });
    if (!note.ok()) continue;
    query::DidRead& read = note.value().read;
    const auto known = context.ask(query::ByTxn{read.txn}).records;
    if (known.empty()) continue;
    const bool is_whole = note.value().is_whole;
    // A deleted run has another name.
    if (known.front().run == run && (is_whole || !is_restart_point(context, known.front()))) {
      if (context.ask(read).runs.empty()) return;
      read.txn = TxnId::none;
      if (!is_whole) context.ask(read);
    }
    discard(file);
  }
}

}  // namespace cairn::client
