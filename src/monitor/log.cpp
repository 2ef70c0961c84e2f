#include "monitor/log.hpp"

#include <fmt/chrono.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "monitor/queued_output.hpp"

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

class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  ~QueuedSink() override { output_->flush(); }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t lines;
    if (dropped_ > 0) {
      const std::string note = fmt::format("{} lines were dropped, as the log was not being read", dropped_);
      formatter_->format({"", spdlog::level::warn, note}, lines);
    }
    formatter_->format(message, lines);
    dropped_ = output_->add({lines.data(), lines.size()}) ? 0 : dropped_ + 1;
  }
  void flush_() override { output_->flush(); }

  const std::shared_ptr<QueuedOutput> output_ = QueuedOutput::start(STDOUT_FILENO);
  std::uint64_t dropped_ = 0;
};

}  // namespace

void start_log(NodeId node) {
  const auto sink = std::make_shared<QueuedSink>();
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
