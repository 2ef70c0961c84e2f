// The memory behind what the C interface returns.
#pragma once

#include <cairn/cairn.h>
#include <cairn/types.hpp>

#include <functional>
#include <memory>
#include <tuple>

namespace cairn::c {

/// Owns the objects that C structs point into. None of them moves.
class Arena {
 public:
  template <class T>
  const T& keep(T value) {
    const auto kept = std::make_shared<T>(std::move(value));
    kept_.push_back(kept);
    return *kept;
  }

  /// A C array of what `convert` makes of each item.
  template <class Items, class Convert>
  const auto* array(const Items& items, Convert convert) {
    std::vector<std::decay_t<std::invoke_result_t<Convert, typename Items::const_reference>>> converted;
    converted.reserve(items.size());
    for (const auto& item : items) converted.push_back(std::invoke(convert, item));
    return keep(std::move(converted)).data();
  }

  /// These point into their arguments, which must last as long as the arena.
  const cairn_version_info* view(const VersionInfo& info);
  cairn_name_list view(const std::vector<std::string>& names);

 private:
  std::vector<std::shared_ptr<const void>> kept_;
};

/// Returns what `build` makes in a new arena, which cairn_free finds just before it.
template <class Build, class T = std::invoke_result_t<Build, Arena&>>
const T* publish(Build build) {
  struct Published {
    Arena* arena;
    T value;
  };
  static_assert(offsetof(Published, value) == sizeof(void*));
  auto arena = std::make_unique<Arena>();
  const Published& published = arena->keep(Published{arena.get(), build(*arena)});
  std::ignore = arena.release();
  return &published.value;
}

template <class T>
const T* pointer_to(const std::optional<T>& value) {
  return value ? &*value : nullptr;
}

}  // namespace cairn::c
