// What the shell may offer for a half-typed command line. The scripts in completions/ only ask and show.
#pragma once

#include <span>

#include "cli/common/command.hpp"

namespace cairn::cli {

/// `request` is "words" and the words after the program's name, the last being the one to complete; or
/// "bash", the line up to the cursor, and the end of it that bash will replace. Prints "files", "folders" or
/// "words", and then one candidate a line. If the store does not answer within a second, there are none from
/// it.
void complete(const std::vector<Command>& commands, std::span<const std::string> request);

}  // namespace cairn::cli
