// The object service's own promises.
#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "archive/s3_bucket.hpp"
#include "servers.hpp"

namespace cairn::archive::test {
namespace {

using testing::HasSubstr;

class Service : public testing::Test {
 protected:
  /// Sends the head as it is, signed only if the caller has signed it.
  HttpReply send(const RequestHead& head) {
    Retrier effort(patient);
    return HttpClient("", true).send({head.method, service.config.endpoint + target_of(head), head.headers},
                                     effort);
  }

  RequestHead signed_head(const std::string& method, const std::string& path, std::chrono::minutes age = {}) {
    RequestHead head{method, path};
    head.headers = {{"host", service.config.endpoint.substr(std::string_view("http://").size())},
                    {date_header, timestamp(std::chrono::system_clock::now() - age)},
                    {payload_hash_header, unsigned_payload}};
    head.headers.emplace("authorization",
                         authorization(head, {service.config.access_key, service.config.secret_key}, "any"));
    return head;
  }

  /// Uploads that go on until `stop` is requested.
  void start_endless_uploads(int count) {
    for (int i = 0; i < count; ++i) {
      uploads.push_back(std::async(std::launch::async, [this, i] {
        EXPECT_THROW(archive->put(fmt::format("big/{}", i), big, {1h, stop.get_token()}), Unavailable);
      }));
    }
    EXPECT_TRUE(eventually([&] { return service.stats()["puts"] > count; }));
  }

  void SetUp() override { archive->put("a", one_part("stored"), patient); }
  void TearDown() override { stop.request_stop(); }

  ObjectService service;
  std::unique_ptr<Archive> archive = open(service.config);
  const std::vector<Buffer> big = one_part(std::string(32 * MiB, 'x'));
  std::stop_source stop;
  std::vector<std::future<void>> uploads;
};

TEST_F(Service, ServesOnlyWhatIsSigned) {
  EXPECT_EQ(send(signed_head("GET", "/bucket/Site 1+a/a")).body, "stored");
  EXPECT_EQ(send({"GET", "/bucket/Site 1+a/a"}).status, 403);
  EXPECT_EQ(send({"GET", "/_control/stats"}).status, 403);
  EXPECT_EQ(send({"PUT", "/_control/fault", {{"outage", "1"}}}).status, 403);
  EXPECT_EQ(error_code(send(signed_head("GET", "/_control/stats", 20min))), "RequestTimeTooSkewed");
  RequestHead changed = signed_head("PUT", "/_control/fault");
  changed.query["outage"] = "1";
  EXPECT_EQ(error_code(send(changed)), "SignatureDoesNotMatch");
  EXPECT_EQ(service.stats()["faults"]["outage"], 0);
  EXPECT_EQ(service.stats()["denied"], 5);
}

TEST_F(Service, RefusesKeysThatAreNotPlainFiles) {
  for (const char* path : {"/bucket/.Uploads/a", "/bucket//a", "/bucket/a/"}) {
    EXPECT_EQ(error_code(send(signed_head("PUT", path))), "InvalidArgument") << path;
  }
}

TEST_F(Service, ObjectsOutliveItAndUnfinishedUploadsDoNot) {
  service.fault({"rate=100000"});
  start_endless_uploads(1);
  const fs::path unfinished = service.objects().parent_path() / ".Uploads";
  EXPECT_TRUE(eventually([&] { return !fs::is_empty(unfinished); }));
  EXPECT_EQ(send(signed_head("GET", "/bucket/Site 1+a/big/0")).status, 404);
  EXPECT_EQ(service.stop(SIGTERM), 0);
  stop.request_stop();
  uploads.clear();

  service.start();
  EXPECT_TRUE(fs::is_empty(unfinished));
  EXPECT_EQ(read_file(service.objects() / "a"), "stored");
  EXPECT_THAT(archive->list("", patient), testing::ElementsAre("a"));
}

TEST_F(Service, BothDirectionsOfAllClientsShareOneCap) {
  const std::string bytes = random_text(1'000'000);
  archive->put("b", one_part(bytes), patient);
  service.fault({"rate=4MB/s"});
  const Instant start = Clock::now();
  auto put =
      std::async(std::launch::async, [&] { open(service.config)->put("c", one_part(bytes), patient); });
  for (int i = 0; i < 4; ++i) archive->get_range("b", 0, bytes.size() / 4, patient);
  put.get();
  EXPECT_GE(Clock::now() - start, 470ms);  // Two megabytes, less the catch-up allowance.
}

TEST_F(Service, AnswersWhileHundredsOfUploadsAreUnderWay) {
  service.fault({"rate=1000000"});
  start_endless_uploads(200);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(archive->get("a", patient), "stored");
  EXPECT_THAT(archive->list("big/", patient), testing::IsEmpty());
}

TEST_F(Service, BadUsageNamesItsCauseAndChangesNothing) {
  const std::string& endpoint = service.config.endpoint;
  for (const std::string name : {"error=2", "eror=1", "rate=fast", "outage"}) {
    const Outcome outcome =
        run({OBJECT_SERVICE_PROGRAM, "fault", "--endpoint", endpoint, "lost_reply=1", name});
    EXPECT_NE(outcome.code, 0);
    EXPECT_THAT(outcome.output, HasSubstr(name.starts_with("rate") ? "fast" : name.substr(0, 4)));
  }
  EXPECT_EQ(service.stats()["faults"]["lost_reply"], 0);
  const Outcome outcome =
      run({OBJECT_SERVICE_PROGRAM, "--folder", service.scratch.path / "typo", "--listen", "127.0.0.1:0"});
  EXPECT_EQ(outcome.code, 2);
  EXPECT_THAT(outcome.output, HasSubstr("typo"));
}

}  // namespace
}  // namespace cairn::archive::test
