// What the handles of one Store share.
#pragma once

#include <cairn/cairn.hpp>

#include "base/crew.hpp"
#include "client/read/page_cache.hpp"
#include "client/write/home.hpp"
#include "client/write/memory_pool.hpp"

namespace cairn::client {

class Writer;

class Context : public std::enable_shared_from_this<Context> {
 public:
  Context(const ClientConfig& config, const StoreOptions& options);
  ~Context();

  Patience patience() const { return {options.timeout}; }
  commit::Answer ask(const commit::Query& query) { return session.ask(query, patience()); }
  /// Keeps the writer until it has ended, though its handles may go sooner.
  void keep(std::shared_ptr<Writer> writer);
  /// Lets the commits end that nobody waits for. The destructor does so, and else the program's exit.
  void finish_commits();
  /// How many restarts of this run this job has made through this Store.
  std::uint32_t restart_round(const std::string& run, const std::string& job);
  void count_restart(const std::string& run, const std::string& job);

  /// The highest ID that this rank has begun in the run through this Store, or 0.
  VersionId highest_begun(const std::string& run, const Participant& me);
  void note_begun(const std::string& run, const Participant& me, VersionId version);

  const StoreOptions options;
  const std::string token = random_token(12);
  Session session;
  Home home{session};
  Crew crew;
  const std::size_t batch_bytes;  ///< Copies go to the packing thread in batches of this size.
  MemoryPool segment_memory;      ///< For segments being filled or sent.
  MemoryPool intake_memory;       ///< For copies that wait to be packed.
  const std::size_t shard_bytes;
  PageCache pages{std::min(options.memory_bytes / 4, 16 * MiB)};
  FrameCache frames{std::min(options.memory_bytes / 16, 2 * MiB)};

 private:
  std::once_flag noted_for_exit_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Writer>> writers_;
  std::map<std::pair<std::string, std::string>, std::uint32_t> restart_rounds_;
  /// By run, job, rank and rank count.
  std::map<std::tuple<std::string, std::string, std::uint32_t, std::uint32_t>, VersionId> begun_;
};

}  // namespace cairn::client
