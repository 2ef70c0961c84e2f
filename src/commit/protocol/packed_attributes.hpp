// A version's attributes, kept in memory as they are stored. In a map, each would take a hundred bytes more.
#pragma once

#include "base/serial.hpp"

namespace cairn::commit {

class PackedAttributes {
 public:
  using Map = std::map<std::string, std::string>;

  PackedAttributes() = default;
  explicit PackedAttributes(const Map& attributes) : bytes_(serial::encode(attributes)) {}

  Map unpack() const { return serial::decode<Map>(encoded()); }
  bool contains(const std::string& name) const { return unpack().contains(name); }
  void clear() { std::string().swap(bytes_); }
  bool operator==(const PackedAttributes& other) const { return encoded() == other.encoded(); }

  std::string_view encoded() const { return bytes_.empty() ? std::string_view("\0", 1) : bytes_; }
  void decode(serial::Reader& in) {
    const std::string_view start = in.rest();
    for (auto texts = 2 * in.varint(start.size()); texts > 0; --texts) in.take(in.varint());
    bytes_ = start.substr(0, start.size() - in.rest().size());
  }

 private:
  std::string bytes_;
};

}  // namespace cairn::commit
