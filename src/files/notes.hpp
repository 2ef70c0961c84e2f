// What the ranks of a restore tell each other through its folders, which other hosts may be changing.
#pragma once

#include "base/clock.hpp"
#include "base/result.hpp"
#include "files/folder.hpp"

namespace cairn::files {

/// Does nothing if there is a note of that name.
void leave_note(Folder& folder, std::string_view path, const std::string& text);
/// Empty also if its folder is gone.
std::optional<std::string> read_note(const Folder& folder, std::string_view path);
std::optional<struct stat> fresh_status(Folder& folder, std::string_view path);
std::vector<std::string> fresh_names(Folder& folder, std::string_view path);

/// Never throws. If even this fails, the others end at their deadline.
void leave_failure(Folder& folder, const Status& why);
/// Ok if there is none.
Status read_failure(const Folder& folder, std::string_view below = "");

/// Sets the time of a name in the folder to the present. Safe on any thread.
void touch(const Folder& folder, const char* name);

void rename_in(Folder& folder, const std::string& from, const std::string& to);
/// The target may be in use by now, so its mode and time are left as they are.
void remove_record(Folder& target, const std::string& name);
/// Removes a staging folder. The target stops looking incomplete at once, though a rank still leaves notes
/// there.
void discard(Folder& target, const std::string& name);

/// Returns false if the time ran out first.
bool poll_for(Millis time, const std::function<bool()>& done);

}  // namespace cairn::files
