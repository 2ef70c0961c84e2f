#include "cli/bench/host.hpp"

#include <spawn.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <set>

#include "base/units.hpp"
#include "cli/bench/worker.hpp"
#include "cli/bench/workload.hpp"

namespace cairn::cli::bench {
namespace {

/// Starts this program anew, since the parent has threads and so cannot just fork. `name` is there for
/// people and scripts that look for one rank among the processes.
pid_t spawn_worker(const std::string& name, const Descriptor& socket) {
  static const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  const char* arguments[] = {program.c_str(), "bench", "--worker", name.c_str(), nullptr};
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, socket.get(), parent_socket);
  pid_t process = 0;
  const int error =
      ::posix_spawn(&process, "/proc/self/exe", &actions, nullptr, const_cast<char**>(arguments), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) fail(Errc::io, "cannot start {}: {}", name, std::generic_category().message(error));
  return process;
}

int reap(pid_t process) {
  int status = 0;
  while (::waitpid(process, &status, 0) < 0 && errno == EINTR) {
  }
  return status;
}

}  // namespace

Host::Host(Plan plan, std::uint32_t number, std::string config)
    : plan_(std::move(plan)),
      number_(number),
      config_(std::move(config)),
      events_(::epoll_create1(EPOLL_CLOEXEC)) {
  if (!events_) fail_errno("cannot watch the ranks");

  const Workload workload(plan_);
  const std::uint64_t memory =
      static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES)) * ::sysconf(_SC_PAGESIZE);
  for (const Role role : {Role::writer, Role::loader}) {
    const std::uint64_t copies = role == Role::writer && plan_.async ? 2 : 1;
    const std::uint64_t share =
        workload.bytes(workload.share(role, first_on(number_, role), first_on(number_ + 1, role)));
    if (share > memory / copies) {
      fail(Errc::invalid,
           "the ranks on this host need {} of memory, and it has {}; lower --bytes or add --hosts",
           format_size(share * copies), format_size(memory));
    }
  }
}

Host::~Host() {
  for (const auto& [socket, worker] : workers_) ::kill(worker.process, SIGKILL);
  for (const auto& [socket, worker] : workers_) reap(worker.process);
}

std::uint32_t Host::first_on(std::uint32_t host, Role role) const {
  return std::uint64_t{count_of(role, plan_)} * host / plan_.hosts;
}

void Host::hire(Role role, std::uint32_t index) {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    fail_errno("cannot start another rank");
  Descriptor ours(ends[0]);
  const pid_t process = spawn_worker(fmt::format("{}-{}", name_of(role), index), Descriptor(ends[1]));
  workers_.emplace(ends[0], Worker{role, index, process, std::move(ours)});
  epoll_event event{EPOLLIN, {.fd = ends[0]}};
  if (::epoll_ctl(events_.get(), EPOLL_CTL_ADD, ends[0], &event) != 0) fail_errno("cannot watch a rank");
  send(ends[0], Assignment{plan_, config_, role, index});
}

void Host::hire_missing(Role role) {
  std::set<std::uint32_t> present;
  for (const auto& [socket, worker] : workers_) {
    if (worker.role == role) present.insert(worker.index);
  }
  for (std::uint32_t index = first_on(number_, role); index < first_on(number_ + 1, role); ++index) {
    if (!present.contains(index)) hire(role, index);
  }
}

void Host::start(const Order& order) {
  order_ = order;
  tally_ = {};
  if (order.step == Step::hire) hire_missing(order.role);
  for (auto& [socket, worker] : workers_) {
    if (worker.role != order.role) continue;
    worker.busy = true;
    ++awaited_;
    if (order.step == Step::dismiss) {
      ::shutdown(socket, SHUT_WR);
    } else {
      send(socket, order);
    }
  }
}

void Host::watch(Millis limit) {
  const Instant deadline = after(limit);
  const bool was_done = done();
  std::array<epoll_event, 256> ready;
  do {
    const int count =
        ::epoll_wait(events_.get(), ready.data(), ready.size(), static_cast<int>(until(deadline).count()));
    if (count < 0 && errno != EINTR) fail_errno("cannot watch the ranks");
    for (int i = 0; i < count; ++i) hear(ready[i].data.fd);
  } while (done() == was_done && Clock::now() < deadline);
}

void Host::hear(int socket) {
  Worker& worker = workers_.at(socket);
  const std::string name = fmt::format("{} {}", name_of(worker.role), worker.index);
  const bool was_busy = std::exchange(worker.busy, false);
  if (was_busy) --awaited_;
  if (const auto answer = receive<Answer>(socket)) {
    if (!answer->status.ok()) fail(answer->status.code, "{}: {}", name, answer->status.message);
    return tally_.add(answer->tally);
  }

  const Stamp ended = stamp_now(order_.clock_offset);
  const int status = reap(worker.process);
  ::epoll_ctl(events_.get(), EPOLL_CTL_DEL, socket, nullptr);
  workers_.erase(socket);
  if (was_busy && order_.step == Step::dismiss && status == 0) return;
  if (!WIFSIGNALED(status)) fail(Errc::io, "{} exited with code {}", name, WEXITSTATUS(status));
  // A crash is never an injected fault.
  const bool injected =
      WTERMSIG(status) == SIGKILL && plan_.faults > 0 && was_busy && order_.step == Step::write;
  if (!injected) fail(Errc::io, "{} was killed by signal {}", name, WTERMSIG(status));
  tally_.first_death = tally_.first_death.value_or(ended);
}

}  // namespace cairn::cli::bench
