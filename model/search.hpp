// An explicit-state search: visits every state that a model can reach, and checks each.
//
// A model has a plain `State`, and:
//   State start() const
//   void steps(const State&, Successors<State>&) const
//   const char* broken(const State&) const       the property that does not hold, or null
//   uint64_t fingerprint(const State&) const     equal for states that differ only by a symmetry
//   std::string describe(const Step&, const State& after) const
//
// Only fingerprints are stored. Among n states, two share one with a chance of about n * n / 2^65.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <cstring>
#include <deque>
#include <iostream>
#include <map>
#include <mutex>
#include <span>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <type_traits>
#include <unordered_map>
#include <vector>

// A model lists its rules once, in a macro. These make an enum and a string of names from the list.
#define RULE_ENUMERATOR(name) name,
#define RULE_NAME(name) #name " "

namespace model {

inline std::vector<std::string> split(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream in(text + separator);
  for (std::string part; std::getline(in, part, separator);) parts.push_back(part);
  return parts;
}

// Arguments of the form NAME=VALUE. One that nothing reads is an error, so that a typing slip checks nothing
// less.
class Settings {
 public:
  explicit Settings(std::span<char*> arguments) {
    for (const char* argument : arguments) {
      const auto parts = split(argument, '=');
      values_[parts.at(0)] = parts.at(1);
    }
  }

  std::string text(const std::string& name, const std::string& otherwise) {
    const auto found = values_.extract(name);
    return found ? found.mapped() : otherwise;
  }
  int number(const std::string& name, int otherwise) {
    return std::stoi(text(name, std::to_string(otherwise)));
  }

  // The place of the value among `choices`, of which the first is the default.
  int choice(const std::string& name, const std::string& choices) {
    const auto all = split(choices, ' ');
    return place(text(name, all[0]), all);
  }

  // A bit for each of `rules` that WITHOUT=a+b names.
  uint64_t removed(const std::string& rules) {
    uint64_t bits = 0;
    for (const auto& name : split(text("WITHOUT", ""), '+')) {
      if (!name.empty()) bits |= uint64_t{1} << place(name, split(rules, ' '));
    }
    return bits;
  }

  void expect_all_read() const {
    if (!values_.empty()) throw std::invalid_argument("unknown setting " + values_.begin()->first);
  }

 private:
  static int place(const std::string& value, const std::vector<std::string>& all) {
    const auto found = std::ranges::find(all, value);
    if (found == all.end()) throw std::invalid_argument("unknown value " + value);
    return static_cast<int>(found - all.begin());
  }

  std::map<std::string, std::string> values_;
};

inline uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93;
  return x ^ (x >> 32);
}

template <class T>
uint64_t hash_bytes(const T& value, uint64_t seed) {
  static_assert(std::has_unique_object_representations_v<T>);
  uint64_t words[(sizeof(T) + 7) / 8] = {};
  std::memcpy(words, &value, sizeof(T));
  uint64_t sum = 0;
  uint64_t salt = mix(seed + 1);
  for (const uint64_t word : words) sum += mix(word + (salt += 0x9e3779b97f4a7c15));
  return mix(sum);
}

struct Step {
  const char* name;
  int ballot = -1;
  unsigned nodes = 0;
  int state = 0;
};

template <class State>
class Successors {
 public:
  // Adds a copy of `from` for the caller to change. The reference lasts until the next call.
  State& add(const State& from, const Step& step) {
    steps.push_back(step);
    return states.emplace_back(from);
  }
  void clear() {
    steps.clear();
    states.clear();
  }

  std::vector<Step> steps;
  std::vector<State> states;
};

template <class Model>
class Search {
  using State = typename Model::State;
  using Batch = std::vector<State>;

 public:
  // THREADS; TABLE, the log2 of the table's size; TRACE=1 searches breadth first and prints a shortest way to
  // the error.
  Search(const Model& model, Settings& settings)
      : model_(model),
        trace_(settings.number("TRACE", 0) != 0),
        threads_(settings.number("THREADS", 1)),
        seen_(size_t{1} << settings.number("TABLE", 24)) {
    settings.expect_all_read();
  }

  // Prints the number of states, then the broken property, "holds" after a complete search, or "table_full".
  void run() {
    const State start = model_.start();
    insert(model_.fingerprint(start));
    queue_.push_back({start});
    {
      std::vector<std::jthread> workers(trace_ ? 1 : threads_);
      for (auto& worker : workers) worker = std::jthread([this] { work(); });
    }
    if (trace_ && failed_at_ != 0) print_trace();
    std::cout << count_ << " states, stored\n" << (result_ ? result_ : "holds") << '\n';
  }

 private:
  static constexpr size_t kBatch = 256;

  bool insert(uint64_t fingerprint) {
    for (size_t i = fingerprint;; ++i) {
      auto& slot = seen_[i & (seen_.size() - 1)];
      uint64_t found = slot.load(std::memory_order_relaxed);
      if (found == 0 && slot.compare_exchange_strong(found, fingerprint, std::memory_order_relaxed))
        return true;
      if (found == fingerprint) return false;
    }
  }

  void work() {
    Successors<State> next;
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [&] { return result_ || !queue_.empty() || busy_ == 0; });
      if (result_ || queue_.empty()) return;
      const Batch batch = std::move(trace_ ? queue_.front() : queue_.back());
      trace_ ? queue_.pop_front() : queue_.pop_back();
      ++busy_;
      lock.unlock();

      std::vector<Batch> found;
      const State* failed = nullptr;
      for (const State& state : batch) {
        if (model_.broken(state)) {
          failed = &state;
          break;
        }
        expand(state, next, found);
      }

      lock.lock();
      --busy_;
      for (Batch& more : found) {
        count_ += more.size();
        queue_.push_back(std::move(more));
      }
      if (failed) {
        result_ = model_.broken(*failed);
        failed_at_ = model_.fingerprint(*failed);
      } else if (count_ > seen_.size() / 8 * 7) {
        result_ = "table_full";
      }
      changed_.notify_all();
    }
  }

  void expand(const State& state, Successors<State>& next, std::vector<Batch>& found) {
    thread_local std::vector<uint64_t> prints;
    next.clear();
    prints.clear();
    model_.steps(state, next);
    for (const State& after : next.states) {
      prints.push_back(model_.fingerprint(after));
      __builtin_prefetch(&seen_[prints.back() & (seen_.size() - 1)]);
    }
    for (size_t i = 0; i < prints.size(); ++i) {
      if (!insert(prints[i])) continue;
      if (trace_) parents_[prints[i]] = model_.fingerprint(state);
      if (found.empty() || found.back().size() == kBatch) found.emplace_back().reserve(kBatch);
      found.back().push_back(next.states[i]);
    }
  }

  void print_trace() const {
    std::deque<uint64_t> path;
    for (uint64_t at = failed_at_; parents_.contains(at); at = parents_.at(at)) path.push_front(at);
    State state = model_.start();
    std::cout << model_.describe({"start"}, state) << '\n';
    for (const uint64_t wanted : path) {
      Successors<State> next;
      model_.steps(state, next);
      size_t i = 0;
      while (model_.fingerprint(next.states.at(i)) != wanted) ++i;
      state = next.states[i];
      std::cout << model_.describe(next.steps[i], state) << '\n';
    }
  }

  const Model& model_;
  const bool trace_;
  const int threads_;
  std::vector<std::atomic<uint64_t>> seen_;
  std::unordered_map<uint64_t, uint64_t> parents_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Batch> queue_;
  int busy_ = 0;
  uint64_t count_ = 1;
  const char* result_ = nullptr;
  uint64_t failed_at_ = 0;
};

template <class Model>
int search_main(int argc, char** argv) {
  try {
    Settings settings({argv + 1, argv + argc});
    const Model model(settings);
    Search<Model>(model, settings).run();
    return 0;
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
  }
}

}  // namespace model
