#include "client/read/far_keys.hpp"

#include "client/segments/parts_fetch.hpp"
#include "format/fixed.hpp"

namespace cairn::client {
namespace {

using protocol::FindEntries;

constexpr std::size_t most_keys_in_leaf = 16;
// Fewer leaves take no longer to fetch.
constexpr std::size_t least_leaves = 32;

struct Question {
  FindEntries request;
  std::vector<std::size_t> numbers;
  std::future<Result<Buffer>> reply;
};

/// Empty unless they are sound.
std::vector<std::string> values_in(const Buffer& reply, const FindEntries& request) {
  if (reply.size() < sizeof(std::uint32_t)) return {};
  const ByteView values = reply.span().first(reply.size() - sizeof(std::uint32_t));
  if (parts_checksum(request.leaves.front().page, values) !=
      format::load<std::uint32_t>(&reply.span()[values.size()]))
    return {};
  return serial::decode<std::vector<std::string>>(text_of(values));
}

}  // namespace

void find_far_keys(Links& links, const format::IndexReader& index, const format::IndexReader::KeyAt& key_at,
                   std::size_t count, const std::function<void(std::size_t, std::string_view)>& found) {
  for (std::size_t next = 0; count - next >= least_leaves;) {
    std::map<NodeId, Question> questions;
    std::size_t leaves = 0;
    for (std::size_t bytes = 0;
         next < count && leaves < FindEntries::most_leaves && bytes < FindEntries::most_bytes;) {
      const auto leaf = index.leaf_of(key_at, next, count);
      if (!leaf) return;
      const std::size_t first = std::exchange(next, leaf->second);
      if (next - first > most_keys_in_leaf) continue;
      ++leaves;
      Question& question = questions[owner_of(links, leaf->first.segment.id)];
      auto& keys = question.request.leaves.emplace_back(leaf->first).keys;
      for (std::size_t number = first; number < next; ++number) {
        bytes += keys.emplace_back(key_at(number)).size();
        question.numbers.push_back(number);
      }
    }
    if (leaves < least_leaves) continue;
    std::erase_if(questions, [&](const auto& question) { return !links.prompt(question.first); });
    for (auto& [node, question] : questions)
      question.reply = links.start(node, Lane::small, question.request);
    const Instant due = after(FindEntries::life);
    for (auto& [node, question] : questions) {
      const auto values = values_in(reply_or_nothing(links, node, question.reply, due), question.request);
      for (std::size_t i = 0; i < std::min(values.size(), question.numbers.size()); ++i) {
        if (!values[i].empty()) found(question.numbers[i], values[i]);
      }
    }
  }
}

}  // namespace cairn::client
