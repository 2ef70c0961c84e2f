// The commit that may still be under way while the program computes.
#pragma once

#include <cairn/cairn.hpp>

#include <mutex>

namespace cairn::posix {

class LastCommit {
 public:
  void start(Transaction& transaction);
  /// Throws if it fails. This alone needs no lock on the job, which a thread in a meeting may hold for ever
  /// while another ends the program.
  void wait();
  /// Throws if it has failed by now.
  void check();

 private:
  std::optional<Commit> under_way();

  std::mutex mutex_;
  std::optional<Commit> commit_;
};

}  // namespace cairn::posix
