// A record that uses every type that serial.hpp supports.
#pragma once

#include "base/clock.hpp"
#include "base/ids.hpp"
#include "base/serial.hpp"

namespace cairn::serial::test {

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Leaf {
  std::uint8_t small = 0;
  std::string text;

  bool operator==(const Leaf&) const = default;
};

struct Sample {
  bool flag = false;
  std::uint16_t port = 0;
  std::uint64_t number = 0;
  TxnId txn{};
  Millis wait{};
  Status status;
  std::optional<Leaf> maybe;
  std::vector<Leaf> leaves;
  std::map<std::string, std::vector<std::uint32_t>> table;
  std::pair<std::uint32_t, std::string> pair;
  std::variant<Nothing, std::uint64_t, Leaf> choice;

  bool operator==(const Sample&) const = default;
};

}  // namespace cairn::serial::test
