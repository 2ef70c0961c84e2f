// The S3 client against a server that misbehaves in one way at a time.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <future>

#include "archive/digest.hpp"
#include "archive/s3_bucket.hpp"
#include "base/crc32c.hpp"
#include "servers.hpp"

namespace cairn::archive::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

template <class Failure>
void expect_all_to_throw(Archive& archive, const Patience& patience) {
  EXPECT_THROW(archive.put("new", one_part("bytes"), patience), Failure);
  EXPECT_THROW(archive.create("new", "bytes", patience), Failure);
  EXPECT_THROW(archive.get("a", patience), Failure);
  EXPECT_THROW(archive.get_range("a", 0, 2, patience), Failure);
  EXPECT_THROW(archive.size_of("a", patience), Failure);
  EXPECT_THROW(archive.list("", patience), Failure);
  EXPECT_THROW(archive.remove("a", patience), Failure);
}

class S3 : public testing::Test {
 protected:
  void SetUp() override { archive->put("a", one_part("stored"), patient); }

  bool has_injected(const char* fault, int times = 1) {
    return eventually([&] { return service.stats()["injected"][fault] >= times; });
  }

  ObjectService service;
  std::unique_ptr<Archive> archive = open(service.config);
};

TEST_F(S3, NoFailureLooksLikeSuccessOrAbsence) {
  for (const char* fault : {"outage=1", "error=1", "error_in_200=1", "proxy_404=1", "lost_reply=1"}) {
    SCOPED_TRACE(fault);
    service.fault({"clear=1", fault});
    expect_all_to_throw<Unavailable>(*archive, {100ms});
  }
}

TEST_F(S3, ADeadOrFrozenServerIsUnavailable) {
  service.signal(SIGSTOP);
  expect_all_to_throw<Unavailable>(*archive, {100ms});
  service.stop(SIGKILL);
  expect_all_to_throw<Unavailable>(*archive, {100ms});
}

TEST_F(S3, ABodyThatIsAlwaysShortIsUnavailableNotCorrupt) {
  service.fault({"short_body=1"});
  EXPECT_THROW(archive->get("a", hasty), Unavailable);
  EXPECT_THROW(archive->get_range("a", 1, 4, hasty), Unavailable);
}

TEST_F(S3, AWriteThatWasAcknowledgedAndLostFails) {
  service.fault({"lost_write=1"});
  EXPECT_THROW(archive->put("b", one_part("bytes"), hasty), Unavailable);
  EXPECT_THROW(archive->create("b", "bytes", hasty), Unavailable);
}

TEST_F(S3, DamageOnTheWayIsNoticedEvenIfTheServerIgnoresTheCrc) {
  for (const char* checksums : {"ignore_checksum=0", "ignore_checksum=1"}) {
    service.fault({"damage_upload=1", checksums});
    EXPECT_THROW(archive->put("b", one_part("bytes"), hasty), Unavailable);
  }
  service.fault({"damage_upload=0"});
  archive->put("b", one_part("bytes"), patient);
  EXPECT_EQ(archive->get("b", patient), "bytes");
}

TEST_F(S3, NothingIsCreatedOnAServerThatFailsItsCheck) {
  for (const auto& [fault, words] :
       {std::pair("ignore_condition=1", "ignores If-None-Match"), std::pair("unmarked_range=1", "a range")}) {
    service.fault({"clear=1", fault});
    EXPECT_THAT([&] { archive->create("b", "bytes", patient); }, ThrowsMessage<Refused>(HasSubstr(words)));
    EXPECT_THAT(archive->list("", patient), testing::ElementsAre("a"));
  }
  service.fault({"clear=1"});
  EXPECT_EQ(archive->create("b", "bytes", patient), "bytes");
  EXPECT_THAT(archive->list("", patient), testing::ElementsAre("a", "b"));
}

TEST_F(S3, AnOperationOutlastsAnOutage) {
  service.fault({"outage=1"});
  auto put = std::async(std::launch::async, [&] { archive->put("b", one_part("bytes"), patient); });
  EXPECT_TRUE(has_injected("outage", 3));
  service.fault({"outage=0"});
  put.get();
  EXPECT_EQ(archive->get("b", patient), "bytes");
}

TEST_F(S3, AStopEndsEvenEndlessPatience) {
  service.fault({"latency_ms=3600000"});
  const int requests = service.stats()["requests"];
  std::stop_source stop;
  auto get = std::async(std::launch::async, [&] { archive->get("a", {Millis::max(), stop.get_token()}); });
  EXPECT_TRUE(eventually([&] { return service.stats()["requests"] > requests; }));
  stop.request_stop();
  EXPECT_THROW(get.get(), Unavailable);
}

TEST_F(S3, ASlowTransferThatMovesIsNotCut) {
  service.fault({"rate=1000000"});
  const std::string bytes = random_text(4'000'000);
  archive->put("b", one_part(bytes), {3s});
  EXPECT_TRUE(archive->get("b", {3s}) == bytes);
  EXPECT_EQ(service.stats()["puts"], 2);
}

/// Parts of 700 kB, so that they and the chunks end at different places.
struct CountedContent {
  Content content() {
    return {bytes.size(), [this] {
              ++passes;
              return [this, offset = std::size_t{0}]() mutable {
                if (offset > 0) before_later_parts();
                offset += 700'000;
                return Buffer::copy_of(bytes_of(bytes).subspan(offset - 700'000, 700'000));
              };
            }};
  }

  std::string bytes = random_text(2'100'000);
  int passes = 0;
  std::function<void()> before_later_parts = [] {};
};

TEST_F(S3, AStreamIsReadOnceOnlyIfTheServerChecksTrailers) {
  for (const auto& [fault, passes] : {std::pair{"clear=1", 1},
                                      {"reject_chunks=1", 2},
                                      {"ignore_checksum=1", 2},
                                      {"reject_checksum=1", 4}}) {
    SCOPED_TRACE(fault);
    service.fault({"clear=1", fault});
    archive = open(service.config);
    archive->check_server(patient);
    CountedContent source;
    archive->put_stream("b", source.content(), patient);
    EXPECT_EQ(source.passes, passes);
    EXPECT_TRUE(archive->get("b", patient) == source.bytes);
  }
}

TEST_F(S3, AServerThatFailsOnlyOnTrailersIsUsedWithoutThem) {
  archive->check_server(patient);
  service.fault({"fail_chunks=1"});
  archive->put("b", one_part("bytes"), {20s});
  archive = open(service.config);
  archive->check_server(patient);
  archive->put("c", one_part("bytes"), patient);
  EXPECT_LE(service.stats()["injected"]["fail_chunks"], 12);
}

TEST_F(S3, AnUploadThatWasStoredUncheckedIsNotJustUnavailable) {
  archive->check_server(patient);
  service.fault({"ignore_checksum=1", "damage_upload=1"});
  EXPECT_THROW(archive->put("b", one_part("bytes"), {3s}), Corrupt);
}

TEST_F(S3, AListingGoesOnFromTheLastKeyIfThereIsNoToken) {
  fs::create_directory(service.objects() / "many");
  for (int i = 0; i < 2500; ++i) std::ofstream(service.objects() / fmt::format("many/{:04}", i)) << i;
  service.fault({"list_by_marker=1"});
  EXPECT_THAT(archive->list("many/", {20s}), testing::SizeIs(2500));
  EXPECT_THAT(archive->list_after("many/", "many/2497", patient),
              testing::ElementsAre("many/2498", "many/2499"));
  EXPECT_EQ(archive->list_sizes("many/", patient).at("many/1234"), 4);
}

TEST_F(S3, RequestsAreSignedByTheServersTimeIfTheHostsIsWrong) {
  service.fault({"clock_ahead=1", "skew_limit_s=7200"});
  EXPECT_EQ(archive->size_of("a", patient), 6);
  EXPECT_EQ(archive->get("a", patient), "stored");
  EXPECT_EQ(service.stats()["injected"]["clock_ahead"], 1);
}

TEST_F(S3, AStreamThatIsDamagedOrBreaksOffReplacesNothing) {
  archive->check_server(patient);
  CountedContent source;
  service.fault({"damage_upload=1"});
  EXPECT_THROW(archive->put_stream("a", source.content(), hasty), Unavailable);
  service.fault({"clear=1"});
  source.before_later_parts = [] { fail(Errc::lost, "a segment is lost"); };
  EXPECT_THROW(archive->put_stream("a", source.content(), patient), Lost);
  EXPECT_EQ(archive->get("a", patient), "stored");
}

TEST_F(S3, WaitingForTheContentTakesNoPatience) {
  archive->check_server(patient);
  const Content late{5, [] {
                       std::this_thread::sleep_for(3500ms);
                       return content_of(one_part("bytes")).open();
                     }};
  archive->put_stream("b", late, {3s});
  EXPECT_EQ(archive->get("b", patient), "bytes");
}

TEST_F(S3, ARequestIsSignedAfterItsContentHasCome) {
  archive->check_server(patient);
  const Content late{5, [] {
                       std::this_thread::sleep_for(6s);
                       return content_of(one_part("bytes")).open();
                     }};
  service.fault({"skew_limit_s=4"});
  archive->put_stream("b", late, patient);
  EXPECT_EQ(archive->get("b", patient), "bytes");
}

TEST_F(S3, OnlyALargeUploadAsksBeforeItSendsItsBody) {
  archive->put("b", one_part(random_text(1000)), patient);
  archive->create("c", "bytes", patient);
  EXPECT_EQ(service.stats()["continues"], 0);
  archive->put("b", one_part(random_text(2 * MiB)), patient);
  EXPECT_EQ(service.stats()["continues"], 1);
}

TEST_F(S3, AnUploadThatTheSocketsHaveSwallowedIsNotCut) {
  service.fault({"rate=60000"});
  open(service.config)->put("b", one_part(random_text(150'000)), {1s});
  EXPECT_EQ(service.stats()["puts"], 2);
}

TEST_F(S3, ARangeTakesNoMemoryUnlessItsBytesCome) {
  const Range range{0, 3, []() -> ByteSpan { fail(Errc::io, "there is no memory"); }};
  EXPECT_FALSE(archive->read_range("b", range, patient));
  EXPECT_THAT([&] { archive->read_range("a", range, patient); },
              ThrowsMessage<Error>(HasSubstr("no memory")));
}

TEST_F(S3, ManyAreRemovedInOneRequestOrElseSingly) {
  for (const auto& [setting, requests] :
       {std::pair{"clear=1", 1}, {"reject_batches=1", 4}, {"prefix_writes=3", 2}}) {
    SCOPED_TRACE(setting);
    for (const char* name : {"x/1", "x/2", "x/3"}) archive->put(name, one_part("bytes"), patient);
    const int before = service.stats()["deletes"];
    service.fault({"clear=1", setting});
    archive->remove_all({"x/1", "x/2", "x/3", "x/absent"}, patient);
    EXPECT_LE(service.stats()["deletes"], before + requests);
    EXPECT_THAT(archive->list("", patient), testing::ElementsAre("a"));
  }
}

TEST_F(S3, ALookForAnObjectCostsOneRequest) {
  const int requests = service.stats()["requests"];
  EXPECT_TRUE(archive->surely_holds("a", 6, patient));
  EXPECT_FALSE(archive->surely_holds("a", 7, patient));
  EXPECT_FALSE(archive->surely_holds("b", 6, patient));
  EXPECT_EQ(service.stats()["requests"], requests + 3);
}

TEST_F(S3, AStreamIsNoFasterThanItsCap) {
  service.fault({"stream_rate=5000000"});
  const Instant began = Clock::now();
  archive->put("b", one_part(random_text(1'000'000)), patient);
  EXPECT_GE(Clock::now() - began, 200ms);
}

TEST_F(S3, RequestsOverAPrefixsLimitAreMadeAgain) {
  service.fault({"prefix_reads=2"});
  EXPECT_TRUE(eventually([&] {
    for (int i = 0; i < 3; ++i) EXPECT_TRUE(archive->get("a", patient));
    return service.stats()["throttled"] > 0;
  }));
}

TEST_F(S3, ARangeCostsOneRequestOnAKeptConnection) {
  const nlohmann::json before = service.stats();
  for (int i = 0; i < 10; ++i) archive->get_range("a", 1, 3, patient);
  const nlohmann::json now = service.stats();
  EXPECT_EQ(now["requests"], before["requests"].get<int>() + 10);
  EXPECT_EQ(now["connections"], before["connections"].get<int>() + 1);  // That of `stats` itself.
  EXPECT_EQ(now["bytes_read"], 30);
  EXPECT_EQ(archive->counters.bytes_read, 30U);
  EXPECT_EQ(archive->counters.reads, 10U);
}

TEST_F(S3, KeysThatAreRenewedInTheirFileAreTakenUp) {
  const fs::path file = service.scratch.path / "credentials";
  const auto write_keys = [&](const std::string& secret) {
    write_file_durably(file, fmt::format("[default]\naws_access_key_id={}\naws_secret_access_key={}\n"
                                         "aws_session_token=a/b+c=\n",
                                         service.config.access_key, secret));
  };
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_PROFILE"}) ::unsetenv(name);
  ::setenv("AWS_SHARED_CREDENTIALS_FILE", file.c_str(), 1);
  write_keys("expired");
  archive = open({.url = service.config.url, .endpoint = service.config.endpoint});
  EXPECT_THROW(archive->get("a", patient), Refused);
  write_keys(service.config.secret_key);

  // Every request that was on its way with the old keys is sent again, not just the first to come back.
  service.signal(SIGSTOP);
  std::vector<std::future<std::optional<std::string>>> gets(8);
  for (auto& get : gets) get = std::async(std::launch::async, [&] { return archive->get("a", patient); });
  gets[0].wait_for(200ms);
  service.signal(SIGCONT);
  for (auto& get : gets) EXPECT_EQ(get.get(), "stored");
}

void expect_all_to_work(const ArchiveConfig& config) {
  open(config)->put("b", one_part(random_text(2 * MiB)), patient);
  EXPECT_EQ(open(config)->create("c", "bytes", patient), "bytes");
  EXPECT_EQ(text_of(open(config)->get_range("c", 1, 2, patient).value()), "yt");
  EXPECT_EQ(open(config)->size_of("b", patient), 2 * MiB);
  open(config)->remove("c", patient);
  EXPECT_THAT(open(config)->list("b", patient), testing::ElementsAre("b"));
  EXPECT_EQ(open(config)->get("c", patient), std::nullopt);
}

TEST_F(S3, AChecksumMayBeDemandedOrRejected) {
  for (const char* fault : {"demand_checksum=1", "reject_checksum=1"}) {
    service.fault({"clear=1", fault});
    expect_all_to_work(service.config);
  }
}

TEST_F(S3, TheRegionIsLearnedFromARedirectAndKept) {
  service.fault({"other_region=1"});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(archive->get("a", patient), "stored");
  EXPECT_EQ(service.stats()["injected"]["other_region"], 1);
  expect_all_to_work(service.config);
}

TEST(RealS3, TheRegionIsLearnedFromARefusedSignature) {
  expect_all_to_work(Minio(false, "eu-north-1").config);
}

void expect_refusals(const ArchiveConfig& good) {
  ArchiveConfig config = good;
  config.url = "s3://another";
  expect_all_to_throw<Refused>(*open(config), patient);
  EXPECT_THAT([&] { open(config)->size_of("a", patient); },
              ThrowsMessage<Refused>(HasSubstr("NoSuchBucket")));
  config = good;
  config.secret_key = "mistyped";
  expect_all_to_throw<Refused>(*open(config), patient);
  EXPECT_THAT([&] { open(config)->put("a", one_part(random_text(8 * MiB)), patient); },
              ThrowsMessage<Refused>(HasSubstr("SignatureDoesNotMatch")));
}

TEST_F(S3, AMissingBucketOrAWrongKeyIsRefused) { expect_refusals(service.config); }

TEST(RealS3, AMissingBucketOrAWrongKeyIsRefused) { expect_refusals(Minio(false).config); }

TEST(RealS3, ABucketWithVersioningKeepsOneVersionOfWhatIsReplaced) {
  const Minio minio(false);
  S3Bucket bucket(minio.config);
  const auto send = [&](S3Request request) {
    request.headers[payload_hash_header] = unsigned_payload;
    Retrier effort(patient);
    const HttpReply reply = bucket.send(request, effort);
    EXPECT_EQ(reply.status, 200) << reply.body;
    return reply.body;
  };
  send({.method = "PUT",
        .query = {{"versioning", ""}},
        .body = content_of(
            one_part("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))});
  const auto versions = [&] {
    const std::string listing = send({.method = "GET", .query = {{"versions", ""}}});
    std::size_t count = 0;
    for (std::size_t at = 0; (at = listing.find("<VersionId>", at + 1)) != std::string::npos;) ++count;
    return count;
  };
  const auto archive = open(minio.config);
  for (const char* bytes : {"1", "2", "3"}) EXPECT_TRUE(archive->replace("a", bytes, patient));
  EXPECT_EQ(archive->get("a", patient), "3");
  EXPECT_EQ(versions(), 1);
  archive->put("a", one_part("4"), patient);
  EXPECT_EQ(versions(), 2);
}

TEST(RealS3, TakesAStreamInOnePass) {
  const Minio minio(false);
  const auto archive = open(minio.config);
  archive->check_server(patient);
  CountedContent source;
  archive->put_stream("a", source.content(), patient);
  EXPECT_EQ(source.passes, 1);
  EXPECT_TRUE(archive->get("a", patient) == source.bytes);
}

TEST(RealS3, ChecksTheCrcAndRepeatsIt) {
  const Minio minio(false);
  S3Bucket bucket(minio.config);
  const Content body = content_of(one_part("123456789"));
  const auto put_with = [&](std::uint32_t crc) {
    Retrier effort(patient);
    return bucket.send(
        {.method = "PUT",
         .name = "a",
         .headers = {{payload_hash_header, unsigned_payload}, {checksum_header, crc32c_header(crc)}},
         .body = body},
        effort);
  };
  const std::uint32_t crc = crc32c(bytes_of("123456789"));
  EXPECT_EQ(put_with(crc).header(checksum_header), crc32c_header(crc));
  EXPECT_EQ(error_code(put_with(crc + 1)), "XAmzContentChecksumMismatch");
}

TEST(RealS3, TakesABatchOfRemovals) {
  const Minio minio(false);
  const auto archive = open(minio.config);
  for (const char* name : {"a", "b", "c"}) archive->put(name, one_part("bytes"), patient);
  archive->remove_all({"a", "c", "d"}, patient);
  EXPECT_THAT(archive->list("", patient), testing::ElementsAre("b"));
}

TEST(RealS3, TheAuthoritiesAreParsedOnceAndAgainWhenTheirFileChanges) {
  const Minio minio(true);
  const fs::path file = minio.config.ca_file;
  const auto changed = fs::last_write_time(file);
  write_file_durably(file, "Whoever reads this finds no authority.");
  fs::last_write_time(file, changed);
  EXPECT_EQ(open(minio.config)->get("a", patient), std::nullopt);
  fs::last_write_time(file, changed + 1s);
  EXPECT_THAT([&] { open(minio.config)->get("a", patient); }, ThrowsMessage<Refused>(HasSubstr("ca_file")));
}

TEST(RealS3, AnUnknownAuthorityIsRefused) {
  Minio minio(true);
  for (const fs::path& file : {fs::path(), minio.scratch.path / "missing.crt"}) {
    minio.config.ca_file = file;
    EXPECT_THAT([&] { open(minio.config)->get("a", patient); }, ThrowsMessage<Refused>(HasSubstr("ca_file")));
  }
}

}  // namespace
}  // namespace cairn::archive::test
