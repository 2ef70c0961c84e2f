#include "files/own_names.hpp"

#include "client/tree/tree.hpp"

namespace cairn::files {
namespace {

/// Takes `lead` and that many hexadecimal digits off the name, if it starts with them.
bool take_token(std::string_view& name, std::string_view lead, std::size_t digits) {
  const std::size_t end = std::min(name.find_first_not_of("0123456789abcdef", lead.size()), name.size());
  if (!name.starts_with(lead) || end != lead.size() + digits) return false;
  name.remove_prefix(end);
  return true;
}

}  // namespace

bool is_record_name(std::string_view name) {
  if (!take_token(name, record_prefix, 16)) return false;
  take_token(name, "-", 12);  // Ranks that meet in the folder add that.
  return name.empty() || name == notice_suffix;
}

bool is_extra_name(std::string_view name) {
  return name.starts_with(extra_prefix) && name != extra_prefix &&
         name.find_first_not_of("0123456789", extra_prefix.size()) == name.npos;
}

}  // namespace cairn::files
