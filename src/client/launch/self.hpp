// What this process says of itself, for `cairn log`.
#pragma once

#include "commit/protocol/deed.hpp"

namespace cairn::client {

std::string own_host();
/// Its number, if it has no name.
std::string own_user();
/// $HOME, or else what the system has. It is "/" if there is none.
std::string own_home();
/// With its batch job.
commit::Actor own_actor();

}  // namespace cairn::client
