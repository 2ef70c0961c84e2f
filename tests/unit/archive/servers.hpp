// Real archives for the tests, each in a temporary folder and on a loopback port of its own.
#pragma once

#include <sys/types.h>
#include <nlohmann/json.hpp>

#include "archive/archive.hpp"
#include "base/file.hpp"
#include "unit/reserved_port.hpp"

namespace cairn::archive::test {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

/// For operations that should succeed, and for those that should give up.
inline const Patience patient{120s};
inline const Patience hasty{500ms};

std::string random_text(std::size_t size);
inline std::vector<Buffer> one_part(std::string_view text) { return {Buffer::copy_of(bytes_of(text))}; }
/// Returns whether the condition came true within a generous limit.
bool eventually(const std::function<bool()>& condition);

class Scratch {
 public:
  Scratch();
  ~Scratch() { fs::remove_all(path); }
  const fs::path path;
};

/// A child with the tests' keys in its environment. It is killed if it outlives this object or process.
class Child {
 public:
  Child(Words command, const fs::path& output, Words environment = {});
  ~Child();
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  void signal(int number) const;
  /// The exit code, or -1 for a signal.
  int wait();

 private:
  pid_t id_;
};

struct Outcome {
  int code = 0;
  std::string output;
};
Outcome run(const Words& command, const Words& environment = {});

/// Where an archive can be opened.
class Site {
 public:
  virtual ~Site() = default;
  ArchiveConfig config;
  Scratch scratch;
};

class DirectorySite : public Site {
 public:
  DirectorySite();
};

class ObjectService : public Site {
 public:
  ObjectService();
  ~ObjectService() override;
  /// On the same port and folder as before.
  void start();
  /// Returns its exit code.
  int stop(int signal);
  void signal(int number) const { child_->signal(number); }

  void fault(Words settings) const;
  nlohmann::json stats() const;
  /// The folder that holds the archive's objects.
  fs::path objects() const { return scratch.path / "buckets/bucket/Site 1+a"; }

 private:
  std::string address_ = "127.0.0.1:0";
  std::optional<Child> child_;
};

/// Throws if MinIO is neither $CAIRN_MINIO nor on the PATH.
class Minio : public Site {
 public:
  /// With `tls`, its certificate comes from a new private authority. `config` does not name the region.
  explicit Minio(bool tls, const std::string& region = "");

 private:
  ReservedPort port_;
  std::optional<Child> child_;
};

}  // namespace cairn::archive::test
