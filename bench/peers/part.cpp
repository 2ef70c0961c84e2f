#include "part.hpp"

#include <algorithm>

#include "base/result.hpp"

namespace cairn::peers {
namespace {

constexpr VersionId version = 1;

}  // namespace

Part::Part(const cli::bench::Workload& workload, std::uint32_t rank)
    : workload_(workload), rank_(rank), share_(workload.share(cli::bench::Role::writer, rank, rank + 1)) {
  if (share_.first == share_.end)
    fail(Errc::invalid, "the version is too small to give rank {} a block", rank);
  for (auto block = share_.first; block < share_.end; ++block) {
    list_ += fmt::format("{} {}\n", workload.key(block), workload.form(block).size);
  }
  memory_ = Buffer::allocate(workload.bytes(share_) + list_.size());
  for (auto block = share_.first; block < share_.end; ++block) {
    const auto& form = workload.form(block);
    blocks_.push_back({workload.key(block), form.layout,
                       packed().subspan(workload.bytes({share_.first, block}), form.size)});
  }
  std::ranges::copy(bytes_of(list_), list().begin());
}

void Part::fill() {
  for (std::size_t i = 0; i < blocks_.size(); ++i)
    workload_.fill(version, share_.first + i, 0, blocks_[i].bytes);
}

void Part::erase(bool with_list) {
  std::ranges::fill(with_list ? packed() : packed().first(workload_.bytes(share_)), std::byte{0});
}

void Part::check() const {
  cli::bench::Tally tally;
  for (std::size_t i = 0; i < blocks_.size(); ++i) {
    workload_.check(version, share_.first + i, 0, blocks_[i].bytes, tally);
  }
  if (tally.wrong_bytes > 0) {
    fail(Errc::corrupt, "{} bytes are wrong, from {}", tally.wrong_bytes, tally.first_wrong);
  }
  if (text_of(list()) != list_) fail(Errc::corrupt, "the list of rank {}'s keys is wrong", rank_);
}

}  // namespace cairn::peers
