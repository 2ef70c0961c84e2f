#include "client/launch/process.hpp"

#include <unistd.h>

#include <sstream>

#include "base/file.hpp"
#include "base/result.hpp"

namespace cairn::client {
namespace {

void add_variable(Process& process, std::string_view entry) {
  if (const std::size_t equals = entry.find('='); equals != std::string_view::npos)
    process.variables.emplace(entry.substr(0, equals), entry.substr(equals + 1));
}

}  // namespace

Process Process::self() {
  Process process{.id = getpid(), .parent = getppid()};
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) add_variable(process, *entry);
  return process;
}

Process Process::with_id(pid_t id) {
  const auto read = [&](const char* name) {
    auto text = attempt([&] { return read_file(fmt::format("/proc/{}/{}", id, name)); });
    return std::istringstream(text.ok() ? text.value() : "");
  };
  Process process{.id = id};
  std::string text;
  for (auto file = read("environ"); std::getline(file, text, '\0');) add_variable(process, text);
  auto words = read("cmdline");
  std::getline(words, process.program, '\0');
  while (std::getline(words, text, '\0')) process.arguments += " " + text;
  for (auto file = read("status"); std::getline(file, text);) {
    if (text.starts_with("PPid:")) process.parent = std::stoi(text.substr(5));
  }
  return process;
}

std::string Process::get(const std::string& name) const {
  const auto found = variables.find(name);
  return found != variables.end() ? found->second : "";
}

}  // namespace cairn::client
