#include "monitor/log.hpp"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace cairn::monitor {
namespace {

// What comes under this logger's name is a JSON object already.
constexpr std::string_view event_logger = "event";

class JsonFormatter final : public spdlog::formatter {
 public:
  explicit JsonFormatter(NodeId node) : node_(node) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& out) override {
    const std::string_view payload(message.payload.data(), message.payload.size());
    const std::string object = message.logger_name == spdlog::string_view_t(event_logger)
                                   ? std::string(payload)
                                   : dump({{"event", "note"}, {"message", payload}});
    const auto time = std::chrono::floor<Millis>(message.time.time_since_epoch());
    fmt::format_to(std::back_inserter(out), "{{\"time\":\"{}\",\"level\":\"{}\",\"node\":{},{}\n",
                   format_time(time), spdlog::level::to_string_view(message.level), node_,
                   std::string_view(object).substr(1));
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonFormatter>(node_); }

 private:
  NodeId node_;
};

}  // namespace

void start_log(NodeId node) {
  const auto sink = std::make_shared<spdlog::sinks::stdout_sink_mt>();
  sink->set_formatter(std::make_unique<JsonFormatter>(node));
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink));
}

void log_event(spdlog::level::level_enum level, std::string_view event, const Json& fields) {
  Json object = {{"event", event}};
  object.update(fields);
  const auto& sinks = spdlog::default_logger_raw()->sinks();
  spdlog::logger(std::string(event_logger), sinks.begin(), sinks.end()).log(level, dump(object));
}

}  // namespace cairn::monitor
