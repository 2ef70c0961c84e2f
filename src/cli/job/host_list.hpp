// Lists of hosts as schedulers write them, such as "c[01-12,20],login".
#pragma once

#include <string>
#include <vector>

namespace cairn::cli::job {

using HostList = std::vector<std::string>;

/// In order, with any repeats. Commas and white space divide names. Throws Invalid.
HostList expand_hosts(std::string_view text);
/// Without the repeats.
HostList distinct(const HostList& hosts);
/// Whether the names are equal, or one is the other without its domain.
bool same_host(std::string_view one, std::string_view other);
/// "host c1", or "hosts c1, c2, c3 and 9 more".
std::string name_hosts(const HostList& hosts);

}  // namespace cairn::cli::job
