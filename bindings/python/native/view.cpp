#include "view.hpp"

#include <bit>

#include "base/text.hpp"

namespace cairn::python {

View::View(py::handle object, Access access) {
  if (PyObject_GetBuffer(object.ptr(), &buffer_, access) != 0) throw py::error_already_set();
}

void View::require_plain_bytes() const {
  if (!dense()) fail(Errc::invalid, "raw bytes need memory that is contiguous in C order");
  bool in_name = false;
  for (const char code : std::string_view(buffer_.format)) {
    in_name ^= code == ':';
    if (code == 'O' && !in_name) fail(Errc::invalid, "an array of Python objects is not raw bytes");
  }
}

Type View::type() const {
  static_assert(std::endian::native == std::endian::little);
  std::string_view code = buffer_.format;
  code.remove_prefix(std::min(code.find_first_not_of("@=<"), code.size()));
  const auto among = [&](std::string_view codes) {
    return code.size() == 1 && codes.find(code) != codes.npos;
  };
  if (hides_records()) {
    fail(Errc::invalid,
         "the elements are packed records or unions of {} bytes, whose fields the buffer does not name; "
         "put numpy.frombuffer of it with a dtype, each field by itself, or bytes",
         buffer_.itemsize);
  }
  const int width = std::countr_zero(static_cast<std::size_t>(buffer_.itemsize));
  if (among("c") || PyBytes_Check(buffer_.obj) || PyByteArray_Check(buffer_.obj)) return Type::bytes;
  if (among("?")) return Type::boolean;
  if (among("e")) return Type::f16;
  if (code == "Zf") return Type::c64;
  if (code == "Zd") return Type::c128;
  if (among("f")) return Type::f32;
  if (among("d")) return Type::f64;
  if (among("bhilqn")) return std::array{Type::i8, Type::i16, Type::i32, Type::i64}.at(width);
  if (among("BHILQN")) return std::array{Type::u8, Type::u16, Type::u32, Type::u64}.at(width);
  if (holds_records())
    fail(Errc::invalid, "a box or a stream cannot be of records; put each field by itself, or use put");
  fail(Errc::invalid,
       "the elements have the buffer format {}, but must be booleans, integers, or floats or complex numbers "
       "up to double precision, in the machine's "
       "byte order; use a .view() of those, .astype(), or bytes",
       quote(buffer_.format));
}

Type View::wide_type() const {
  const bool record = std::string_view(buffer_.format).find_first_of("{s") != std::string_view::npos;
  if (buffer_.itemsize == 1 || record || hides_records()) return Type::bytes;
  return type();
}

bool View::holds_records() const { return std::string_view(buffer_.format).starts_with("T{"); }

// That is how ctypes gives what it has no format for.
bool View::hides_records() const { return std::string_view(buffer_.format) == "B" && buffer_.itemsize != 1; }

std::string View::fields() const {
  if (!holds_records()) return {};
  return helpers.describe_records(py::handle(buffer_.obj)).cast<std::string>();
}

std::pair<Point, Target> View::block() const {
  if (!holds_records()) return {count(), cells()};
  std::pair<Point, Target> bytes{count(), {data()}};
  if (buffer_.ndim == 0) bytes.first.push_back(1);
  bytes.first.push_back(buffer_.itemsize);
  if (!dense()) {
    bytes.second.strides.assign(buffer_.strides, buffer_.strides + buffer_.ndim);
    bytes.second.strides.push_back(1);
  }
  return bytes;
}

Layout View::layout() const {
  if (holds_records()) {
    const Point shape = block().first;
    return {Type::bytes, {shape.begin(), shape.end()}, fields()};
  }
  Layout layout{type()};
  if (layout.type != Type::bytes) layout.shape.assign(buffer_.shape, buffer_.shape + buffer_.ndim);
  return layout;
}

Target View::cells() const {
  if (dense()) return {data(), type(), {}};
  return {data(), type(), {buffer_.strides, buffer_.strides + buffer_.ndim}};
}

}  // namespace cairn::python
