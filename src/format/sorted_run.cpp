#include "format/sorted_run.hpp"

#include <utility>

#include "base/serial.hpp"

namespace cairn::format {
namespace {

constexpr std::uint8_t run_version = 2;

class RunCursor final : public Cursor {
 public:
  explicit RunCursor(std::string_view run) : in_(run) {}
  explicit RunCursor(std::string&& run) : owned_(std::move(run)), in_(owned_) {}

  bool next() override {
    if (in_.done()) return false;
    if (!std::exchange(started_, true)) check_version("a list of keys", in_.take(1)[0], run_version);
    const std::size_t shared = in_.varint();
    const std::string_view suffix = in_.take(in_.varint());
    if (!rises(key_, shared, suffix) && !repeats(key_, shared, suffix)) {
      fail(Errc::corrupt, "a list of keys is out of order");
    }
    key_.replace_from(shared, suffix);
    const std::size_t head = in_.varint(value_.size());
    const std::size_t tail = in_.varint(value_.size() - head);
    const std::string_view middle = in_.take(in_.varint());
    if (const std::size_t replaced = value_.size() - head - tail; replaced == middle.size()) {
      copy_short(middle, value_.data() + head);
    } else {
      value_.replace(head, replaced, middle);
    }
    return true;
  }
  std::string_view key() const override { return key_; }
  std::string_view value() const override { return value_; }

 private:
  std::string owned_;
  serial::Reader in_;
  bool started_ = false;
  GrowingText key_;
  std::string value_;
};

/// A tournament in which each match remembers its loser, so a new entry replays just one path.
/// Match M is played between the winners of 2M and 2M + 1, and input I enters at size + I.
class MergeCursor final : public Cursor {
 public:
  explicit MergeCursor(std::vector<std::unique_ptr<Cursor>> inputs) : inputs_(std::move(inputs)) {}

  bool next() override {
    if (inputs_.empty()) return false;
    if (losers_.empty()) {
      losers_.resize(inputs_.size());
      winner_ = play(1);
    } else if (!winner_.ended) {
      winner_ = advance(winner_.input);
      for (std::size_t match = (inputs_.size() + winner_.input) / 2; match > 0; match /= 2) {
        if (beats(losers_[match], winner_)) std::swap(losers_[match], winner_);
      }
    }
    return !winner_.ended;
  }
  std::string_view key() const override { return winner_.key; }
  std::string_view value() const override { return inputs_[winner_.input]->value(); }

 private:
  struct Head {
    std::string_view key;
    std::uint32_t input = 0;
    bool ended = true;
  };

  static bool beats(const Head& a, const Head& b) {
    if (a.ended || b.ended) return !a.ended;
    const int order = a.key.compare(b.key);
    return order < 0 || (order == 0 && a.input < b.input);
  }

  Head advance(std::uint32_t input) {
    if (!inputs_[input]->next()) return {{}, input, true};
    return {inputs_[input]->key(), input, false};
  }

  Head play(std::size_t match) {
    if (match >= inputs_.size()) return advance(match - inputs_.size());
    Head winner = play(2 * match);
    losers_[match] = play(2 * match + 1);
    if (beats(losers_[match], winner)) std::swap(losers_[match], winner);
    return winner;
  }

  std::vector<std::unique_ptr<Cursor>> inputs_;
  std::vector<Head> losers_;
  Head winner_;
};

}  // namespace

void RunBuilder::add(std::string_view key, std::string_view value) {
  const std::size_t shared = shared_prefix(last_key_, key);
  const std::string_view suffix = key.substr(shared);
  if (!rises(last_key_, shared, suffix) && !repeats(last_key_, shared, suffix)) {
    fail(Errc::invalid, "keys were added to a list out of order");
  }
  const std::size_t head = shared_prefix(last_value_, value);
  const std::size_t tail = shared_suffix(std::string_view(last_value_).substr(head), value.substr(head));
  const std::string_view middle = value.substr(head, value.size() - head - tail);
  char* out = bytes_.write_from(
      bytes_.size(), 1 + 5 * serial::most_varint_bytes<std::uint64_t> + suffix.size() + middle.size());
  if (bytes_.size() == 0) *out++ = run_version;
  out = copy_short(suffix, serial::write_varint(serial::write_varint(out, shared), suffix.size()));
  out = serial::write_varint(serial::write_varint(out, head), tail);
  bytes_.end_at(copy_short(middle, serial::write_varint(out, middle.size())));
  spared_bytes_ += head + tail;
  last_key_.replace_from(shared, suffix);
  last_value_.replace_from(head, value.substr(head));
}

std::string RunBuilder::finish() {
  std::string run(bytes_);
  for (GrowingText* text : {&bytes_, &last_key_, &last_value_}) text->clear();
  spared_bytes_ = 0;
  return run;
}

std::unique_ptr<Cursor> read_run(std::string run) { return std::make_unique<RunCursor>(std::move(run)); }
std::unique_ptr<Cursor> view_run(std::string_view run) { return std::make_unique<RunCursor>(run); }

std::unique_ptr<Cursor> merge(std::vector<std::unique_ptr<Cursor>> inputs) {
  if (inputs.size() == 1) return std::move(inputs.front());
  return std::make_unique<MergeCursor>(std::move(inputs));
}

}  // namespace cairn::format
