// Python's memory, seen through the buffer protocol. That needs nothing of NumPy's ABI, so one build serves
// all its versions.
#pragma once

#include <cairn/array.hpp>

#include "call.hpp"

namespace cairn::python {

/// While it exists, the memory can neither be freed nor resized. Make and destroy it with the GIL held.
class View {
 public:
  enum Access { read = PyBUF_RECORDS_RO, write = PyBUF_RECORDS };

  View(py::handle object, Access access);
  ~View() { PyBuffer_Release(&buffer_); }
  View(const View&) = delete;
  View& operator=(const View&) = delete;

  void* data() const { return buffer_.buf; }
  std::size_t size() const { return buffer_.len; }
  /// Whether the elements lie side by side in C order.
  bool dense() const { return PyBuffer_IsContiguous(&buffer_, 'C') != 0; }
  /// Throws Invalid unless the memory is dense and holds no references to objects.
  void require_plain_bytes() const;
  /// Throws Invalid for elements that the store has no type for.
  Type type() const;
  /// The same for numbers wider than a byte. Bytes and records give Type::bytes.
  Type wide_type() const;
  Layout layout() const;
  Point count() const { return {buffer_.shape, buffer_.shape + buffer_.ndim}; }
  Target cells() const;
  /// Both of those. Records count as bytes, along an added last dimension.
  std::pair<Point, Target> block() const;
  /// As in a Layout.
  std::string fields() const;

 private:
  bool holds_records() const;
  bool hides_records() const;

  Py_buffer buffer_{};
};

}  // namespace cairn::python
