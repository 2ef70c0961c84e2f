// The library on an archive alone, beside the cluster that writes it.
#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <future>
#include <thread>

#include "api.hpp"

namespace {

class Alone : public Api {
 protected:
  static cairn::Store open_archive() {
    const std::filesystem::path client = std::getenv("CAIRN_CONFIG");
    return cairn::Store::connect({.archive = client.parent_path() / "cluster.toml"});
  }

  /// The cell holds the ID. Version 1 alone puts the block "first".
  void write(cairn::VersionId id, std::optional<cairn::VersionId> base = {}) {
    auto tx = run.begin(id, {}, {.base = base});
    if (id == 1) tx.put("first", noise(0, MiB));
    tx.put("own", noise(id, 1000));
    const auto cell = static_cast<double>(id);
    tx.put_box("density", {{5, 5}, {1, 1}}, {&cell, cairn::Type::f64});
    tx.commit();
    ASSERT_TRUE(run.persist(id));
  }

  cairn::Run archived = open_archive().run(run_name());
};

TEST_F(Alone, BasesArraysAndHistoryAreReadFromManyThreads) {
  EXPECT_FALSE(archived.restart());
  for (cairn::VersionId id = 1; id <= 3; ++id) write(id, id > 1 ? std::optional(id - 1) : std::nullopt);

  std::vector<std::future<bool>> readers;
  for (cairn::VersionId id : {1, 2, 3, 3}) {
    readers.push_back(std::async(std::launch::async, [this, id] {
      const cairn::Version version = archived.open(id);
      return read_words(version, "first") == noise(0, MiB) && read_words(version, "own") == noise(id, 1000);
    }));
  }
  for (auto& reader : readers) EXPECT_TRUE(reader.get());
  std::vector<double> values;
  for (const cairn::Sample& sample : archived.history("density", {5, 5})) values.push_back(sample.value);
  EXPECT_THAT(values, testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(archived.restart().value().array("density").cell<double>({5, 5}), 3);
  EXPECT_EQ(archived.verify(3).segments, run.verify(3).segments);
  EXPECT_TRUE(archived.persist(3));
}

TEST_F(Alone, APruneShowsAndSparesWhatAnHeirUses) {
  write(1);
  write(2);
  write(3, 1);
  const cairn::Version overtaken = archived.open(2);
  ASSERT_THAT(run.prune({.keep_last = 1}).pruned, testing::ElementsAre(1, 2));

  // It can be read until the cluster has deleted it. A stream is not served from memory.
  const auto read_until_deleted = [&] {
    for (int tries = 0; tries < 1800; ++tries, std::this_thread::sleep_for(100ms))
      overtaken.stream("own", 0, {}, [](const void*, std::size_t) {});
  };
  EXPECT_THAT(read_until_deleted, testing::ThrowsMessage<cairn::NotFound>(testing::HasSubstr("pruned")));

  for (const cairn::Run& reader : {archived, open_archive().run(run_name())}) {
    EXPECT_THAT([&] { reader.open(2); },
                testing::ThrowsMessage<cairn::NotFound>(testing::HasSubstr("pruned")));
    EXPECT_TRUE(read_words(reader.open(3), "first") == noise(0, MiB));
    EXPECT_EQ(reader.verify(3).unreadable_segments, 0U);
    EXPECT_EQ(reader.history("density", {5, 5}).size(), 1U);
  }
}

TEST_F(Alone, WhatNeedsAClusterIsRefused) {
  write(1);
  const auto refused = testing::ThrowsMessage<cairn::Refused>(testing::HasSubstr("cluster"));
  EXPECT_THAT([&] { archived.begin(2); }, refused);
  EXPECT_THAT([&] { archived.restart({0, 2, "job"}); }, refused);
  EXPECT_THAT([&] { archived.prune({.keep_last = 1}); }, refused);
  EXPECT_THAT([&] { archived.set_retention(cairn::Retention{.keep_last = 1}); }, refused);
  EXPECT_THAT([&] { archived.advise(1); }, refused);
}

}  // namespace
