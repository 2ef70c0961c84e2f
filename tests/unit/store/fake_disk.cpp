#include "unit/store/fake_disk.hpp"

#include <algorithm>
#include <cerrno>

namespace cairn::store {
namespace {

constexpr std::size_t sector_bytes = 512;

void require_aligned(ByteView memory, std::uint64_t offset) {
  require((reinterpret_cast<std::uintptr_t>(memory.data()) | memory.size() | offset) % page_bytes == 0,
          "direct I/O moves whole pages");
}

}  // namespace

class FakeDisk::FakeHandle final : public Handle {
 public:
  FakeHandle(FakeDisk& disk, std::string name, std::shared_ptr<Node> node)
      : disk_(disk), name_(std::move(name)), node_(std::move(node)) {
    disk_.peak_handles_ = std::max(disk_.peak_handles_, ++disk_.handles_);
  }
  ~FakeHandle() override {
    const std::lock_guard lock(disk_.mutex_);
    --disk_.handles_;
  }

  std::uint64_t size() override {
    const std::lock_guard lock(disk_.mutex_);
    return node_->bytes.size();
  }

  std::size_t read(ByteSpan out, std::uint64_t offset) override {
    require_aligned(out, offset);
    disk_.check(Op::read, name_);
    const std::lock_guard lock(disk_.mutex_);
    const ByteView rest = ByteView(node_->bytes).subspan(std::min(offset, node_->bytes.size()));
    const ByteView found = rest.first(std::min(rest.size(), out.size()));
    std::ranges::copy(found, out.begin());
    disk_.bytes_read_ += found.size();
    return found.size();
  }

  void write(std::span<const ByteView> pieces, std::uint64_t offset) override {
    const int error = disk_.begin(Op::write, name_);
    const std::lock_guard lock(disk_.mutex_);
    for (const ByteView piece : pieces) {
      require_aligned(piece, offset);
      const std::uint64_t end = std::max(offset + piece.size(), node_->bytes.size());
      if (disk_.total_ + (end - node_->bytes.size()) > disk_.limit_) {
        throw DiskError(disk_.quota_ ? EDQUOT : ENOSPC, name_);
      }
      resize(end);
      std::ranges::copy(piece, node_->bytes.data() + offset);
      node_->doomed.erase(node_->doomed.lower_bound(offset),
                          node_->doomed.lower_bound(offset + piece.size()));
      offset += piece.size();
      if (error != 0) throw DiskError(error, name_);
    }
  }

  void truncate(std::uint64_t size) override {
    disk_.check(Op::truncate, name_);
    const std::lock_guard lock(disk_.mutex_);
    resize(size);
  }

  // It covers only what was written before it began.
  void sync() override {
    std::unique_lock lock(disk_.mutex_);
    // The lost pages leave the cache as well.
    for (const std::uint64_t at : std::exchange(node_->doomed, {})) {
      if (at < node_->bytes.size())
        std::fill_n(&node_->bytes[at], std::min(page_bytes, node_->bytes.size() - at), std::byte{0});
    }
    Bytes covered = node_->bytes;
    lock.unlock();
    const int error = disk_.begin(Op::sync, name_);
    lock.lock();
    if (error != 0) {
      for (std::uint64_t at = node_->durable.size(); at < node_->bytes.size(); at += page_bytes)
        node_->doomed.insert(at);
      throw DiskError(error, name_);
    }
    node_->durable = std::move(covered);
  }

 private:
  void resize(std::uint64_t size) {
    const auto linked = disk_.names_.find(name_);
    if (linked != disk_.names_.end() && linked->second == node_) disk_.total_ += size - node_->bytes.size();
    disk_.peak_ = std::max(disk_.peak_, disk_.total_);
    node_->bytes.resize(size);
  }

  FakeDisk& disk_;
  std::string name_;
  std::shared_ptr<Node> node_;
};

void FakeDisk::set_hook(Hook hook) {
  const std::lock_guard lock(mutex_);
  hook_ = std::move(hook);
}

void FakeDisk::set_limit(std::uint64_t bytes, bool quota) {
  const std::lock_guard lock(mutex_);
  limit_ = bytes;
  quota_ = quota;
}

std::shared_ptr<FakeDisk> FakeDisk::after_power_cut(std::mt19937_64& random) const {
  const std::uint64_t one_lost_in = std::uint64_t{2} << (random() % 7);
  return survivors([&] { return random() % one_lost_in != 0; });
}

std::shared_ptr<FakeDisk> FakeDisk::durable_part() const {
  return survivors([] { return false; });
}

std::shared_ptr<FakeDisk> FakeDisk::survivors(const std::function<bool()>& keeps) const {
  const std::lock_guard lock(mutex_);
  auto next = std::make_shared<FakeDisk>();
  Names all = names_;
  all.insert(durable_names_.begin(), durable_names_.end());
  for (const auto& [name, node] : all) {
    if (!(keeps() ? names_ : durable_names_).contains(name)) continue;
    Bytes bytes = node->durable;
    if (keeps()) bytes.resize(node->bytes.size());
    for (std::size_t at = 0; at < std::min(bytes.size(), node->bytes.size()); at += sector_bytes) {
      if (keeps()) std::copy_n(&node->bytes[at], sector_bytes, &bytes[at]);
    }
    next->total_ += bytes.size();
    next->names_[name] = std::make_shared<Node>(Node{bytes, bytes});
  }
  next->durable_names_ = next->names_;
  return next;
}

std::shared_ptr<FakeDisk> FakeDisk::after_crash() const {
  const std::lock_guard lock(mutex_);
  auto next = std::make_shared<FakeDisk>();
  std::map<const Node*, std::shared_ptr<Node>> copies;
  const auto copy_of = [&](const Node& node) {
    return copies.try_emplace(&node, std::make_shared<Node>(node)).first->second;
  };
  for (const auto& [name, node] : names_) next->names_[name] = copy_of(*node);
  for (const auto& [name, node] : durable_names_) next->durable_names_[name] = copy_of(*node);
  next->total_ = total_;
  return next;
}

void FakeDisk::edit(const std::string& name, const std::function<void(Bytes&)>& change) {
  const std::lock_guard lock(mutex_);
  Node& node = *names_.at(name);
  total_ -= node.bytes.size();
  change(node.bytes);
  total_ += node.bytes.size();
  node.durable = node.bytes;
}

std::vector<std::string> FakeDisk::names_ending(std::string_view suffix) {
  std::vector<std::string> names = list();
  std::erase_if(names, [&](const std::string& name) { return !name.ends_with(suffix); });
  return names;
}

std::uint64_t FakeDisk::total_bytes() const {
  const std::lock_guard lock(mutex_);
  return total_;
}

std::uint64_t FakeDisk::peak_bytes() const {
  const std::lock_guard lock(mutex_);
  return peak_;
}

int FakeDisk::peak_handles() const {
  const std::lock_guard lock(mutex_);
  return peak_handles_;
}

std::unique_ptr<Handle> FakeDisk::open(const std::string& name, Access access) {
  check(Op::open, name);
  const std::lock_guard lock(mutex_);
  if (!names_.contains(name)) {
    if (access != Access::create) throw DiskError(ENOENT, name);
    names_[name] = std::make_shared<Node>();
    ++stamp_;
  }
  return std::make_unique<FakeHandle>(*this, name, names_[name]);
}

void FakeDisk::remove(const std::string& name) {
  check(Op::remove, name);
  const std::lock_guard lock(mutex_);
  if (const auto removed = names_.extract(name)) total_ -= removed.mapped()->bytes.size();
  ++stamp_;
}

void FakeDisk::rename(const std::string& from, const std::string& to) {
  check(Op::rename, from);
  const std::lock_guard lock(mutex_);
  const auto renamed = names_.extract(from);
  if (!renamed) throw DiskError(ENOENT, from);
  names_[to] = renamed.mapped();
  ++stamp_;
}

std::vector<std::string> FakeDisk::list() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  names.reserve(names_.size());
  for (const auto& [name, node] : names_) names.push_back(name);
  return names;
}

void FakeDisk::sync_folder() {
  check(Op::sync_folder, "");
  const std::lock_guard lock(mutex_);
  durable_names_ = names_;
}

std::uint64_t FakeDisk::folder_stamp() {
  const std::lock_guard lock(mutex_);
  return stamp_;
}

std::uint64_t FakeDisk::free_bytes() {
  const std::lock_guard lock(mutex_);
  return quota_ ? std::uint64_t{1} << 60 : limit_ - std::min(limit_, total_);
}

int FakeDisk::begin(Op op, const std::string& name) {
  ++counts_[static_cast<std::size_t>(op)];
  std::unique_lock lock(mutex_);
  const Hook hook = hook_;
  lock.unlock();
  return hook ? hook(op, name) : 0;
}

void FakeDisk::check(Op op, const std::string& name) {
  if (const int error = begin(op, name)) throw DiskError(error, name);
}

}  // namespace cairn::store
