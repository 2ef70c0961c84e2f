#include "posix/leftovers.hpp"

#include <unistd.h>

#include <ranges>

#include "base/file.hpp"
#include "base/serial.hpp"

namespace cairn::posix {
namespace {

using FolderNames = std::set<std::string>;

std::string old_folders_file(const std::string& private_folder) { return private_folder + "/folders"; }

// An empty folder with a checkpoint's name would mislead a program that looks for its newest one.
void remove_job(const Names& names, const std::string& private_folder, const Survey& survey) {
  if (auto text = attempt([&] { return read_file(old_folders_file(private_folder)); }); text.ok()) {
    const auto spared = serial::decode<FolderNames>(text.value());
    for (const Found& folder : std::views::reverse(survey.folders)) {
      if (!spared.contains(folder.name)) ::rmdir(names.path_of(folder.name).c_str());
    }
  }
  // A job that has lost the run may still be adding marks.
  std::error_code ignored;
  std::filesystem::remove_all(private_folder, ignored);
}

}  // namespace

Survey move_in(const Names& names, const Stubs& stubs) {
  Survey survey = take_survey(names, stubs);
  for (const std::string& path : survey.dead_stubs) std::filesystem::remove(path);
  for (const std::string& owner : survey.dead_jobs) remove_job(names, stubs.private_folder_of(owner), survey);
  if (!survey.dead_jobs.empty()) survey = take_survey(names, stubs);

  FolderNames old;
  for (const Found& folder : survey.folders) old.insert(folder.name);
  create_private_folder(stubs.private_folder());
  write_file_durably(old_folders_file(stubs.private_folder()), serial::encode(old));
  return survey;
}

void move_out(const Names& names, const Stubs& stubs) {
  const Survey survey = take_survey(names, stubs);
  for (const Found& stub : survey.stubs) std::filesystem::remove(stubs.path_of(stub.name));
  remove_job(names, stubs.private_folder(), survey);
}

}  // namespace cairn::posix
