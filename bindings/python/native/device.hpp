#pragma once

#include <cairn/device.hpp>

#include "call.hpp"

namespace cairn::python {

/// A Python copy function, for the length of one call of the library. Empty for None.
DeviceCopy to_copy(py::handle function, Unlocked& unlocked);

}  // namespace cairn::python
