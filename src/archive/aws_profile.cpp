#include "archive/aws_profile.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <fstream>

#include "base/result.hpp"

namespace cairn::archive {
namespace {

using Section = std::map<std::string, std::string>;

/// In `[profile  "a b"]`, neither the quotes nor the second space are part of the name.
std::string plain_heading(const std::string& heading) {
  for (const std::string kind : {"profile ", "services "}) {
    if (heading.starts_with(kind))
      return kind + boost::trim_copy_if(heading.substr(kind.size()), boost::is_any_of(" \t\"'"));
  }
  return heading;
}

/// An INI file as Python reads it: names are in any case, and end at "=" or ":".
/// The indented lines below "outer =" are stored as "outer.inner".
std::map<std::string, Section> read_sections(const std::string& path) {
  std::map<std::string, Section> sections;
  std::error_code ignored;
  if (!std::filesystem::exists(path, ignored)) return sections;
  std::ifstream file(path);
  if (!file) fail(Errc::invalid, "cannot read {}", path);

  std::string section;
  std::string outer;
  for (std::string raw; std::getline(file, raw);) {
    if (raw.starts_with("\xEF\xBB\xBF")) raw.erase(0, 3);
    const std::string line = boost::trim_copy(raw);
    if (line.empty() || line[0] == '#' || line[0] == ';') continue;
    if (line[0] == '[') {
      section = plain_heading(boost::trim_copy(line.substr(1, line.find(']') - 1)));
      sections[section];
      outer.clear();
    } else if (const auto equals = line.find_first_of("=:"); equals != std::string::npos) {
      const std::string name =
          boost::to_lower_copy(boost::trim_copy(line.substr(0, equals)), std::locale::classic());
      const std::string value = boost::trim_copy(line.substr(equals + 1));
      const bool nested = !outer.empty() && raw[0] != line[0];
      sections[section][nested ? outer + name : name] = value;
      if (!nested) outer = value.empty() ? name + "." : "";
    }
  }
  return sections;
}

std::string path_of(const Environment& environment, const char* variable, const char* usual_name) {
  std::string path = environment(variable);
  if (path.empty()) path = fmt::format("~/.aws/{}", usual_name);
  return path.starts_with("~/") ? environment("HOME") + path.substr(1) : path;
}

}  // namespace

Section read_aws_profile(const Environment& environment) {
  const std::string config_path = path_of(environment, "AWS_CONFIG_FILE", "config");
  const std::string credentials_path = path_of(environment, "AWS_SHARED_CREDENTIALS_FILE", "credentials");
  auto config = read_sections(config_path);
  auto credentials = read_sections(credentials_path);

  std::string name = environment("AWS_PROFILE");
  if (name.empty()) name = environment("AWS_DEFAULT_PROFILE");
  if (name.empty()) name = "default";
  const std::string heading = "profile " + name;
  if (name != "default" && !config.contains(heading) && !credentials.contains(name)) {
    fail(Errc::invalid, "the AWS profile is \"{}\", but neither {} nor {} has it", name, config_path,
         credentials_path);
  }

  Section profile = credentials[name];
  // A token is good only with the keys beside it.
  if (profile.contains("aws_access_key_id")) profile.emplace("aws_session_token", "");
  profile.merge(config[heading]);
  if (name == "default") profile.merge(config[name]);
  const std::string& endpoint = config["services " + profile["services"]]["s3.endpoint_url"];
  if (!endpoint.empty()) profile["endpoint_url"] = endpoint;
  return profile;
}

}  // namespace cairn::archive
