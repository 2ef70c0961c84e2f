// What the base of an open version has, so that a writer erases nothing by a wrong name.
#pragma once

#include "client/context.hpp"
#include "client/read/segment_reader.hpp"

namespace cairn::client {

/// It reads nothing until it is asked.
class BaseIndex {
 public:
  BaseIndex(Context& context, std::string run, VersionId version)
      : context_(context),
        run_(std::move(run)),
        version_(version),
        segments_(context.session, context.patience()) {}

  /// These take keys of the index.
  bool has(std::string_view key) { return index().find(key, finger_).has_value(); }
  bool has_any_below(const std::string& prefix);

  /// Throws NotFound.
  [[noreturn]] void fail_lacks(std::string_view what) const;

 private:
  const format::IndexReader& index();

  Context& context_;
  const std::string run_;
  const VersionId version_;
  SegmentReader segments_;
  std::optional<format::IndexReader> index_;
  format::IndexReader::Finger finger_;
};

}  // namespace cairn::client
