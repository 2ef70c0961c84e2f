#include "conditions.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <charconv>
#include <random>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "base/units.hpp"

namespace cairn::object_service {
namespace {

double parse_chance(const std::string& name, const std::string& text) {
  double chance = -1;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), chance).ptr;
  if (end != text.data() + text.size() || !(chance >= 0 && chance <= 1)) {
    fail(Errc::invalid, "{} must be a chance from 0 to 1, not \"{}\"", name, text);
  }
  return chance;
}

}  // namespace

bool Conditions::strikes(Fault fault) {
  thread_local std::mt19937_64 random(random_u64());
  const auto index = static_cast<std::size_t>(fault);
  if (!std::bernoulli_distribution(chances_[index])(random)) return false;
  ++injected_[index];
  return true;
}

void Conditions::change(const archive::Query& settings) {
  std::map<std::size_t, double> chances;
  std::uint64_t rate = link.rate();
  std::uint64_t latency = latency_ms;
  std::uint64_t stream = stream_rate;
  std::uint64_t reads = prefix_reads.per_second;
  std::uint64_t writes = prefix_writes.per_second;
  std::uint32_t skew = skew_limit_s;
  std::uint64_t most_bytes = quota_bytes;
  for (const auto& [name, text] : settings) {
    if (const auto* fault = std::ranges::find(fault_names, name); fault != fault_names.end()) {
      chances[fault - fault_names.begin()] = parse_chance(name, text);
    } else if (name == "clear") {
      if (parse_unsigned(text, name) == 0) continue;
      for (std::size_t i = 0; i < fault_names.size(); ++i) chances.emplace(i, 0);
    } else if (name == "rate") {
      rate = parse_rate(text);
    } else if (name == "stream_rate") {
      stream = parse_rate(text);
    } else if (name == "prefix_reads" || name == "prefix_writes") {
      (name == "prefix_reads" ? reads : writes) = parse_unsigned(text, name);
    } else if (name == "skew_limit_s") {
      skew = std::min<std::uint64_t>(parse_unsigned(text, name), UINT32_MAX);
    } else if (name == "quota_bytes") {
      most_bytes = parse_unsigned(text, name);
    } else if (name == "latency_ms") {
      latency = parse_unsigned(text, name);
    } else {
      fail(Errc::invalid,
           "\"{}\" is not one of clear, rate, latency_ms, stream_rate, prefix_reads, prefix_writes, "
           "skew_limit_s, quota_bytes, {}",
           name, fmt::join(fault_names, ", "));
    }
  }
  for (const auto& [index, chance] : chances) chances_[index] = chance;
  link.set_rate(rate);
  latency_ms = latency;
  stream_rate = stream;
  skew_limit_s = skew;
  quota_bytes = most_bytes;
  prefix_reads.per_second = reads;
  prefix_writes.per_second = writes;
}

std::string Conditions::json() const {
  nlohmann::ordered_json out = {{"bytes_read", counters.bytes_read.load()},
                                {"bytes_written", counters.bytes_written.load()},
                                {"requests", counters.requests.load()},
                                {"gets", counters.gets.load()},
                                {"puts", counters.puts.load()},
                                {"heads", counters.heads.load()},
                                {"data_heads", counters.data_heads.load()},
                                {"lists", counters.lists.load()},
                                {"deletes", counters.deletes.load()},
                                {"connections", counters.connections.load()},
                                {"denied", counters.denied.load()},
                                {"throttled", counters.throttled.load()},
                                {"continues", counters.continues.load()},
                                {"rate", link.rate()},
                                {"stream_rate", stream_rate.load()},
                                {"prefix_reads", prefix_reads.per_second.load()},
                                {"prefix_writes", prefix_writes.per_second.load()},
                                {"latency_ms", latency_ms.load()}};
  for (std::size_t i = 0; i < fault_names.size(); ++i) {
    out["faults"][fault_names[i]] = chances_[i].load();
    out["injected"][fault_names[i]] = injected_[i].load();
  }
  return out.dump() + "\n";
}

}  // namespace cairn::object_service
