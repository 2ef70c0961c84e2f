#include "posix/restart.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "base/text.hpp"
#include "client/api/meeting.hpp"

namespace cairn::posix {
namespace {

/// Without its leading zeros.
std::string last_number_in(std::string_view name) {
  constexpr std::string_view digits = "0123456789";
  // The 5 of .h5 or .hdf5 and the like is no number of a checkpoint.
  for (const std::string_view ending : {".h5", ".hdf5", ".bp4", ".bp5", ".nc4", ".p4est", ".p8est"}) {
    if (name.ends_with(ending)) name.remove_suffix(ending.size());
  }
  const std::size_t last = name.find_last_of(digits);
  if (last == std::string_view::npos) return "";
  std::size_t first = name.find_last_not_of(digits, last) + 1;
  while (first < last && name[first] == '0') ++first;
  return std::string(name.substr(first, last + 1 - first));
}

std::string only_value(const std::set<std::string>& values, std::string_view blank, const Settings& settings,
                       VersionId version) {
  if (values.size() == 1 && !values.begin()->empty()) return *values.begin();
  const std::string problem =
      values.size() > 1 ? fmt::format("both {} and {}", quote(*values.begin()), quote(*values.rbegin()))
                        : "nothing";
  fail(Errc::refused,
       "in version {}, --match {} gives {} for {}; put first a --match that names one file or folder of a "
       "checkpoint",
       version, quote(settings.match.front()), problem, blank);
}

bool stays_inside(const std::string& name) {
  const std::filesystem::path path = name;
  return path.is_relative() && path.lexically_normal() == path && *path.begin() != ".." &&
         path.has_filename();
}

void set_mode_and_time(const Descriptor& file, const files::Entry& entry) {
  if (!entry.properties) return;
  const files::Time& time = entry.properties->modified;
  const timespec times[] = {{0, UTIME_OMIT}, {time.seconds, time.nanoseconds}};
  if (::fchmod(file.get(), entry.properties->mode & ACCESSPERMS) != 0 || ::futimens(file.get(), times) != 0)
    fail_errno("set the mode and time of " + quote(entry.path));
}

FileId make_stub(const Job& job, const std::string& name, const files::Entry& file) {
  if (std::filesystem::exists(std::filesystem::symlink_status(job.names.path_of(name)))) {
    fail(Errc::refused,
         "the restart point has {}, and a real file of that name is in the way; move that away", quote(name));
  }
  const Descriptor stub = open_file(job.stubs.path_of(name), O_WRONLY | O_CREAT | O_EXCL, 0666);
  struct stat about{};
  if (::ftruncate(stub.get(), static_cast<off_t>(file.size)) != 0 || ::fstat(stub.get(), &about) != 0)
    fail_errno("make a stub for " + quote(name));
  set_mode_and_time(stub, file);
  return about.st_ino;
}

void put_back(const Job& job, const std::string& name, const files::Entry& file, const Version& version) {
  std::vector<std::byte> bytes(file.size);
  files::FileReader(version).read(file, 0, bytes);
  const Descriptor real = open_file(job.names.path_of(name), O_WRONLY | O_CREAT | O_TRUNC, 0666);
  write_at(real, bytes, 0);
  set_mode_and_time(real, file);
}

}  // namespace

std::vector<std::string> restart_words(std::string_view words, const Settings& settings,
                                       const Version& version) {
  const Names rules(settings);
  std::set<std::string> names;
  std::set<std::string> numbers;
  for (const files::Entry& entry : files::load_tree(version).entries) {
    const auto part = matched_part(settings.match.front(), entry.path);
    if (entry.kind == files::Kind::folder || !part || !rules.matches(entry.path)) continue;
    names.emplace(*part);
    numbers.insert(last_number_in(*part));
  }
  std::vector<std::string> filled;
  std::istringstream stream{std::string(words)};
  for (std::string word; stream >> word; filled.push_back(word)) {
    if (word.find("{number}") != std::string::npos)
      boost::replace_all(word, "{number}", only_value(numbers, "{number}", settings, version.id()));
    if (word.find("{name}") != std::string::npos)
      boost::replace_all(word, "{name}", only_value(names, "{name}", settings, version.id()));
  }
  return filled;
}

std::optional<Version> claim_run(const Job& job) {
  const Settings& settings = job.settings;
  if (settings.history == History::branch) {
    // The run must still be claimed before its dead jobs' stubs are removed.
    client::meet(job.run, job.me, {.goes_back = true, .claims = true}, settings.timeout);
    return std::nullopt;
  }
  std::optional<Version> version = job.run.restart(job.me);
  if (settings.names_restart && settings.restart != (version ? std::optional(version->id()) : std::nullopt)) {
    fail(Errc::refused,
         "the restart point of {} has changed since the program was given its arguments; start the job again",
         quote(settings.run));
  }
  return version;
}

CommittedFiles lay_out(const Job& job, const Version& version) {
  const files::SavedTree tree = files::load_tree(version);
  CommittedFiles stubs;
  for (const files::Entry& entry : tree.entries) {
    const std::string& name = entry.path;
    const bool copied = job.names.is_copied(name);
    if (name.empty() || (!copied && !job.names.matches(name))) continue;
    if (!stays_inside(name) || entry.kind == files::Kind::symbolic_link) {
      fail(
          Errc::refused,
          "{} in version {} is a link or leads out of the working folder; keep it out of --match and --also, "
          "or use cairn restore",
          quote(name), version.id());
    }
    const files::Entry* file = files::file_behind(tree.entries, entry);
    std::filesystem::create_directories(job.names.path_of(file == nullptr ? name : files::parent_of(name)));
    if (file == nullptr) continue;
    if (copied) put_back(job, name, *file, version);
    if (!copied) stubs[make_stub(job, name, *file)] = {version.id(), name, file->size};
  }
  if (stubs.empty() && job.settings.history == History::check) {
    fail(Errc::refused,
         "--match names no file of the restart point, version {0}; see cairn ls {1} {0}, or give --history "
         "branch to start afresh",
         version.id(), job.settings.run);
  }
  return stubs;
}

}  // namespace cairn::posix
