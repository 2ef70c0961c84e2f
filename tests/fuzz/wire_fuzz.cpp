// Any bytes give Invalid, or messages that encode to those same bytes; and none completes a handshake.
#include <cstring>

#include "base/crc32c.hpp"
#include "net/handshake.hpp"
#include "net/inbox.hpp"
#include "net/outbox.hpp"

namespace {

using namespace cairn;
using namespace cairn::net;

/// Repairs the checksums, which a fuzzer cannot guess, so that it reaches what lies behind them.
void seal(ByteSpan stream) {
  const auto field = [&](std::size_t offset) {
    std::uint32_t value = 0;
    std::memcpy(&value, &stream[offset], sizeof value);
    return std::size_t{value};
  };
  const auto put_checksum = [&](std::size_t offset, ByteView covered) {
    const std::uint32_t checksum = crc32c(covered);
    std::memcpy(&stream[offset], &checksum, sizeof checksum);
  };
  while (stream.size() >= sizeof(HeaderBytes)) {
    const ByteSpan rest = stream.subspan(sizeof(HeaderBytes));
    put_checksum(24, rest.first(std::min(field(16), rest.size())));
    put_checksum(28, stream.first(28));
    stream = rest.subspan(std::min(field(16) + field(20), rest.size()));
  }
}

void check_message(Message message, std::string_view source, bool trusted) {
  require(trusted || source.size() <= sizeof(HeaderBytes) + stranger_head_bytes, "a stranger sends little");
  Outbox outbox;
  Incoming& content = message.content;
  outbox.push(message.kind, message.call, {content.type, std::move(content.head), {content.body}});
  std::array<ByteView, 3> pieces;
  std::string again;
  for (const ByteView piece : outbox.gather(pieces)) again += text_of(piece);

  // Only the sender knows a body's class, so the message says just whether it had one.
  HeaderBytes header_bytes;
  std::memcpy(header_bytes.data(), source.data(), sizeof header_bytes);
  Header header = parse_header(header_bytes, trusted);
  require(encode_header(header) == header_bytes, "a header encodes to the bytes that it came from");
  require(message.paced == (header.priority != Priority::small_read),
          "a message is paced as its header says");
  require(!message.paced || (may_be_paced(message.kind) && content.body.empty() == message.passed),
          "only bulk is paced");

  std::string rest(source.substr(sizeof header_bytes));
  if (header.offer != Offer::firm) {
    const std::size_t last = rest.find_first_not_of(static_cast<char>(Mark::alive), header.head_bytes);
    require(rest.at(last) == static_cast<char>(message.passed ? Mark::pass : Mark::body),
            "an offer ends as its mark says");
    rest.erase(header.head_bytes, last + 1 - header.head_bytes);
  }
  require(header.offer != Offer::firm || !message.passed, "only an offer is passed");
  if (message.passed) header.body_bytes = 0;
  header.priority = Priority::small_read;
  header.offer = Offer::firm;
  // Each process gives its own lag.
  std::memcpy(header_bytes.data(), again.data(), sizeof header_bytes);
  header.lag = parse_header(header_bytes, trusted).lag;
  require(again == std::string(text_of(encode_header(header))).append(rest),
          "a message encodes to the bytes that it came from");
}

Done read_messages(std::string_view stream, std::size_t step, bool trusted) {
  Inbox inbox;
  if (trusted) inbox.trust();
  for (std::size_t start = 0, next = 0; next < stream.size();) {
    const ByteView piece = bytes_of(stream.substr(next, step));
    next += piece.size() - inbox.copy_in(piece).size();
    if (inbox.stage() == Inbox::Stage::needs_body) inbox.give_body(Buffer::allocate(inbox.body_bytes()));
    if (inbox.stage() != Inbox::Stage::complete) continue;
    check_message(inbox.take(), stream.substr(start, next - start), trusted);
    start = next;
  }
  return {};
}

void shake_hands(Role role, std::string_view bytes, std::size_t hello_bytes) {
  static const Identity own("a secret");
  Handshake handshake(role, own, {"some addresses"});
  const std::string_view hello = bytes.substr(0, hello_bytes);
  const auto result = attempt([&] {
    handshake.receive(hello);
    return handshake.receive(bytes.substr(hello.size()));
  });
  require(!result.ok() && !handshake.done(), "no proof is made without the secret");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const std::uint8_t choices = data[0];
  const std::size_t step = data[1] + 1;
  std::string stream(reinterpret_cast<const char*>(data) + 2, size - 2);
  shake_hands((choices & 1) != 0 ? Role::client : Role::server, stream, step);
  if ((choices & 2) != 0) seal(std::as_writable_bytes(std::span(stream)));
  const auto result = attempt([&] { return read_messages(stream, step, (choices & 4) != 0); });
  require(result.ok() || result.code() == Errc::invalid, "bad bytes give Invalid");
  return 0;
}
