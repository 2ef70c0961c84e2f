#include "posix/commit.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "posix/census.hpp"

namespace cairn::posix {
namespace {

/// Rank 0 copies these while all others wait.
constexpr std::uint64_t most_copied_bytes = 64 * MiB;

using WritesByFile = std::map<FileId, Writes>;

files::Entry pieces_of(const Job& job, const PlannedFile& file) {
  return files::written_entry(file.name, {}, file.size, job.me.ranks);
}

/// The rank that checks and puts a piece's page.
std::uint32_t owner_of(const Job& job, const PlannedFile& file, std::uint64_t piece) {
  return (file.first_writer + piece) % job.me.ranks;
}

/// Sends each write to the owners of its pieces, and returns what this rank gets.
WritesByFile deal_writes(const Job& job, const Plan& plan) {
  std::vector<WritesByFile> out(job.me.ranks);
  for (const PlannedFile& file : plan.files) {
    const auto changes = job.draft->files().find(file.file);
    if (changes == job.draft->files().end()) continue;
    const files::Entry entry = pieces_of(job, file);
    for (const files::Write& write : changes->second.own) {
      std::set<std::uint32_t> owners;
      for (const std::uint64_t piece : files::pieces_touched(entry, write.extent))
        owners.insert(owner_of(job, file, piece));
      // The bytes serve only to compare two ranks' writes.
      for (const std::uint32_t owner : owners)
        out[owner][file.file].push_back(
            {write.extent, write.epoch, write.digest, file.writers > 1 ? write.kept : "", write.appends});
    }
  }
  WritesByFile in;
  for (WritesByFile& from_rank : job.mpi.exchange(out)) {
    for (auto& [file, writes] : from_rank) std::ranges::move(writes, std::back_inserter(in[file]));
  }
  return in;
}

void put_pages(Job& job, const Plan& plan) {
  WritesByFile writes = deal_writes(job, plan);
  for (const PlannedFile& file : plan.files) {
    const files::Entry entry = pieces_of(job, file);
    for (std::uint64_t piece = 0; piece < entry.pieces(); ++piece) {
      if (owner_of(job, file, piece) != job.me.rank) continue;
      if (!cover_old_bytes(writes[file.file], {entry.offset_of(piece), entry.size_of(piece)}, file.old_bytes))
        job.committed.fail_partial_change(file.file, file.name);
      files::put_page(job.draft->put(), entry, piece, writes[file.file]);
    }
  }
}

void put_copies(Job& job, Census& census) {
  std::uint64_t bytes = 0;
  for (const Found& file : census.copied) {
    bytes += file.about.st_size;
    if (!S_ISREG(file.about.st_mode) || bytes > most_copied_bytes) {
      fail(Errc::refused,
           "--also is for plain files of up to {} MiB in all, and names {}; leave that to --match",
           most_copied_bytes / MiB, quote(file.name));
    }
    const std::string content = read_file(job.names.path_of(file.name));
    census.entries.push_back(
        files::put_file(job.draft->put(), file.name, properties_of(file.about), bytes_of(content)));
  }
}

void check_plan(const Job& job, const Plan& plan) {
  if (job.settings.end != End::close || plan.files.size() < 2) return;
  fail_many_files(plan.files[0].name, plan.files[1].name);
}

}  // namespace

void commit_checkpoint(Job& job, bool waits) {
  Census census = take_census(job);
  check_plan(job, census.plan);
  const Plan plan = job.mpi.broadcast(census.plan);
  if (plan.files.empty()) return;

  job.draft->finish_log();
  put_pages(job, plan);
  put_copies(job, census);
  Transaction& transaction = job.draft->transaction();
  const VersionId version = transaction.id();
  files::put_list(job.draft->put(), job.me.rank, version, std::move(census.entries));
  if (waits) {
    transaction.commit();
  } else {
    job.last_commit.start(transaction);
    // After this, a rank that ends the job need only wait for the commit, and the side files may change.
    job.mpi.barrier();
  }

  CommittedFiles committed;
  for (const PlannedFile& file : plan.files) committed[file.file] = {version, file.name, file.size};
  job.committed.add(version, std::move(committed), plan.gone);
  job.stubs.forget_marks(job.me.rank == 0);
  ++job.step;
  job.start_draft();
}

}  // namespace cairn::posix
