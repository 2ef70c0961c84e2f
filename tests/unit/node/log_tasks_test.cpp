#include "node/log_tasks.hpp"

#include <gmock/gmock.h>

#include "archive/incarnations.hpp"
#include "archive/names.hpp"
#include "unit/commit/samples.hpp"

namespace cairn::node {
namespace {

using archive::log_name;
using archive::Patience;

/// Objects in memory. Safe on many threads.
class MemoryArchive final : public archive::Archive {
 public:
  void put_stream(const std::string& name, const archive::Content& content, const Patience&) override {
    const std::lock_guard lock(mutex_);
    objects_[name].assign(text_of(content.open()()));
  }
  std::string create(const std::string& name, const std::string& bytes, const Patience&) override {
    if (const auto pause = std::exchange(before_create, {})) pause();
    const std::lock_guard lock(mutex_);
    return objects_.try_emplace(name, bytes).first->second;
  }
  std::optional<std::string> get(const std::string& name, const Patience&) override {
    const std::lock_guard lock(mutex_);
    return objects_.contains(name) ? std::optional(objects_.at(name)) : std::nullopt;
  }
  std::optional<Buffer> get_range(const std::string&, std::uint64_t, std::size_t, const Patience&) override {
    fail(Errc::invalid, "the log is read whole");
  }
  std::optional<std::uint64_t> size_of(const std::string& name, const Patience& patience) override {
    const auto bytes = get(name, patience);
    return bytes ? std::optional(bytes->size()) : std::nullopt;
  }
  std::vector<std::string> list(const std::string& prefix, const Patience&) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    for (const auto& [name, bytes] : objects_) {
      if (name.starts_with(prefix)) names.push_back(name);
    }
    return names;
  }
  std::vector<std::string> list_folders(const std::string&, const Patience&) override { return {}; }
  void remove(const std::string& name, const Patience&) override {
    const std::lock_guard lock(mutex_);
    objects_.erase(name);
  }

  std::function<void()> before_create;  ///< Is called once.

 private:
  std::mutex mutex_;
  std::map<std::string, std::string> objects_;
};

class Publishing : public testing::Test {
 protected:
  Publishing() {
    archive::initialise_log(store, {});
    enter(1, 1);
  }

  static commit::LogPayload payload_of(Incarnation incarnation) { return {100 + incarnation}; }
  void enter(Incarnation incarnation, std::uint64_t position) {
    archive::append_log(store, position, {incarnation, commit::encode_stored(payload_of(incarnation))}, {});
  }
  commit::TaskResult append(Incarnation incarnation, std::uint64_t position) {
    commit::LogPayload payload = payload_of(incarnation);
    payload.records = {commit::sample_record()};
    payload.records[0].version = position;
    return publish(store, {incarnation, position, payload}, {});
  }
  void supersede_and_purge() {
    enter(2, 2);
    append(2, 3);
    store.remove(log_name(2), {});
  }

  MemoryArchive store;
};

TEST_F(Publishing, ASupersededClusterLeavesAPurgedPositionAlone) {
  supersede_and_purge();
  EXPECT_TRUE(audit(store, {1, 0, 2}, {}).lacks_head);
  EXPECT_TRUE(append(1, 2).superseded);
  // Older releases wrote no heads.
  for (const Incarnation incarnation : {1, 2}) store.remove(archive::head_name(incarnation), {});
  EXPECT_TRUE(append(1, 2).superseded);
  EXPECT_FALSE(store.get(log_name(2), {}));
}

TEST_F(Publishing, AnAppendThatWasPausedUntilAfterAPurgeIsNotAcknowledged) {
  store.before_create = [this] { supersede_and_purge(); };
  EXPECT_TRUE(append(1, 2).superseded);
}

TEST_F(Publishing, ACatalogThatIsBehindMeetsTheEntriesAfterAPurgedOne) {
  for (const int position : {2, 3}) append(1, position);
  store.remove(log_name(2), {});
  const commit::TaskResult result = append(1, 2);
  ASSERT_EQ(result.met.size(), 1U);
  EXPECT_EQ(result.met[0].version, 3U);
  EXPECT_EQ(result.position, 5U);
}

TEST_F(Publishing, AReservationIsAsYoungAsTheLastEntry) {
  ASSERT_EQ(archive::reserve_incarnation(store, 0, {}), 2U);
  const auto old = store.list("", {});
  append(1, 2);
  for (const std::string& name : old) {
    if (name != archive::head_name(1)) store.remove(name, {});
  }
  EXPECT_EQ(archive::reserve_incarnation(store, 0, {}), 3U);
}

TEST_F(Publishing, AnotherClustersArchiveOrAnEmptyOneIsLeftAlone) {
  EXPECT_TRUE(publish(store, {1, 9, {.founding = 999}}, {}).superseded);
  EXPECT_THROW(append(2, 9), Refused);
  for (const std::string& name : store.list("", {})) store.remove(name, {});
  EXPECT_THROW(append(1, 9), Refused);
  EXPECT_THAT(store.list("", {}), testing::IsEmpty());
}

}  // namespace
}  // namespace cairn::node
