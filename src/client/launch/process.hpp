// This process and its ancestors, as /proc shows them.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

namespace cairn::client {

/// What this user may not read of it is empty.
struct Process {
  std::map<std::string, std::string> variables;  ///< An ancestor's are those that it was started with.
  std::string program;                           ///< The first word of its command line, or its title.
  pid_t id = 0;
  pid_t parent = 0;
  std::string arguments;  ///< An ancestor's, each with a blank before it.

  static Process self();
  static Process with_id(pid_t id);

  /// Empty if it is not set.
  std::string get(const std::string& name) const;
  bool has(const std::string& name) const { return !get(name).empty(); }
  /// "NAME=VALUE"
  std::string show(const std::string& name) const { return name + "=" + get(name); }
};

}  // namespace cairn::client
