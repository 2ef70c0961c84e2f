#include "client/context/core_times.hpp"

#include <unistd.h>

#include <array>
#include <charconv>
#include <fstream>

#include "base/control_groups.hpp"
#include "base/file.hpp"
#include "base/result.hpp"

namespace cairn::client {
namespace {

// Sound hosts lose a tenth of their time, and should use what idle time they have. Hosts that lose half are
// still idle for an eighth, as their threads wait for those that are held up, and should not.
constexpr double stolen_weight = 0.25;

std::string text_or_nothing(const std::filesystem::path& file) {
  auto text = attempt([&] { return read_file(file); });
  return text.ok() ? std::move(text.value()) : "";
}

/// The numbers at the start of the text. Those that it lacks are 0.
template <std::size_t count>
std::array<std::uint64_t, count> numbers_in(std::string_view text) {
  std::array<std::uint64_t, count> numbers{};
  for (std::uint64_t& number : numbers) {
    text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
    text.remove_prefix(std::from_chars(text.begin(), text.end(), number).ptr - text.begin());
  }
  return numbers;
}

double number_after(std::string_view name, std::string_view text) {
  const std::size_t at = text.find(name);
  return at == std::string_view::npos ? 0
                                      : static_cast<double>(numbers_in<1>(text.substr(at + name.size()))[0]);
}

}  // namespace

std::vector<std::filesystem::path> CoreTimes::quotas() {
  std::vector<std::filesystem::path> files;
  for (const auto& group : control_groups("cpu")) {
    for (const char* name : {"cpu.max", "cpu.cfs_quota_us"}) {
      if (std::int64_t quota = 0; std::ifstream(group / name) >> quota && quota > 0)
        files.push_back(group / "cpu.stat");
    }
  }
  return files;
}

CoreTimes CoreTimes::of(pthread_t thread, std::span<const std::filesystem::path> quotas) {
  std::array<cpu_set_t, 8> cores{};  // As many as Linux can have.
  pthread_getaffinity_np(thread, sizeof cores, cores.data());
  CoreTimes times;
  times.add_cores(text_or_nothing("/proc/stat"), cores);
  for (const auto& quota : quotas) times.add_quota(text_or_nothing(quota));
  return times;
}

void CoreTimes::add_cores(std::string_view stat, std::span<const cpu_set_t> cores) {
  constexpr std::string_view start = "\ncpu";
  std::uint64_t count = 0, idle_ticks = 0, stolen_ticks = 0;
  for (std::size_t at = stat.find(start); at != std::string_view::npos; at = stat.find(start, at + 1)) {
    const auto [core, user, nice, system, resting, for_disks, interrupts, soft_interrupts, steal] =
        numbers_in<9>(stat.substr(at + start.size()));
    if (!CPU_ISSET_S(core, cores.size_bytes(), cores.data())) continue;
    ++count;
    idle_ticks += resting + for_disks;
    stolen_ticks += steal;
  }
  known = idle_ticks > 0;
  if (!known) return;
  const Seconds tick(1 / static_cast<double>(count * sysconf(_SC_CLK_TCK)));
  idle = tick * idle_ticks;
  stolen = tick * stolen_ticks;
}

void CoreTimes::add_quota(std::string_view stat) {
  periods += number_after("nr_periods", stat);
  throttled_periods += number_after("nr_throttled", stat);
}

CoreTimes::Seconds CoreTimes::spare_since(const CoreTimes& then) const {
  const Seconds time = at - then.at;
  const Seconds spare =
      known && then.known ? (idle - then.idle) - (stolen - then.stolen) * stolen_weight : time;
  return spare - time * (throttled_periods - then.throttled_periods) / std::max(periods - then.periods, 1.0);
}

}  // namespace cairn::client
