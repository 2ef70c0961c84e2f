// A job's hold on its archive, from before its nodes start until after they have ended.
#pragma once

#include <thread>

#include "archive/counter.hpp"

namespace cairn::cli::job {

struct Terms {
  std::string holder;  ///< See JobConfig.
  bool brief = false;  ///< It is for one command between jobs, so others wait for it.
  bool accepts_loss = false;
  bool even_if_paused = false;
  Millis wait{0};  ///< For another job to end.
  Millis timeout{0};
};

class Claim {
 public:
  /// Throws Refused if the archive is a site's, if another job has it, or for a loss that is not accepted.
  Claim(const ArchiveConfig& place, const Terms& terms, const std::stop_token& stop);
  /// Releases the archive, unless a buffer may still be serving from it.
  ~Claim();

  JobConfig job() const { return {counter_.incarnation, counter_.name, counter_.note}; }
  bool is_first() const { return is_first_; }  ///< To serve from the archive.
  /// Whether the last job did not end cleanly.
  bool follows_loss() const { return follows_loss_; }

  bool archive_answers() const;

  void nodes_start() { may_serve_ = true; }
  /// The buffer holds the archive by itself from now on.
  void buffer_serves() { renewer_ = {}; }
  void buffer_closed() { may_serve_ = false; }

 private:
  void take(const Terms& terms, const archive::Patience& patience);
  void refuse_site(const archive::Patience& patience);
  void judge(const Terms& terms, const archive::Patience& patience);
  bool await_end(const Terms& terms, Instant began, const archive::Patience& patience);

  const ArchiveConfig place_;
  const std::unique_ptr<archive::Archive> archive_;
  archive::Counter counter_;
  bool is_first_ = false;
  bool follows_loss_ = false;
  bool may_serve_ = false;
  std::jthread renewer_;
};

}  // namespace cairn::cli::job
