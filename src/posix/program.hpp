#pragma once

#include <string>

namespace cairn::posix {

/// The file that a shell would run for this word. Throws Invalid if there is none, or if the loader would not
/// preload a library into it.
std::string find_preloadable(const std::string& word);

}  // namespace cairn::posix
