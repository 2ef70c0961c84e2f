#include "posix/settings.hpp"

#include <boost/algorithm/hex.hpp>

#include "base/serial.hpp"

namespace cairn::posix {

std::string to_variable(const Settings& settings) { return boost::algorithm::hex(serial::encode(settings)); }

Settings from_variable(std::string_view text) {
  return serial::decode<Settings>(boost::algorithm::unhex(std::string(text)));
}

}  // namespace cairn::posix
