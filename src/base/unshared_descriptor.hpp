#pragma once

#include "base/file.hpp"

namespace cairn {

/// A forked child closes its copy, which would keep the parent's bytes, locks or names. It must not destroy
/// the object; see fork.hpp.
class UnsharedDescriptor : public Descriptor {
 public:
  explicit UnsharedDescriptor(Descriptor descriptor);
  ~UnsharedDescriptor();
  UnsharedDescriptor(const UnsharedDescriptor&) = delete;
  UnsharedDescriptor& operator=(const UnsharedDescriptor&) = delete;
};

}  // namespace cairn
