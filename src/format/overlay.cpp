#include "format/overlay.hpp"

#include <algorithm>
#include <set>

#include "format/entry.hpp"

namespace cairn::format {

Overlay::Overlay(std::unique_ptr<Cursor> written, std::unique_ptr<Cursor> base,
                 const std::vector<std::string>& erased_prefixes)
    : written_(std::move(written)), base_(std::move(base)) {
  for (const std::string& prefix : std::set(erased_prefixes.begin(), erased_prefixes.end())) {
    if (prefixes_.empty() || !prefix.starts_with(prefixes_.back())) prefixes_.push_back(prefix);
  }
  step_written();
  if (base_) step_base();
}

void Overlay::step_written() {
  if (written_->next()) {
    ++written_entries_;
  } else {
    written_.reset();
  }
}

void Overlay::step_base() {
  while (base_->next()) {
    if (!under_erased_prefix(base_->key())) return;
  }
  base_.reset();
}

bool Overlay::under_erased_prefix(std::string_view key) const {
  const auto above = std::upper_bound(prefixes_.begin(), prefixes_.end(), key);
  return above != prefixes_.begin() && key.starts_with(*std::prev(above));
}

bool Overlay::next() {
  if (current_ != nullptr) inherited() ? step_base() : step_written();
  for (; written_ && (!base_ || written_->key() <= base_->key()); step_written()) {
    const std::string_view key = written_->key();
    if (base_ && base_->key() == key) step_base();
    if (!written_->value().empty()) return current_ = written_.get(), true;
    while (base_ && range_bound(base_->key()) == key) step_base();
  }
  current_ = base_.get();
  return current_ != nullptr;
}

}  // namespace cairn::format
