// Where put gets a block's bytes from, and whether they were all there.
#pragma once

#include <cairn/cairn.hpp>

#include "files/changes.hpp"
#include "files/sharing.hpp"

namespace cairn::cli {

class Input {
 public:
  /// "-" is standard input. Throws Invalid unless it can be read. A pipe, socket or device ends the same way
  /// whether or not all its data came, so it needs `allow_pipe`.
  static Input from_file(std::string key, std::string file, bool allow_pipe);
  /// What the shell command prints. It starts in `send`.
  static Input from_command(std::string key, std::string command);

  const std::string& key() const { return key_; }
  /// Known for a regular file.
  std::optional<std::uint64_t> size() const;

  /// Throws Aborted if the file has changed since from_file, or the command fails.
  void send(Transaction& transaction, const files::OnBytes& on_bytes);
  /// For when all inputs are sent. Throws Aborted if the file has changed in a way that `send` cannot see.
  void check_contents(Transaction& transaction) const;

 private:
  Descriptor open() const;
  void check_stamp(const Descriptor& file) const;
  [[noreturn]] void fail_changed() const;
  void send_stream(Transaction& transaction, const Descriptor& stream, const files::OnBytes& on_bytes) const;
  void send_output(Transaction& transaction, const files::OnBytes& on_bytes) const;

  std::string key_;
  std::string source_;
  bool is_command_ = false;
  std::optional<files::Stamp> stamp_;  ///< Of a regular file.
  files::StampTick tick_;
  std::vector<files::Range> ranges_;   ///< What is to be read of it.
  std::optional<std::string> digest_;  ///< If it must be read again.
};

}  // namespace cairn::cli
