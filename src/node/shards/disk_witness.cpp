#include "node/shards/disk_witness.hpp"

#include <fcntl.h>

#include "base/serial.hpp"

namespace cairn::node {
namespace {

namespace fs = std::filesystem;

fs::path count_file(const fs::path& folder) { return folder / "count"; }

std::string text_of(std::uint64_t count) { return fmt::format("{:016x}", count); }

}  // namespace

DiskWitness::DiskWitness(catalog::WitnessFile memory, std::vector<fs::path> shard_folders)
    : memory_(std::move(memory)), folders_(std::move(shard_folders)) {
  if (memory_.kept()) known_ = serial::decode<Known>(*memory_.kept());
  // The last life may have ended between the disks and the memory.
  const auto is_current = [this](const fs::path& folder) {
    auto count = attempt([&] { return read_file(count_file(folder)); });
    return count.ok() &&
           (count.value() == text_of(known_.count) || count.value() == text_of(known_.count + 1));
  };
  if (known_.disks == folders_.size() && std::ranges::all_of(folders_, is_current)) return;
  known_ = {random_u64(), folders_.size()};
  note_emptied();
}

Millis DiskWitness::emptied() const {
  const std::lock_guard lock(mutex_);
  return known_.emptied;
}

void DiskWitness::note_emptied() {
  const std::lock_guard lock(mutex_);
  known_.emptied = std::chrono::floor<Millis>(std::chrono::system_clock::now().time_since_epoch());
  memory_.keep(serial::encode(known_));
}

// Nothing is synced, as the counts are compared only while one kernel runs. A disk that misses one is not
// current at the next start.
void DiskWitness::raise() {
  const std::string next = text_of(known_.count + 1);
  for (const fs::path& folder : folders_)
    (void)attempt([&] { write_at(open_file(count_file(folder), O_WRONLY | O_CREAT), bytes_of(next), 0); });
  const std::lock_guard lock(mutex_);
  ++known_.count;
  memory_.keep(serial::encode(known_));
}

}  // namespace cairn::node
