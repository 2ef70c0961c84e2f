#include "cli/job/host_list.hpp"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <ranges>
#include <set>

#include "base/result.hpp"
#include "base/text.hpp"
#include "base/units.hpp"

namespace cairn::cli::job {
namespace {

constexpr std::size_t most_hosts = 1'000'000;

// A name goes into a launcher's arguments, so it must not pass for a flag.
void add_name(const std::string& name, HostList& hosts) {
  const auto allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '.' || byte == '-' || byte == '_';
  };
  if (name.starts_with('-') || !std::ranges::all_of(name, allowed))
    fail(Errc::invalid, "{} is not a host's name", quote(name));
  if (hosts.size() == most_hosts) fail(Errc::invalid, "the list has over {} hosts", most_hosts);
  hosts.push_back(name);
}

void expand(const std::string& word, HostList& hosts) {
  const std::size_t open = word.find('[');
  const std::size_t close = word.find(']', open);
  if (close == std::string::npos) return add_name(word, hosts);
  std::vector<std::string> ranges;
  boost::split(ranges, word.substr(open + 1, close - open - 1), boost::is_any_of(","));
  for (const std::string& range : ranges) {
    const std::string from = range.substr(0, range.find('-'));
    const std::uint64_t first = parse_unsigned(from, "a host's number");
    const std::uint64_t last = parse_unsigned(range.substr(range.find('-') + 1), "a host's number");
    if (last < first || last - first >= most_hosts)
      fail(Errc::invalid, "{} is not a range of hosts", quote(range));
    for (std::uint64_t step = 0; step <= last - first; ++step)
      expand(
          fmt::format("{}{:0{}}{}", word.substr(0, open), first + step, from.size(), word.substr(close + 1)),
          hosts);
  }
}

}  // namespace

HostList expand_hosts(std::string_view text) {
  HostList hosts;
  std::string word;
  bool in_brackets = false;
  for (const char byte : text) {
    in_brackets = byte == '[' || (in_brackets && byte != ']');
    if (in_brackets || (byte != ',' && std::isspace(static_cast<unsigned char>(byte)) == 0)) {
      word += byte;
    } else if (!word.empty()) {
      expand(std::exchange(word, {}), hosts);
    }
  }
  if (!word.empty()) expand(word, hosts);
  return hosts;
}

HostList distinct(const HostList& hosts) {
  HostList first;
  std::set<std::string_view> seen;
  for (const std::string& host : hosts) {
    if (seen.insert(host).second) first.push_back(host);
  }
  return first;
}

bool same_host(std::string_view one, std::string_view other) {
  return one == other || one.substr(0, one.find('.')) == other || one == other.substr(0, other.find('.'));
}

std::string name_hosts(const HostList& hosts) {
  constexpr std::size_t most_named = 8;
  return fmt::format("host{} {}{}", hosts.size() == 1 ? "" : "s",
                     fmt::join(hosts | std::views::take(most_named), ", "),
                     hosts.size() > most_named ? fmt::format(" and {} more", hosts.size() - most_named) : "");
}

}  // namespace cairn::cli::job
