#include "client/launch/self.hpp"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "base/fork.hpp"
#include "base/openssl_use.hpp"
#include "client/launch/launcher.hpp"

namespace cairn::client {
namespace {

/// It may take a request to a directory server.
struct User {
  User() {
    const OpenSslUse no_fork;  // A child would inherit the C library's locks.
    passwd entry{};
    passwd* found = nullptr;
    std::vector<char> texts(16'384);
    getpwuid_r(getuid(), &entry, texts.data(), texts.size(), &found);
    name = found != nullptr ? found->pw_name : std::to_string(getuid());
    home = found != nullptr && *found->pw_dir == '/' ? found->pw_dir : "/";
  }
  std::string name;
  std::string home;
};

}  // namespace

std::string own_host() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::string own_user() { return per_process<User>().name; }

std::string own_home() {
  const char* home = std::getenv("HOME");
  return home != nullptr && *home == '/' ? home : per_process<User>().home;
}

commit::Actor own_actor() { return {"", own_user(), own_host(), batch_job()}; }

}  // namespace cairn::client
