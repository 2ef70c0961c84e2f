// What archive.hpp and log.hpp promise, checked against every kind of archive.
#include <gmock/gmock.h>

#include <future>

#include "archive/log.hpp"
#include "archive/names.hpp"
#include "base/result.hpp"
#include "servers.hpp"

namespace cairn::archive::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Kind {
  const char* name;
  std::function<std::unique_ptr<Site>()> make;
};

void PrintTo(const Kind& kind, std::ostream* out) { *out << kind.name; }

Kind service_with(const char* name, const Words& faults) {
  return {name, [faults] {
            auto service = std::make_unique<ObjectService>();
            service->fault(faults);
            return service;
          }};
}

/// Calls `work` with each number below `count`, on `threads` threads.
void in_parallel(int threads, int count, const std::function<void(int)>& work) {
  std::atomic<int> next = 0;
  std::vector<std::future<void>> running(threads);
  for (auto& thread : running) {
    thread = std::async(std::launch::async, [&] {
      for (int i = next++; i < count; i = next++) work(i);
    });
  }
  for (auto& thread : running) thread.get();
}

class Conformance : public testing::TestWithParam<Kind> {
 protected:
  void SetUp() override {
    site = GetParam().make();
    archive = open(site->config);
    ASSERT_TRUE(initialise_log(*archive, patient));
  }

  std::string range(const std::string& name, std::uint64_t offset, std::size_t length) {
    return std::string(text_of(archive->get_range(name, offset, length, patient).value()));
  }

  std::unique_ptr<Site> site;
  std::unique_ptr<Archive> archive;
};

TEST_P(Conformance, FillsAdjacentRangesInTurnWithTheMemoryOfOne) {
  const std::string bytes = random_text(3 * MiB);
  archive->put("a", one_part(bytes), patient);
  const Buffer memory = Buffer::allocate(2 * MiB);
  std::string got;
  std::vector<Range> ranges;
  for (std::uint64_t offset = 5; const std::size_t length : {MiB + 1, std::size_t{1}, std::size_t{7}, MiB}) {
    const ByteSpan place = memory.span().first(length);
    ranges.push_back({offset, length, [place] { return place; }, [&got, place] { got += text_of(place); }});
    offset += length;
  }
  EXPECT_TRUE(archive->read_ranges("a", ranges, patient));
  EXPECT_TRUE(got == bytes.substr(5, 2 * MiB + 9));
  EXPECT_FALSE(archive->read_ranges("b", ranges, patient));
  archive->put("short", one_part(bytes.substr(0, 2 * MiB)), patient);
  EXPECT_THROW(archive->read_ranges("short", ranges, patient), Corrupt);
}

TEST_P(Conformance, StoresALargePackFromUnevenParts) {
  const std::string bytes = random_text(64 * MiB);
  const Buffer whole = Buffer::copy_of(bytes_of(bytes));
  const std::uint64_t written = archive->counters.bytes_written;
  archive->put("data/00000000000000ab/0",
               {Buffer(), whole.slice(0, 1), Buffer(), whole.slice(1, 5 * MiB),
                whole.slice(1 + 5 * MiB, bytes.size() - 1 - 5 * MiB), Buffer()},
               patient);
  EXPECT_EQ(archive->counters.bytes_written - written, bytes.size());
  EXPECT_EQ(archive->size_of("data/00000000000000ab/0", patient), bytes.size());
  EXPECT_TRUE(open(site->config)->get("data/00000000000000ab/0", patient) == bytes);
}

TEST_P(Conformance, StoresStreamsOfAnySizeOnceTheServerIsChecked) {
  archive->check_server(patient);
  for (const std::size_t size : {0, 1, 1 << 20, 2'500'000}) {
    const std::string bytes = random_text(size);
    archive->put_stream("a", content_of(one_part(bytes)), patient);
    EXPECT_TRUE(archive->get("a", patient) == bytes);
  }
}

TEST_P(Conformance, SurelyHoldsWhatWasStoredBeforeAndAfterTheServersCheck) {
  archive->put("signed", one_part("bytes"), patient);
  archive->check_server(patient);
  archive->put("streamed", one_part("bytes"), patient);
  for (const char* name : {"signed", "streamed"}) {
    // A proxy's 404 rightly leaves it unsure.
    int tries = GetParam().name == std::string_view("FlakyService") ? 20 : 1;
    while (tries > 0 && !open(site->config)->surely_holds(name, 5, patient)) --tries;
    EXPECT_GT(tries, 0) << name;
  }
}

TEST_P(Conformance, ReadsExactRangesAndCallsAShortObjectCorrupt) {
  const std::string bytes = random_text(MiB + 3);
  archive->put("a", one_part(bytes), patient);
  const std::pair<std::size_t, std::size_t> ranges[] = {
      {0, 1}, {0, bytes.size()}, {700'001, 300'000}, {bytes.size() - 1, 1}, {5, 0}, {bytes.size(), 0}};
  for (const auto& [offset, length] : ranges) {
    EXPECT_TRUE(range("a", offset, length) == bytes.substr(offset, length)) << offset << "+" << length;
  }
  EXPECT_THROW(range("a", bytes.size() - 1, 2), Corrupt);
  EXPECT_THROW(range("a", bytes.size(), 1), Corrupt);
  EXPECT_THROW(range("a", bytes.size() + 1, 0), Corrupt);
  EXPECT_THROW(range("a", UINT64_MAX, 2), Corrupt);
}

TEST_P(Conformance, EmptyDiffersFromAbsent) {
  archive->put("folder/empty", {}, patient);
  EXPECT_EQ(archive->get("folder/empty", patient), "");
  EXPECT_EQ(archive->size_of("folder/empty", patient), 0U);
  EXPECT_THROW(range("folder/empty", 0, 1), Corrupt);
  for (const char* name : {"absent", "folder", "folder/absent", "folder/empty/below"}) {
    EXPECT_FALSE(archive->get(name, patient)) << name;
    EXPECT_FALSE(archive->size_of(name, patient)) << name;
    EXPECT_FALSE(archive->get_range(name, 0, 1, patient)) << name;
    EXPECT_FALSE(archive->get_range(name, 0, 0, patient)) << name;
  }
}

TEST_P(Conformance, AnObjectMayLookLikeAnError) {
  const std::string text = "<Error><Code>NoSuchKey</Code></Error>";
  archive->put("a", one_part(text), patient);
  EXPECT_EQ(archive->get("a", patient), text);
}

TEST_P(Conformance, CreateKeepsTheFirstBytes) {
  EXPECT_EQ(archive->create("a", "first", patient), "first");
  EXPECT_EQ(archive->create("a", "second", patient), "first");
  EXPECT_EQ(archive->get("a", patient), "first");

  for (const char* name : {"b", "c", "d", "e"}) {
    std::vector<std::string> results(8);
    in_parallel(8, 8, [&](int i) { results[i] = archive->create(name, std::to_string(i), patient); });
    EXPECT_THAT(results, testing::Each(archive->get(name, patient).value()));
  }
}

TEST_P(Conformance, PutAndRemoveCanBeRepeated) {
  for (int i = 0; i < 2; ++i) archive->put("data/1/a", one_part("bytes"), patient);
  EXPECT_EQ(archive->get("data/1/a", patient), "bytes");
  for (int i = 0; i < 2; ++i) archive->remove("data/1/a", patient);
  EXPECT_FALSE(archive->get("data/1/a", patient));
  EXPECT_THAT(archive->list("data/", patient), IsEmpty());
}

TEST_P(Conformance, ListsByPrefixInOrder) {
  for (const char* name : {"data/b/1", "data/a/2", "data/a/10", "data/ab/1", "data/a-1", "database"}) {
    archive->put(name, one_part("x"), patient);
  }
  EXPECT_THAT(archive->list("data/a/", patient), ElementsAre("data/a/10", "data/a/2"));
  EXPECT_THAT(archive->list("data/a", patient),
              ElementsAre("data/a-1", "data/a/10", "data/a/2", "data/ab/1"));
  EXPECT_THAT(archive->list_after("", "data/ab/1", patient),
              ElementsAre("data/b/1", "database", log_name(0)));
  EXPECT_THAT(archive->list("nothing/", patient), IsEmpty());
  EXPECT_THAT(archive->list_folders("data/", patient), ElementsAre("data/a/", "data/ab/", "data/b/"));
  EXPECT_THAT(archive->list_folders("nothing/", patient), IsEmpty());
}

TEST_P(Conformance, ListsMoreThanOnePage) {
  std::vector<std::string> names(1010);
  in_parallel(32, static_cast<int>(names.size()), [&](int i) {
    names[i] = fmt::format("many/{:04}/x", i);
    archive->put(names[i], one_part("x"), patient);
  });
  EXPECT_EQ(archive->list("many/", patient), names);
  for (std::string& name : names) name.pop_back();
  EXPECT_EQ(archive->list_folders("many/", patient), names);
}

TEST_P(Conformance, RefusesBadNames) {
  for (const char* name : {"", "/a", "a/", "a//b", "../a", "a/./b", "A", "a b", "a?b", "a\n"}) {
    EXPECT_THROW(archive->put(name, {}, patient), Invalid) << name;
    EXPECT_THROW(archive->get(name, patient), Invalid) << name;
    EXPECT_THROW(archive->remove(name, patient), Invalid) << name;
  }
  EXPECT_THROW(archive->list("../", patient), Invalid);
}

TEST_P(Conformance, GivesEachRecoveryItsOwnIncarnation) {
  const auto reserve = [&] { return reserve_incarnation(*archive, 0, patient); };
  std::vector<std::future<Incarnation>> rivals(6);
  for (auto& rival : rivals) rival = std::async(std::launch::async, reserve);
  std::set<Incarnation> reserved;
  for (auto& rival : rivals) reserved.insert(rival.get());
  EXPECT_EQ(reserved.size(), rivals.size());
  EXPECT_GE(*reserved.begin(), 2U);
  EXPECT_GT(reserve(), *reserved.rbegin());
  EXPECT_EQ(reserve_incarnation(*archive, 1000, patient), 1001U);
  EXPECT_TRUE(awaits_first_cluster(*archive, patient));
}

TEST_P(Conformance, KeepsTheLog) {
  EXPECT_TRUE(awaits_first_cluster(*archive, patient));
  std::vector<LogEntry> entries = {{}};
  for (Incarnation i = 1; i < 15; ++i) {
    entries.push_back({i, random_text(i * 100)});
    ASSERT_EQ(append_log(*archive, i, entries[i], patient), entries[i]);
  }
  EXPECT_EQ(append_log(*archive, 3, {9, "late"}, patient), entries[3]);
  EXPECT_FALSE(awaits_first_cluster(*archive, patient));
  EXPECT_FALSE(initialise_log(*archive, patient));

  std::vector<LogEntry> seen;
  EXPECT_EQ(scan_log(*archive, 0, patient, [&](const LogEntry& entry) { seen.push_back(entry); }), 15U);
  EXPECT_EQ(seen, entries);
}

INSTANTIATE_TEST_SUITE_P(Archive, Conformance,
                         testing::Values(Kind{"Directory", [] { return std::make_unique<DirectorySite>(); }},
                                         service_with("Service", {"clear=1"}),
                                         service_with("FlakyService",
                                                      {"outage=0.03", "error=0.05", "error_in_200=0.05",
                                                       "proxy_404=0.05", "lost_reply=0.1", "lost_write=0.1",
                                                       "damage_upload=0.1", "short_body=0.15"}),
                                         service_with("LaxService", {"ignore_range=1", "ignore_checksum=1"}),
                                         service_with("RangesAs200", {"range_as_200=1"}),
                                         Kind{"Minio", [] { return std::make_unique<Minio>(false); }},
                                         Kind{"MinioWithTls", [] { return std::make_unique<Minio>(true); }}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cairn::archive::test
