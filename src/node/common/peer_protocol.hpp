// The calls that only nodes make of each other.
#pragma once

#include "client/cluster/protocol.hpp"
#include "format/array/array_table.hpp"
#include "format/slot_table.hpp"

namespace cairn::protocol {

/// Entries of a list, as a run or as the chunks in which it is kept. Those may reach beyond the page.
struct KeyPage {
  std::string run;
  std::optional<std::string> next;  ///< Where to go on, unless the range is used up.
  std::vector<std::string> chunks;
};

struct MergedKeys {
  std::uint64_t list = 0;  ///< Names the list at its home.
  std::vector<std::string> samples;
  std::vector<commit::Holding> holdings;  ///< Those of the writers' receipts, joined.
  std::optional<KeyPage> first;           ///< If no samples were wanted.
};

/// Has a home merge those writers' entries into one list, and return about every `stride`th key, or none.
struct MergeKeys {
  static constexpr std::uint16_t type = 100;
  using Reply = MergedKeys;
  std::vector<commit::PartyId> writers;
  std::uint64_t stride = 0;
  std::set<commit::PartyId> revised;          ///< See commit::KeySource.
  std::uint64_t ranges = 0;                   ///< About so many will fetch from the list,
  std::uint64_t page_bytes = 0;               ///< and so much at a time.
  std::vector<commit::KeySource> neighbours;  ///< For a hub. Their entries and holdings join its own.
  commit::Series series;
};

/// About the first `bytes` of a merged list's entries with `from` <= key < `to`. An empty `to` has no end.
struct FetchKeys {
  static constexpr std::uint16_t type = 101;
  using Reply = KeyPage;
  std::uint64_t list = 0;
  std::string from;
  std::string to;
  std::uint64_t bytes = 0;
};

struct BuiltRange {
  std::vector<format::PageLink> links;
  std::vector<commit::Holding> holdings;
  commit::Totals totals;
  std::uint64_t entries = 0;               ///< Of the writers'.
  std::vector<format::FrameRef> borrowed;  ///< Lists of the segments that inherited entries refer to.
  std::vector<format::ArrayPart> arrays;
  format::SlotTable slots;                     ///< Of the segments that the range lists.
  std::map<TxnId, std::uint64_t> reused;       ///< The lengths of those that writers borrow, by lender.
  std::optional<format::FrameRef> array_list;  ///< In place of `arrays`, if they would crowd a message.
};

/// A node, and a merged list that it has.
using RemoteList = std::pair<NodeId, std::uint64_t>;

/// The entries with `from` <= key < `to`, in the lists that each round of gathering has made.
struct KeyRange {
  commit::Series series;
  std::vector<std::vector<RemoteList>> rounds;
  std::string from;
  std::string to;
};

/// Has the node that will build a range fetch its entries now. It may be lost.
struct FetchRange {
  static constexpr std::uint16_t type = 103;
  KeyRange keys;
};

/// Builds and stores the index pages for one range of keys.
struct BuildRange {
  static constexpr std::uint16_t type = 102;
  using Reply = BuiltRange;
  TxnId txn = TxnId::none;
  KeyRange keys;
  std::optional<format::FrameRef> base;  ///< The root of the base's index.
  /// The leader's. An earlier one may have a retired node in a slot that is another's now.
  commit::MapStamp map;
  std::uint32_t pages_nonce = 0;
  std::uint32_t scratch_nonce = 0;
  NodeId leader = 0;
  std::string enclosed;           ///< A run of the range's entries that are in none of the lists.
  std::string enclosed_prefixes;  ///< The erased prefixes among those of all ranges.
};

/// Tells the leader a range's links while its pages are still being stored. It may be lost.
struct RangeMerged {
  static constexpr std::uint16_t type = 139;
  TxnId txn = TxnId::none;
  std::uint32_t pages_nonce = 0;
  BuiltRange built;  ///< Without the pages' holdings and totals.
};

/// Looks for overlapping boxes in an index that has just been stored, and fails with Invalid if there are
/// some.
struct CheckBoxes {
  static constexpr std::uint16_t type = 130;
  using Reply = Done;
  TxnId txn = TxnId::none;
  format::FrameRef root;
  std::vector<format::Suspects> suspects;
};

/// The body is a shard's header and bytes, which take the place of those that the node holds.
struct ReplaceShard {
  static constexpr std::uint16_t type = 131;
  using Reply = Done;
};

/// A node tells the others that it has become the coordinator.
using commit::Announce;

/// Asks whether the node is a coordinator, or has just heard from one.
struct FindCoordinator {
  static constexpr std::uint16_t type = 105;
  using Reply = std::optional<Announce>;
};

/// Asks whether an Echo from the node that gets this reaches `node`.
struct CallBack {
  static constexpr std::uint16_t type = 111;
  using Reply = bool;
  NodeId node = 0;
};

struct Echo {
  static constexpr std::uint16_t type = 112;
  using Reply = std::string;
  std::string padding;
};

/// A page of them, in the order of their transactions. An empty one is the end.
struct GetTestimonies {
  static constexpr std::uint16_t type = 106;
  using Reply = std::vector<commit::NodeInventory>;
  TxnId after = TxnId::none;
};

/// The map that the node has kept, or only its stamp unless it is later than `known`.
struct GetKeptMap {
  static constexpr std::uint16_t type = 107;
  using Reply = commit::ClusterMap;
  commit::MapStamp known;
};

/// For a node with an earlier map. It may know the address of no node that it could ask.
struct KeepMap {
  static constexpr std::uint16_t type = 108;
  using Reply = Done;
  commit::ClusterMap map;
};

}  // namespace cairn::protocol
