#include "net/wire.hpp"

#include <bit>
#include <cmath>

#include "base/crc32c.hpp"
#include "base/limits.hpp"

namespace cairn::net {
namespace {

constexpr std::array<char, 4> magic = {'C', 'R', 'N', 'W'};
/// A lag travels as the square root of so many.
constexpr Millis lag_unit = 4ms;
constexpr double largest_lag_root = 31;

struct Layout {
  std::array<char, 4> magic;
  Kind kind : 6;
  Offer offer : 2;
  std::uint8_t pace : 3;
  std::uint8_t lag : 5;
  std::uint16_t type;
  std::uint64_t call;
  std::uint32_t head_bytes;
  std::uint32_t body_bytes;
  std::uint32_t head_checksum;
  std::uint32_t checksum;
};
static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<Layout>);

std::uint32_t checksum_of(const Layout& layout) {
  return crc32c(std::as_bytes(std::span(&layout, 1)).first(offsetof(Layout, checksum)));
}

bool may_have_body(Kind kind) { return kind == Kind::call || kind == Kind::reply || kind == Kind::notice; }

}  // namespace

Status check_sizes(std::size_t head_bytes, std::size_t body_bytes) {
  if (head_bytes > limits::message_head_bytes)
    return failure(Errc::invalid, "a message's head of {} bytes is over the limit of {}", head_bytes,
                   limits::message_head_bytes);
  if (body_bytes > limits::message_body_bytes)
    return failure(Errc::invalid, "a message's body of {} bytes is over the limit of {}", body_bytes,
                   limits::message_body_bytes);
  return {};
}

HeaderBytes encode_header(const Header& header) {
  Layout layout{
      .magic = magic,
      .kind = header.kind,
      .offer = header.offer,
      .pace = static_cast<std::uint8_t>(header.priority),
      .lag = static_cast<std::uint8_t>(std::min(std::sqrt(header.lag / lag_unit), largest_lag_root)),
      .type = header.type,
      .call = header.call,
      .head_bytes = header.head_bytes,
      .body_bytes = header.body_bytes,
      .head_checksum = header.head_checksum};
  layout.checksum = checksum_of(layout);
  return std::bit_cast<HeaderBytes>(layout);
}

Header parse_header(const HeaderBytes& bytes, bool trusted) {
  const auto layout = std::bit_cast<Layout>(bytes);
  if (layout.magic != magic) fail(Errc::invalid, "the bytes received are not in Cairn's protocol");
  if (layout.checksum != checksum_of(layout)) fail(Errc::invalid, "a message's header failed its checksum");
  if (layout.kind < Kind::handshake || layout.kind > Kind::withdraw)
    fail(Errc::invalid, "a message is of an unknown kind");
  const auto priority = static_cast<Priority>(layout.pace);
  const auto offer = layout.offer;
  if (priority > last_priority || offer > Offer::urgent)
    fail(Errc::invalid, "a message is of an unknown class");
  if (priority != Priority::small_read && (layout.body_bytes == 0 || !may_be_paced(layout.kind)))
    fail(Errc::invalid, "only the body of a call or a reply can be paced");
  if (offer != Offer::firm && (priority == Priority::small_read || layout.kind != Kind::call))
    fail(Errc::invalid, "only the paced body of a call can be passed");
  if (const Status sizes = check_sizes(layout.head_bytes, layout.body_bytes); !sizes.ok()) raise(sizes);
  if (layout.body_bytes != 0 && !may_have_body(layout.kind))
    fail(Errc::invalid, "a message of kind {} cannot have a body", static_cast<int>(layout.kind));
  if (!trusted && layout.kind != Kind::handshake && layout.kind != Kind::goodbye)
    fail(Errc::invalid, "a message came before the handshake was complete");
  if (!trusted && layout.head_bytes > stranger_head_bytes)
    fail(Errc::invalid, "a handshake of {} bytes is over the limit of {}", layout.head_bytes,
         stranger_head_bytes);
  return {layout.kind,
          layout.type,
          layout.call,
          layout.head_bytes,
          layout.body_bytes,
          layout.head_checksum,
          priority,
          layout.lag * layout.lag * lag_unit,
          offer};
}

}  // namespace cairn::net
