// process_probe RUN CASE: a program that ends, forks or leaves out its participant in one way.
#include <cairn/cairn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cairn/cairn.hpp>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <random>
#include <thread>

namespace {

using namespace std::chrono_literals;

bool forked = false;

std::vector<std::uint64_t> noise() {
  std::vector<std::uint64_t> words(std::size_t{1} << 20);
  std::generate(words.begin(), words.end(), std::mt19937_64(1));
  return words;
}

void start_commit(const cairn::Run& run, const cairn::Participant& me = {}, cairn::Millis deadline = 60s) {
  const auto words = noise();
  auto transaction = run.begin(1, me, {.deadline = deadline});
  transaction.put("key", words);
  transaction.commit_async();
}

bool is_refused_after_fork(const std::function<void()>& call) try {
  call();
  return false;
} catch (const cairn::Invalid& error) {
  return std::string_view(error.what()).find("fork") != std::string_view::npos;
}

int fork_in_a_transaction(const std::string& name) {
  static const cairn::Store store = cairn::Store::connect();
  static const cairn::Run run = store.run(name);
  const double one = 1;
  auto first = run.begin(1);
  first.put("key", noise());
  first.put_box("line", {{0}, {1}}, {&one, cairn::Type::f64});
  static const cairn::Commit commit = first.commit_async();
  commit.wait();
  static const cairn::Version version = run.open(1);
  static const cairn::Array line = version.array("line");
  static cairn::Transaction transaction = run.begin(2);
  transaction.put("before", noise());
  const pid_t child = fork();
  if (child == 0) {
    forked = true;
    const std::function<void()> calls[] = {
        [] { store.runs(); },        [] { store.status(); },       [] { store.run("other"); },
        [] { run.begin(3); },        [] { run.restart(); },        [] { run.newest(); },
        [] { run.open(1); },         [] { run.wait_next(1, 1s); }, [] { run.versions(); },
        [] { version.get("key"); },  [] { version.stat("key"); },  [] { version.array("line"); },
        [] { commit.wait(); },       [] { commit.ready(); },       [] { line.cell<double>({0}); },
        [] { transaction.abort(); }, [] { transaction.commit(); }, [] { transaction.put("child", noise()); }};
    std::exit(std::all_of(std::begin(calls), std::end(calls), is_refused_after_fork) ? 0 : 1);
  }
  int status = 1;
  waitpid(child, &status, 0);
  transaction.put("after", noise());
  transaction.commit();
  return status == 0 ? 0 : 1;
}

/// Children connect while the parent's threads are making connections of their own.
int fork_among_threads(const std::string& name) {
  const auto ask = [&] { cairn::Store::connect().run(name).newest(); };
  const auto keep_asking = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ask();
  };
  const std::jthread threads[] = {std::jthread(keep_asking), std::jthread(keep_asking)};
  for (int round = 0; round < 60; ++round) {
    for (int child = 0; child < 8; ++child) {
      std::this_thread::sleep_for(1ms);
      if (fork() != 0) continue;
      alarm(60);
      ask();
      _exit(0);
    }
    for (int status = 0; wait(&status) > 0;) {
      if (status != 0) return 1;
    }
  }
  return 0;
}

/// Children save while another thread of their parent begins its first version.
int fork_beside_a_begin(const std::string& name) {
  const auto own_run = [&] {
    return cairn::Store::connect().run(name + std::to_string(std::random_device()()));
  };
  const auto save = [&](const cairn::Run& run) {
    auto transaction = run.begin(1, {}, {.reuse = 1});
    transaction.put("key", name);
    transaction.commit();
  };
  const cairn::Run run = own_run();
  run.newest();
  const std::jthread saver([&] { save(run); });
  for (int child = 0; child < 6; ++child) {
    if (fork() != 0) continue;
    alarm(60);
    save(own_run());
    _exit(0);
  }
  int failed = 0;
  for (int status = 0; wait(&status) > 0;) failed += status != 0 ? 1 : 0;
  return failed;
}

int fork_beside_begins(const std::string& name) {
  int status = 0;
  for (int round = 0; round < 25 && status == 0; ++round) {
    if (fork() == 0) _exit(fork_beside_a_begin(name));
    wait(&status);
  }
  return status == 0 ? 0 : 1;
}

int begin_in_c(const std::string& name, const cairn_participant* me) {
  // Never closed, as in most C and Fortran programs.
  static cairn_store* store = nullptr;
  static cairn_run* run = nullptr;
  static cairn_transaction* transaction = nullptr;
  const auto words = noise();
  if (cairn_connect(nullptr, &store) == CAIRN_OK && cairn_open_run(store, name.c_str(), &run) == CAIRN_OK &&
      cairn_begin(run, 1, me, nullptr, &transaction) == CAIRN_OK &&
      cairn_put(transaction, "key", words.data(), words.size() * 8, nullptr) == CAIRN_OK &&
      cairn_commit_async(transaction) == CAIRN_OK)
    return 0;
  std::fprintf(stderr, "%s\n", cairn_error());
  return 2;
}

/// Exits while a commit borrows. An exit handler then waits for another rank, or takes the memory away and
/// lingers.
[[noreturn]] void exit_with_a_loan(const std::string& name, bool waits) {
  constexpr std::size_t bytes = std::size_t{64} << 20;
  static auto* const pages = static_cast<std::uint64_t*>(
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  static const cairn::Commit* commit = nullptr;
  std::generate_n(pages, bytes / 8, std::mt19937_64(1));
  const auto take_away = [] {
    mprotect(pages, bytes, PROT_NONE);
    std::this_thread::sleep_for(1s);
  };
  std::atexit(waits ? +[] { commit->wait(); } : +take_away);
  const cairn::Run run = cairn::Store::connect({.memory_bytes = 8 << 20}).run(name);
  static auto* const lending = new cairn::Transaction(run.begin(1, {0, 2, "job"}));
  if (waits) commit = new cairn::Commit(run.begin(1, {1, 2, "job"}).commit_async());
  lending->put_borrowed("key", pages, bytes);
  lending->commit_async();
  std::exit(0);
}

/// Exits while a commit waits for an earlier version that is still open.
[[noreturn]] void exit_with_an_open_version(const cairn::Run& run) {
  static auto* const open = new cairn::Transaction(run.begin(0, {}, {.deadline = 1h}));
  open->advance();
  start_commit(run);
  std::exit(0);
}

int act(const std::string& name, std::string_view what) {
  if (what == "fork") return fork_in_a_transaction(name);
  if (what == "fork-among-threads") return fork_among_threads(name);
  if (what == "fork-beside-begins") return fork_beside_begins(name);
  if (what.starts_with("handler")) exit_with_a_loan(name, what == "handler-waits");
  const cairn_participant in_c{sizeof in_c, 0, what == "c-alone" ? 1U : 0U};
  if (what.starts_with("c")) return begin_in_c(name, what == "c" ? nullptr : &in_c);
  const cairn::Run run = cairn::Store::connect().run(name);
  if (what == "restart") run.restart();
  if (what == "return" || what == "exit" || what == "quick") start_commit(run);
  if (what == "open-version") exit_with_an_open_version(run);
  if (what == "quick-9") start_commit(run, {0, 2, "job"}, 1h);
  if (what == "job-only") start_commit(run, {.job = "job"});
  if (what == "alone") start_commit(run, {0, 1});
  // The put must end before the deadline does, also on a slow machine.
  if (what.starts_with("failure")) start_commit(run, {0, 2, "job"}, 10s);
  if (what.starts_with("failure") || what.starts_with("borrowed")) {
    std::ios::sync_with_stdio(false);
    std::cout << "iostream\n";
    std::puts("stdio");
  }
  if (what.starts_with("borrowed")) {
    static const auto words = noise();
    auto transaction = run.begin(1, {0, 2, "job"}, {.deadline = 1h});
    transaction.put_borrowed("key", words.data(), words.size() * 8);
    transaction.commit_async();
  }
  if (what == "quick-failure") {
    auto transaction = run.begin(1);
    for (int i = 0; i < 2; ++i) transaction.put("twice", name);
    transaction.commit_async();
  }
  if (what.starts_with("quick")) std::quick_exit(what.ends_with("9") ? 9 : 0);
  if (what.ends_with("exit")) {
    static const cairn::Run* const kept = new cairn::Run(run);  // Reachable, and never destroyed.
    std::exit(kept->name().empty() ? 1 : 0);
  }
  return what.ends_with("9") ? 9 : 0;
}

}  // namespace

// A forked child keeps the parent's objects on purpose.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __lsan_is_turned_off() { return forked ? 1 : 0; }

int main(int argc, char** argv) try {
  return argc == 3 ? act(argv[1], argv[2]) : 2;
} catch (const cairn::Invalid& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
