#pragma once

#include <optional>
#include <string_view>

#include "monitor/http_server.hpp"

namespace cairn::monitor {

/// One of the status page's files, which the build embeds from src/monitor/page. Empty if there is none.
std::optional<HttpReply> page_file(std::string_view path);

}  // namespace cairn::monitor
