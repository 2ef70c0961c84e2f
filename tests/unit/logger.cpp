// Makes spdlog's logger before any thread starts, as a node does. It is otherwise made at its first use,
// under a guard that ThreadSanitizer cannot see, since the system's spdlog is built without it.
#include <spdlog/spdlog.h>

[[maybe_unused]] static const spdlog::logger* const logger = spdlog::default_logger_raw();
