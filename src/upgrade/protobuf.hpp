// Reads the protocol buffers that etcd stores.
#pragma once

#include <algorithm>

#include "base/serial.hpp"

namespace cairn::upgrade {

/// A message's fields by number. It refers to the bytes that it was made from. Throws Corrupt.
class Protobuf {
 public:
  explicit Protobuf(std::string_view bytes) {
    constexpr unsigned number_type = 0, bytes_type = 2;
    for (serial::Reader in(bytes); !in.done();) {
      const std::uint64_t tag = in.varint();
      const unsigned type = tag & 7;
      if (type != number_type && type != bytes_type) fail(Errc::corrupt, "a field has wire type {}", type);
      const std::uint64_t number = in.varint();
      fields_.push_back({tag >> 3, number, type == bytes_type ? in.take(number) : std::string_view()});
    }
  }

  bool has(unsigned field) const { return std::ranges::count(fields_, field, &Field::id) > 0; }
  /// An absent field is zero, or empty.
  std::uint64_t number(unsigned field) const { return find(field).number; }
  std::string_view bytes(unsigned field) const { return find(field).bytes; }

  std::vector<Protobuf> messages(unsigned field) const {
    std::vector<Protobuf> all;
    for (const Field& one : fields_) {
      if (one.id == field) all.emplace_back(one.bytes);
    }
    return all;
  }

 private:
  struct Field {
    std::uint64_t id = 0;
    std::uint64_t number = 0;
    std::string_view bytes;
  };

  Field find(unsigned field) const {
    const auto found = std::ranges::find(fields_, field, &Field::id);
    return found == fields_.end() ? Field{} : *found;
  }

  std::vector<Field> fields_;
};

}  // namespace cairn::upgrade
