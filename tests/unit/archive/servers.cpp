#include "servers.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "archive/s3_bucket.hpp"
#include "base/ids.hpp"

namespace cairn::archive::test {
namespace {

constexpr std::string_view greeting = "listening on ";

const Credentials& keys() {
  static const Credentials made{random_token(8), random_token(16) + "/+"};
  return made;
}

/// The prefix needs escaping, so that every test also checks how paths and queries are signed.
ArchiveConfig config_for(const std::string& endpoint) {
  return {"s3://bucket/Site 1+a", endpoint, "us-east-1", keys().access_key, keys().secret_key};
}

std::vector<char*> pointers_to(Words& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::string run_or_throw(const Words& command) {
  Outcome outcome = run(command);
  if (outcome.code != 0) fail(Errc::io, "{} exited with {}: {}", command[0], outcome.code, outcome.output);
  return std::move(outcome.output);
}

void make_certificates(const fs::path& authority, const fs::path& folder) {
  const std::string authority_key = authority.string() + ".key";
  const auto certify = [](Words words) {
    words.insert(words.begin(), {"openssl", "req", "-x509", "-nodes", "-days", "2", "-newkey", "rsa:2048"});
    run_or_throw(words);
  };
  certify({"-subj", "/CN=Test authority", "-keyout", authority_key, "-out", authority});
  certify({"-subj", "/CN=Test server", "-keyout", folder / "private.key", "-out", folder / "public.crt",
           "-CA", authority, "-CAkey", authority_key, "-addext", "subjectAltName=IP:127.0.0.1"});
}

}  // namespace

std::string random_text(std::size_t size) {
  std::mt19937_64 random(random_u64());
  std::vector<std::uint64_t> words(divide_up(size, 8));
  std::ranges::generate(words, random);
  return std::string(text_of(std::as_bytes(std::span(words)).first(size)));
}

bool eventually(const std::function<bool()>& condition) {
  for (const Instant deadline = after(60s); Clock::now() < deadline; std::this_thread::sleep_for(5ms)) {
    if (condition()) return true;
  }
  return false;
}

Scratch::Scratch() : path(fs::temp_directory_path() / ("cairn-archive-" + random_token(8))) {
  fs::create_directory(path);
}

Child::Child(Words command, const fs::path& output, Words environment) {
  environment.insert(environment.end(),
                     {"AWS_ACCESS_KEY_ID=" + keys().access_key, "AWS_SECRET_ACCESS_KEY=" + keys().secret_key,
                      "PATH=" + process_environment("PATH"), "HOME=" + output.parent_path().string()});
  const auto arguments = pointers_to(command);
  const auto variables = pointers_to(environment);
  const Descriptor file = open_file(output, O_WRONLY | O_CREAT | O_TRUNC);
  id_ = ::fork();
  if (id_ < 0) fail_errno("cannot fork");
  if (id_ > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(file.get(), STDOUT_FILENO);
  ::dup2(file.get(), STDERR_FILENO);
  ::execvpe(arguments[0], arguments.data(), variables.data());
  ::_exit(127);
}

Child::~Child() {
  if (id_ == 0) return;
  signal(SIGKILL);
  wait();
}

void Child::signal(int number) const {
  require(id_ > 0, "only a live child is signalled");
  ::kill(id_, number);
}

int Child::wait() {
  int status = 0;
  ::waitpid(std::exchange(id_, 0), &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

Outcome run(const Words& command, const Words& environment) {
  const Scratch scratch;
  const int code = Child(command, scratch.path / "output", environment).wait();
  return {code, read_file(scratch.path / "output")};
}

DirectorySite::DirectorySite() {
  config.url = scratch.path / "archive";
  fs::create_directory(config.url);
}

ObjectService::ObjectService() {
  fs::create_directories(scratch.path / "buckets/bucket");
  start();
  config = config_for("http://" + address_);
}

ObjectService::~ObjectService() {
  // Anything beyond its greeting is a complaint, such as a sanitizer's report.
  EXPECT_EQ(read_file(scratch.path / "log"), fmt::format("{}{}\n", greeting, address_));
}

void ObjectService::start() {
  const fs::path log = scratch.path / "log";
  child_.emplace(Words{OBJECT_SERVICE_PROGRAM, "--folder", scratch.path / "buckets", "--listen", address_},
                 log);
  eventually([&] { return read_file(log).ends_with('\n'); });
  const std::string line = read_file(log);
  if (!line.starts_with(greeting)) fail(Errc::io, "the object service did not start: {}", line);
  address_ = line.substr(greeting.size(), line.size() - greeting.size() - 1);
}

int ObjectService::stop(int signal) {
  child_->signal(signal);
  return child_->wait();
}

void ObjectService::fault(Words settings) const {
  settings.insert(settings.begin(), {OBJECT_SERVICE_PROGRAM, "fault", "--endpoint", config.endpoint});
  run_or_throw(settings);
}

nlohmann::json ObjectService::stats() const {
  return nlohmann::json::parse(
      run_or_throw({OBJECT_SERVICE_PROGRAM, "stats", "--endpoint", config.endpoint}));
}

Minio::Minio(bool tls, const std::string& region) {
  std::string program = process_environment("CAIRN_MINIO");
  if (program.empty()) program = "minio";
  if (run({program, "--version"}).code != 0) {
    fail(Errc::io, "cannot run {}; use `make test`, or set CAIRN_MINIO to MinIO's server", program);
  }
  const std::string address = fmt::format("127.0.0.1:{}", port_.number());
  config = config_for((tls ? "https://" : "http://") + address);
  const fs::path certificates = scratch.path / "certificates";
  fs::create_directory(certificates);
  if (tls) {
    config.ca_file = scratch.path / "authority.crt";
    make_certificates(config.ca_file, certificates);
  }
  child_.emplace(
      Words{program, "server", "--address", address, "--certs-dir", certificates, scratch.path / "data"},
      scratch.path / "log",
      Words{"MINIO_ROOT_USER=" + keys().access_key, "MINIO_ROOT_PASSWORD=" + keys().secret_key,
            "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_SITE_REGION=" + region});

  ArchiveConfig own = config;
  if (!region.empty()) own.region = region;
  S3Bucket bucket(own);
  Retrier effort(patient);
  effort.persevere([&] {
    const S3Request request{.method = "PUT"};
    const HttpReply reply = bucket.send(request, effort);
    if (reply.status != 200) bucket.reject(request, reply);
  });
}

}  // namespace cairn::archive::test
