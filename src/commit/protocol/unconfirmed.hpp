#pragma once

namespace cairn::commit {

/// The attribute of a version whose writer could not know that it is whole. While such a version is the
/// restart point, prunes spare the one before it.
constexpr const char* unconfirmed_attribute = "cairn.unconfirmed";

}  // namespace cairn::commit
