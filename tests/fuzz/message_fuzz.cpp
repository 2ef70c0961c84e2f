// No series of messages crashes a coordinator or a relay, or leaves a catalog that does not load.
#include "unit/commit/decoders.hpp"
#include "unit/commit/samples.hpp"

using namespace cairn;

// The input is a list of edits to a plausible conversation, so that even a short one reaches the state
// machines. It is also tried as a message by itself.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::vector<std::string> conversation = commit::sample_conversation();
  std::vector<std::string> messages = conversation;
  for (std::size_t at = 0; at + 3 <= size; at += 3) {
    std::string& message = messages[data[at] % messages.size()];
    message[data[at + 1] % message.size()] = static_cast<char>(data[at + 2]);
  }
  messages.emplace_back(reinterpret_cast<const char*>(data), size);
  commit::probe_messages(messages);
  return 0;
}
