// borrow_probe RUN: saves versions from borrowed memory, as the lines of its input say. It answers each line.
//
//   lend     begins the next version, and lends it fresh pages; `lend little` so few that they wait for the
//   commit change   overwrites them, which a program must not do start    starts the commit wait     waits
//   for it, and makes them unreadable at once drop     destroys its handles, and makes them unreadable at
//   once throw    the same, by an exception that it catches check    reads that version back
#include <sys/mman.h>
#include <cairn/cairn.hpp>

#include <algorithm>
#include <iostream>
#include <random>

namespace {

// Less than one segment among seven nodes, so that no shard leaves before the commit.
constexpr std::size_t bytes = std::size_t{2} << 20;

std::vector<std::uint64_t> noise(std::uint64_t seed) {
  std::vector<std::uint64_t> words(bytes / 8);
  std::ranges::generate(words, std::mt19937_64(seed));
  return words;
}

class Probe {
 public:
  explicit Probe(const char* run) : run_(cairn::Store::connect().run(run)) {}

  std::string obey(const std::string& order) {
    if (order.starts_with("lend")) {
      pages_ = static_cast<std::uint64_t*>(
          mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
      std::ranges::copy(noise(++version_), pages_);
      transaction_ = run_.begin(version_);
      transaction_->put_borrowed("data", pages_, order == "lend" ? bytes : 8000);
    } else if (order == "start") {
      commit_ = transaction_.value().commit_async();
    } else if (order == "change") {
      std::ranges::copy(noise(0), pages_);
    } else if (order == "wait") {
      commit_.value().wait();
      mprotect(pages_, bytes, PROT_NONE);  // Unmapped, their addresses would soon be in use again.
    } else if (order == "drop") {
      commit_.reset();
      transaction_.reset();
      mprotect(pages_, bytes, PROT_NONE);
    } else if (order == "throw") {
      try {
        transaction_.reset();
        const auto last = std::exchange(commit_, {});
        throw std::domain_error("the step did not converge");
      } catch (const std::domain_error&) {
        mprotect(pages_, bytes, PROT_NONE);
      }
    } else {
      std::vector<std::uint64_t> words(bytes / 8);
      run_.open(version_).get("data", 0, words.data(), bytes);
      if (words != noise(version_)) return "wrong";
    }
    return "done";
  }

 private:
  cairn::Run run_;
  cairn::VersionId version_ = run_.newest().value_or(0);
  std::uint64_t* pages_ = nullptr;
  std::optional<cairn::Transaction> transaction_;
  std::optional<cairn::Commit> commit_;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) return 2;
  Probe probe(argv[1]);
  for (std::string order; std::getline(std::cin, order);)
    std::cout << probe.obey(order) << '\n' << std::flush;
  return 0;
} catch (const cairn::Error& error) {
  std::cout << error.what() << '\n';
  return 1;
}
