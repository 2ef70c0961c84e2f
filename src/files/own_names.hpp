// The names that a restore leaves in its target. Others that start alike are the user's.
#pragma once

#include <string_view>

namespace cairn::files {

constexpr std::string_view notice_suffix = "-called-off";

/// Whether it is that of a restore's record or notice. See Meeting.
bool is_record_name(std::string_view name);
/// Whether it is that of a folder into which a restore has moved what the version lacks.
bool is_extra_name(std::string_view name);

}  // namespace cairn::files
