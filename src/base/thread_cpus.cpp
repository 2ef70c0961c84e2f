#include "base/thread_cpus.hpp"

#include <sched.h>

#include <array>
#include <atomic>
#include <charconv>
#include <ranges>

#include "base/result.hpp"
#include "base/threads.hpp"

namespace cairn {
namespace {

// As many as Linux can have. There is no lock, which a fork could leave held.
constexpr std::size_t most_cpus = 8192;
using CpuMask = std::array<std::uint64_t, most_cpus / 64>;
std::array<std::atomic<std::uint64_t>, most_cpus / 64> chosen_cpus;

bool move_to_cpus(const CpuMask& mask) {
  return sched_setaffinity(0, sizeof mask, reinterpret_cast<const cpu_set_t*>(mask.data())) == 0;
}

CpuMask parse_cpus(std::string_view list) {
  CpuMask mask{};
  for (const auto part : std::views::split(list, ',')) {
    const char* const end = part.data() + part.size();
    std::size_t first = most_cpus;
    auto parsed = std::from_chars(part.data(), end, first);
    std::size_t last = first;
    if (parsed.ptr != end && *parsed.ptr == '-') parsed = std::from_chars(parsed.ptr + 1, end, last);
    if (parsed.ec != std::errc() || parsed.ptr != end || first > last || last >= most_cpus)
      fail(Errc::invalid, "it takes numbers of CPUs, such as 0,64-65");
    for (std::size_t cpu = first; cpu <= last; ++cpu) mask[cpu / 64] |= std::uint64_t{1} << cpu % 64;
  }
  return mask;
}

}  // namespace

void choose_thread_cpus(const std::string& list) {
  const CpuMask mask = parse_cpus(list);
  bool usable = false;
  start_thread([&](const std::stop_token&) { usable = move_to_cpus(mask); }).join();
  if (!usable) fail(Errc::invalid, "this process may use none of those CPUs");
  std::ranges::copy(mask, chosen_cpus.begin());
}

void move_to_thread_cpus() {
  CpuMask mask{};
  std::ranges::copy(chosen_cpus, mask.begin());
  if (mask != CpuMask{}) move_to_cpus(mask);
}

}  // namespace cairn
