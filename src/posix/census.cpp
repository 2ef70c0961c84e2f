#include "posix/census.hpp"

#include <algorithm>

#include "base/text.hpp"

namespace cairn::posix {
namespace {

/// All ranks' reports on a file.
struct Tally {
  std::string name;
  bool deleted = false;
  std::vector<SizeChange> sizes;
  std::uint32_t first_writer = 0;
  std::uint32_t writers = 0;
  std::uint64_t old_bytes = 0;
};

std::map<FileId, Tally> gather_tallies(const Job& job) {
  std::vector<FileReport> own;
  for (const auto& [id, file] : job.draft->files()) {
    if (file.pin)
      own.push_back({id, file.name, file.deleted, file.size_changes(), file.old_bytes.value_or(0)});
  }
  std::map<FileId, Tally> tallies;
  std::uint32_t rank = 0;
  for (const auto& reports : job.mpi.gather(own)) {
    for (const FileReport& report : reports) {
      Tally& tally = tallies[report.file];
      tally.name = report.name;
      tally.deleted |= report.deleted;
      tally.old_bytes = std::max(tally.old_bytes, report.old_bytes);
      tally.sizes.insert(tally.sizes.end(), report.sizes.begin(), report.sizes.end());
      if (!report.sizes.empty() && tally.writers++ == 0) tally.first_writer = rank;
    }
    ++rank;
  }
  return tallies;
}

[[noreturn]] void fail_bypass(const std::string& name) {
  fail(Errc::refused,
       "{} matches, but was made or changed behind the library's back, as by a child process or as a link; "
       "let the ranks write it, name it with --also, or keep it out of --match",
       quote(name));
}

void check_real_files(const Job& job, const Survey& survey) {
  for (const Found& file : survey.real) {
    if (!job.old_real_files.contains(fingerprint_of(file.about))) fail_bypass(file.name);
  }
}

void check_folders(const Job& job, const std::set<std::string_view>& tops,
                   const std::vector<Found>& old_stubs) {
  for (const Found& stub : old_stubs) {
    const auto top = job.names.top_of(stub.name);
    if (!top || !tops.contains(*top)) continue;
    const VersionId version = job.committed.find(stub.about.st_ino)->version;
    fail(Errc::refused,
         "the folder {} has new files beside {}, which version {} holds. If that checkpoint had not ended, "
         "give another --end. If the folder holds several, match them one by one, as in --match {}{}",
         quote(*top), quote(stub.name), version, quote(std::string(*top) + "/*"),
         job.committed.doubt(version));
  }
}

}  // namespace

files::Properties properties_of(const struct stat& about) {
  const auto time = [](timespec t) { return files::Time{t.tv_sec, static_cast<std::uint32_t>(t.tv_nsec)}; };
  return {about.st_mode & ACCESSPERMS, time(about.st_mtim), time(about.st_atim), about.st_uid, about.st_gid};
}

void look_for_bypass(Job& job) {
  // The looks take at most this share of the job's time, however slow the file system is.
  constexpr int one_in = 1000;
  if (job.me.rank == 0) {
    const Instant start = Clock::now();
    check_real_files(job, take_survey(job.names, job.stubs));
    job.next_look = after(least_look_gap) + (Clock::now() - start) * one_in;
  }
  job.mpi.barrier();
}

Census take_census(const Job& job) {
  std::map<FileId, Tally> tallies = gather_tallies(job);
  if (job.me.rank != 0) return {};
  Survey survey = take_survey(job.names, job.stubs);
  check_real_files(job, survey);

  Census census{.copied = std::move(survey.copied)};
  std::set<FileId> present;
  std::set<std::string_view> tops;
  std::vector<Found> old_stubs;
  for (const Found& stub : survey.stubs) {
    const FileId id = stub.about.st_ino;
    const auto tally = tallies.find(id);
    const bool is_new = tally != tallies.end();
    if (!present.insert(id).second || (!is_new && job.committed.find(id) == nullptr)) fail_bypass(stub.name);
    if (!is_new) {
      old_stubs.push_back(stub);
      continue;
    }
    if (tally->second.deleted || !job.names.matches(stub.name)) fail_bypass(stub.name);
    const std::uint64_t size = final_size(tally->second.sizes, stub.name);
    if (size < tally->second.old_bytes && std::ranges::none_of(tally->second.sizes, &SizeChange::truncates))
      job.committed.fail_partial_change(id, stub.name);
    census.plan.files.push_back(
        {id, stub.name, size, tally->second.first_writer, tally->second.writers, tally->second.old_bytes});
    census.entries.push_back(files::written_entry(stub.name, properties_of(stub.about), size, job.me.ranks));
    tops.insert(*job.names.top_of(stub.name));
  }
  for (const auto& [id, tally] : tallies) {
    if (tally.deleted || present.contains(id)) continue;
    fail(Errc::refused,
         "{} was written, but another process has deleted or moved it, or rank 0 does not share its folder; "
         "leave a checkpoint alone until it has ended",
         quote(tally.name));
  }
  check_folders(job, tops, old_stubs);

  for (const Found& folder : survey.folders) {
    if (tops.contains(*job.names.top_of(folder.name)))
      census.entries.push_back({folder.name, files::Kind::folder, properties_of(folder.about)});
  }
  for (const auto& [id, file] : job.committed.all()) {
    if (!present.contains(id)) census.plan.gone.push_back(id);
  }
  return census;
}

}  // namespace cairn::posix
