// What must hold for any bytes given to a decoder. The fuzzers and the seeded tests share these. Each
// returns whether the bytes were accepted, and ends the process if a property is broken.
#pragma once

#include "format/entry.hpp"
#include "unit/commit/rig.hpp"

namespace cairn::commit {

/// Refuses the bytes as Corrupt or Refused, or gives a value whose own encoding is stable.
template <class Decode, class Encode>
auto decoded(std::string_view bytes, Decode decode, Encode encode) -> std::optional<decltype(decode(bytes))> {
  auto value = attempt([&] { return decode(bytes); });
  if (!value.ok()) {
    require(value.code() == Errc::corrupt || value.code() == Errc::refused, "bad bytes are named as such");
    return std::nullopt;
  }
  const std::string again = encode(value.value());
  require(encode(decode(again)) == again, "what was decoded survives a round trip");
  return std::move(value.value());
}

template <class T>
std::optional<T> decoded(std::string_view bytes) {
  return decoded(bytes, serial::decode<T>, serial::encode<T>);
}

/// Whatever the archive's log may hold, a recovery makes a catalog of it that loads and serves.
inline bool probe_manifest(std::string_view bytes) {
  const auto payload = decoded(bytes, parse_log_payload, encode_stored<LogPayload>);
  if (!payload) return false;
  Ledger ledger({});
  found(ledger, {payload->records}, Membership(Rig::nodes));
  Rig rig;
  for (const catalog::Change& change : ledger.take_changes()) rig.catalog[change.key] = *change.value;
  rig.fail_over();
  rig.settle(2);
  for (const Record& record : payload->records) {
    for (const Record& shown : rig.ask(query::Open{record.run, record.version}).records) {
      require(shown.readable() && shown.root.valid(), "an opened version can be read");
      require(shown.run == record.run && shown.version == record.version, "it is the one asked for");
    }
  }
  return true;
}

inline bool probe_entry(std::string_view bytes) {
  const auto inside = [](const format::Extent& extent) {
    std::uint64_t end = extent.offset;
    for (const std::uint32_t frame : extent.frames) end += frame;
    require(extent.segment.valid() && end <= extent.segment.length, "an extent lies inside its segment");
    require(extent.skip < limits::wide_frame_bytes &&
                extent.length <= extent.frames.size() * (limits::wide_frame_bytes - extent.skip),
            "an extent's frames can hold its bytes");
  };
  const auto extent = decoded(bytes, format::parse_extent, format::encode_extent);
  if (extent) inside(*extent);
  const auto block = decoded(bytes, format::parse_block, format::encode_block);
  if (block && block->first) inside(*block->first);
  if (block) require(is_known(block->layout.type), "a block has a known type");
  return extent || block;
}

/// Each message is a byte for its kind and its encoding. They go to a cluster in which one version has
/// committed and one is open, and whatever they say, its catalog still loads.
inline bool probe_messages(const std::vector<std::string>& messages) {
  Rig rig;
  rig.report(0, finished(writer_of(1, 1)));
  rig.report(1, writer_of(2, 2, 0, 2));
  rig.settle(5);
  bool accepted = false;
  for (const std::string_view message : messages) {
    if (message.empty()) continue;
    const auto kind = static_cast<std::uint8_t>(message[0]);
    const NodeId node = kind / 4 % Rig::nodes;
    const auto feed = [&](auto value, const auto& receive) {
      accepted |= value.has_value();
      if (value) receive(std::move(*value));
    };
    if (kind % 4 == 0) {
      feed(decoded<ReportNotice>(message.substr(1)),
           [&](const ReportNotice& notice) { rig.report(node, notice.report); });
    } else if (kind % 4 == 1) {
      feed(decoded<Ask>(message.substr(1)), [&](const Ask& ask) { rig.ask(ask.query); });
    } else if (kind % 4 == 2) {
      // A fuzzer would seldom guess the term and the session, so these two get the true ones.
      feed(decoded<Batch>(message.substr(1)), [&](Batch batch) {
        if (const auto next = rig.relays[node].take(rig.facts[node]).batch; kind < 128) {
          std::tie(batch.node, batch.term, batch.mark) = std::tie(next->node, next->term, next->mark);
        }
        rig.coordinator->receive(std::move(batch));
      });
    } else {
      feed(decoded<NodeUpdate>(message.substr(1)), [&](NodeUpdate ruling) {
        Relay& relay = rig.relays[node];
        relay.follow(relay.term() + 1);
        if (kind < 128)
          std::tie(ruling.term, ruling.mark) =
              std::pair(relay.term(), relay.take(rig.facts[node]).batch->mark);
        relay.receive(std::move(ruling));
      });
    }
    rig.pass(100ms);
  }
  rig.pass(4500ms);
  const Ledger ledger(rig.catalog);
  require(ledger.run("run").attempts.contains(1), "no message erases a record");
  return accepted;
}

}  // namespace cairn::commit
