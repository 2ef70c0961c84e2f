#pragma once

#include "store/janitor.hpp"

namespace cairn::store {

/// Serves reads. Each opens its file afresh, so no descriptor is kept and no unlink waits for one.
class Reader {
 public:
  Reader(State& state, Janitor& janitor) : state_(state), janitor_(janitor) {}

  /// As ShardStore::read. Call it without the state's lock.
  void read(const format::ShardId& id, std::uint32_t offset, std::uint32_t length, bool verify,
            Priority priority, Callback<Buffer> done);
  /// As ShardStore::checksum_of. Call it without the state's lock.
  std::optional<format::ShardHeader> read_header(const format::ShardId& id) const;
  void finish() { small_reads_.finish(); }

 private:
  struct Request {
    std::shared_ptr<File> file;
    std::uint32_t slot = 0;
    Entry entry;
    std::uint32_t offset = 0;
    std::uint32_t length = 0;
    bool verify = false;
  };

  Result<Buffer> serve(const Request& request);
  /// Fails if the bytes that it has read are wrong. Throws if it could not read them.
  Result<Buffer> load(const Request& request) const;

  State& state_;
  Janitor& janitor_;
  WorkPool small_reads_{state_.tuning.small_read_threads};
};

}  // namespace cairn::store
