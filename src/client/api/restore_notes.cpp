#include "client/api/restore_notes.hpp"

#include <fcntl.h>

#include "base/file.hpp"
#include "base/floating_point.hpp"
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

/// The notes whose versions the last cluster did not know, so that its ranks need not ask again.
struct Foreign {
  std::string cluster;
  std::set<std::string> notes;
};

enum class Fate : std::uint8_t { done, foreign, unheard };

Fate deliver(Context& context, const std::string& run, const fs::path& file) {
  auto note = attempt([&] { return serial::decode<RestoreNote>(read_file(file)); });
  if (!note.ok()) return Fate::done;  // By another rank.
  auto& [read, is_whole] = note.value();
  const auto known = context.ask(query::ByTxn{read.txn}).records;
  if (known.empty()) return Fate::foreign;
  // A deleted run has another name.
  if (known.front().run == run) {
    if (!is_whole && is_restart_point(context, known.front())) read.as = query::ReadAs::look;
    if (context.ask(read).runs.empty()) return Fate::unheard;
    read.txn = TxnId::none;
    read.note = ~read.note;
    if (!is_whole) context.ask(read);
  }
  discard(file);
  return Fate::done;
}

}  // namespace

fs::path leave_note(RestoreNote note) try {
  note.read.note = random_u64();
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
  const FloatingPointModes plain;  // libstdc++ grows a path by an inexact product.
  const fs::path folder = folder_of(run);
  const std::set<fs::path> notes = notes_in(folder);
  if (notes.empty()) return;
  const fs::path list = folder / "foreign.list";
  auto listed = attempt([&] { return serial::decode<Foreign>(read_file(list)); });
  const bool is_own_list = listed.ok() && listed.value().cluster == context.cluster;
  const Foreign before = is_own_list ? listed.value() : Foreign{context.cluster};
  Foreign foreign{context.cluster};
  for (const fs::path& file : notes) {
    const Fate fate = before.notes.contains(file.filename()) ? Fate::foreign : deliver(context, run, file);
    if (fate == Fate::unheard) return;
    if (fate == Fate::foreign) foreign.notes.insert(file.filename());
  }
  if (foreign.notes != before.notes && !context.cluster.empty())
    (void)attempt([&] { write_file_durably(list, serial::encode(foreign)); });
}

}  // namespace cairn::client
