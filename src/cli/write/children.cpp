#include "cli/write/children.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <mutex>

#include "cli/common/spawn.hpp"

namespace cairn::cli {
namespace {

// The children share this process's group, so that they have its terminal. So each must be found by its
// parent, unless /proc is another namespace's. The child's own folder there empties once its ID is free.
// The guard is in that group too: a signal to all ends it, so no child gets a second one in its clean-up.
constexpr const char* guard_script = R"sh(
[[ /proc/self -ef /proc/$$ ]] && cd "/proc/$1" || exit
read -r order || command -p sleep 1
family() { echo "$1"; for child in $(command -p cat /proc/"$1"/task/*/children); do family "$child"; done; }
[[ $order != spare && -e stat ]] && kill $(family "$1"))sh";

std::mutex guard_mutex;
pid_t guard = 0;
Descriptor guards_orders;

void dismiss_guard(std::string_view order) {
  const std::lock_guard lock(guard_mutex);
  if (guard == 0) return;
  (void)!::write(guards_orders.get(), order.data(), order.size());
  TEMP_FAILURE_RETRY(::waitpid(guard, nullptr, 0));
  guard = 0;
}

}  // namespace

void note_child(pid_t child) {
  if (child == 0) return dismiss_guard("spare\n");
  const std::lock_guard lock(guard_mutex);
  auto [its_end, orders] = make_pipe();
  guards_orders = std::move(orders);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, its_end.get(), STDIN_FILENO);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&files, output, "/dev/null", O_WRONLY, 0);
  close_other_descriptors(files);
  const std::string id = std::to_string(child);
  std::array<const char*, 7> words{"bash", "--norc", "-c", guard_script, "cairn-guard", id.c_str(), nullptr};
  std::array<char*, 1> no_variables{};
  // Without a guard, the child still ends at its next write.
  if (posix_spawnp(&guard, words[0], &files, nullptr, const_cast<char**>(words.data()),
                   no_variables.data()) != 0)
    guard = 0;
  posix_spawn_file_actions_destroy(&files);
}

void end_children() { dismiss_guard("end\n"); }

}  // namespace cairn::cli
