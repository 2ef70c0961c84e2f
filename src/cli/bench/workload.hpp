#pragma once

#include "cli/bench/source.hpp"

namespace cairn::cli::bench {

/// The blocks from `first` up to `end`.
struct Share {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

/// The blocks of a version, numbered from 0 and laid end to end. Every version has the same keys and forms.
/// It stores nothing for each block, so its memory does not grow with the job.
class Workload {
 public:
  /// Throws Invalid if the plan's data cannot be used.
  explicit Workload(const Plan& plan);

  std::uint64_t blocks() const { return blocks_; }
  /// Plan::bytes, rounded down to whole elements.
  std::uint64_t bytes() const { return bytes_; }

  static std::string key(std::uint64_t block);
  const Form& form(std::uint64_t block) const;
  /// How many bytes lie before the block, which may be the one past the last.
  std::uint64_t position(std::uint64_t block) const;
  std::uint64_t bytes(Share share) const { return position(share.end) - position(share.first); }

  /// The blocks of a writer's or loader's ranks from `first` up to `end`.
  Share share(Role role, std::uint32_t first, std::uint32_t end) const;
  /// Those that a process of this role holds beside its share.
  Share common(Role role) const {
    return {0, role == Role::loader ? std::min(block_from(plan_.common_bytes), blocks_) : 0};
  }

  void fill(VersionId version, std::uint64_t block, std::uint64_t offset, ByteSpan out) const;
  /// Compares `got` with what fill makes, and adds the result to the tally.
  void check(VersionId version, std::uint64_t block, std::uint64_t offset, ByteView got, Tally& tally) const;

 private:
  /// The first block that starts at or after the position.
  std::uint64_t block_from(std::uint64_t position) const;
  std::uint64_t weight(Role role, std::uint32_t rank) const;

  Plan plan_;
  std::unique_ptr<Source> source_;
  std::vector<std::uint64_t> starts_;  ///< Of each form within one round, then the round's size.
  std::uint64_t blocks_ = 0;
  std::uint64_t bytes_ = 0;
  Form last_;  ///< Cut short, to make the total come out.
};

}  // namespace cairn::cli::bench
