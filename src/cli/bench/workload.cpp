#include "cli/bench/workload.hpp"

#include <array>
#include <cstring>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace cairn::cli::bench {

Workload::Workload(const Plan& plan)
    : plan_(plan),
      source_(plan.data == "random"  ? random_source(plan)
              : plan.data == "field" ? field_source(plan)
                                     : npy_source(plan)),
      starts_{0},
      bytes_(plan.bytes) {
  const auto& forms = source_->forms();
  for (const Form& form : forms) starts_.push_back(starts_.back() + form.size);
  blocks_ = block_from(bytes_);
  last_ = forms[(blocks_ - 1) % forms.size()];
  const std::uint64_t left = bytes_ - position(blocks_ - 1);
  if (left < last_.size) last_ = {left - left % size_of(last_.layout.type), {last_.layout.type, {}}};
  bytes_ -= left - last_.size;
}

std::string Workload::key(std::uint64_t block) {
  constexpr const char* variables[] = {"density", "energy", "momentum", "pressure"};
  return fmt::format("box/{:09}/{}", block / 4, variables[block % 4]);
}

const Form& Workload::form(std::uint64_t block) const {
  const auto& forms = source_->forms();
  return block + 1 == blocks_ ? last_ : forms[block % forms.size()];
}

std::uint64_t Workload::position(std::uint64_t block) const {
  const std::size_t forms = starts_.size() - 1;
  return std::min(bytes_, block / forms * starts_.back() + starts_[block % forms]);
}

std::uint64_t Workload::block_from(std::uint64_t position) const {
  const auto form = std::ranges::lower_bound(starts_, position % starts_.back()) - starts_.begin();
  return position / starts_.back() * (starts_.size() - 1) + form;
}

std::uint64_t Workload::weight(Role role, std::uint32_t rank) const {
  if (role != Role::writer) return 1;
  // The empty ranks are evenly spaced, and the last rank is one of them.
  const auto empty_below = [&](std::uint64_t count) { return count * plan_.empty_ranks / plan_.ranks; };
  if (empty_below(rank + 1) > empty_below(rank)) return 0;
  if (rank == 0) return std::uint64_t{100} * plan_.heavy_rank;
  // The seed plays no part, so that runs can be compared.
  return 100 - plan_.uneven_percent + mix(rank) % (2 * plan_.uneven_percent + 1);
}

Share Workload::share(Role role, std::uint32_t first, std::uint32_t end) const {
  std::uint64_t below_first = 0;
  std::uint64_t below_end = 0;
  std::uint64_t total = 0;
  for (std::uint32_t rank = 0; rank < count_of(role, plan_); ++rank) {
    total += weight(role, rank);
    if (rank < first) below_first = total;
    if (rank < end) below_end = total;
  }
  const auto boundary = [&](std::uint64_t below) {
    return below == total ? blocks_
                          : block_from(static_cast<std::uint64_t>(__uint128_t{bytes_} * below / total));
  };
  return {boundary(below_first), boundary(below_end)};
}

void Workload::fill(VersionId version, std::uint64_t block, std::uint64_t offset, ByteSpan out) const {
  source_->fill(block % source_->forms().size(), mix(plan_.seed + block) + version, offset, out);
}

void Workload::check(VersionId version, std::uint64_t block, std::uint64_t offset, ByteView got,
                     Tally& tally) const {
  tally.checked_bytes += got.size();
  std::array<std::byte, 16 * KiB> right;
  for (std::size_t at = 0; at < got.size(); at += right.size()) {
    const std::size_t size = std::min(right.size(), got.size() - at);
    fill(version, block, offset + at, {right.data(), size});
    if (std::memcmp(right.data(), &got[at], size) == 0) continue;
    for (std::size_t i = 0; i < size; ++i) {
      if (right[i] == got[at + i] || tally.wrong_bytes++ > 0) continue;
      tally.first_wrong = fmt::format("byte {} of {} in version {}", offset + at + i, key(block), version);
    }
  }
}

}  // namespace cairn::cli::bench
