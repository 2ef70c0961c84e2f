#include "format/parity.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "base/result.hpp"
#include "format/frame.hpp"

namespace cairn::format {
namespace {

constexpr int most_data = Protection::most_data_shards;
constexpr int most_parities = Protection::most_parity;
constexpr int table_bytes = 32;  ///< ISA-L's expansion of one coefficient.

/// The Cauchy code for one k. Row I of the matrix makes shard I from the data shards, however many
/// rows follow it, so stripes with fewer parity shards use the first rows.
struct Code {
  std::array<unsigned char, (most_data + most_parities) * most_data> matrix{};
  std::array<unsigned char, most_parities * most_data * table_bytes> parity_tables{};
};

/// Mutable only because ISA-L's signatures lack const.
/// Made at load: a child that was forked during a first use would wait for it for ever.
[[gnu::init_priority(101)]] std::array<Code, most_data + 1> codes = [] {
  std::array<Code, most_data + 1> all;
  for (int data = 1; data <= most_data; ++data) {
    gf_gen_cauchy1_matrix(all[data].matrix.data(), data + most_parities, data);
    ec_init_tables(data, most_parities, &all[data].matrix[data * data], all[data].parity_tables.data());
  }
  return all;
}();

Code& code_for(int k) {
  require(k >= 1 && k <= most_data, "a segment has 1 to 14 data shards");
  return codes[k];
}

unsigned char* address_of(const std::byte* at) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(at));
}
unsigned char* address_of(const Buffer& buffer) { return address_of(buffer.data()); }

}  // namespace

void add_to_parity(const Placement& placement, std::uint32_t index, ByteView bytes,
                   const ParityRange& parity) {
  const int k = static_cast<int>(placement.data_shards());
  std::array<unsigned char*, most_parities> targets{};
  std::ranges::transform(parity, targets.begin(), [](std::byte* at) { return address_of(at); });
  ec_encode_data_update(static_cast<int>(bytes.size()), k, static_cast<int>(placement.protection().parity),
                        static_cast<int>(index), code_for(k).parity_tables.data(), address_of(bytes.data()),
                        targets.data());
}

std::vector<Buffer> cut(const SegmentRef& segment, const Buffer& bytes) {
  require(segment.valid(), "a segment to cut is valid");
  const int k = static_cast<int>(segment.placement.data_shards());
  const int parities = static_cast<int>(segment.placement.protection().parity);
  const std::size_t size = segment.shard_bytes();
  require(bytes.size() >= k * size, "a segment's buffer has room for its padding");
  std::fill(bytes.data() + segment.length, bytes.data() + k * size, std::byte{0});

  std::vector<Buffer> shards;
  shards.reserve(k + parities);
  std::array<unsigned char*, widest_stripe> addresses{};
  for (int i = 0; i < k + parities; ++i) {
    shards.push_back(i < k ? bytes.slice(i * size, size) : Buffer::allocate(size));
    addresses[i] = address_of(shards.back());
  }
  ec_encode_data(static_cast<int>(size), k, parities, code_for(k).parity_tables.data(), addresses.data(),
                 &addresses[k]);
  return shards;
}

Buffer rebuild(const Placement& placement, const std::vector<Buffer>& shards, std::uint32_t wanted) {
  require(shards.size() == placement.shards(), "a rebuild has an entry for each shard");
  const int k = static_cast<int>(placement.data_shards());
  const auto& matrix = code_for(k).matrix;
  require(wanted < shards.size(), "the wanted shard is one of the segment's");
  if (!shards[wanted].empty()) return shards[wanted];

  // The rows of the first k shards that are present. Their inverse gives the data shards back.
  std::array<unsigned char, most_data * most_data> rows{};
  std::array<unsigned char*, most_data> sources{};
  std::size_t size = 0;
  int found = 0;
  for (int i = 0; i < std::ssize(shards) && found < k; ++i) {
    if (shards[i].empty()) continue;
    if (found > 0 && shards[i].size() != size) fail(Errc::corrupt, "a segment's shards differ in length");
    size = shards[i].size();
    std::copy_n(&matrix[i * k], k, &rows[found * k]);
    sources[found++] = address_of(shards[i]);
  }
  if (found < k) fail(Errc::invalid, "a rebuild needs {} shards and was given {}", k, found);
  std::array<unsigned char, most_data * most_data> inverse{};
  require(gf_invert_matrix(rows.data(), inverse.data(), k) == 0,
          "any k rows of a Cauchy code are independent");

  std::array<unsigned char, most_data> weights{};
  for (int source = 0; source < k; ++source) {
    for (int data = 0; data < k; ++data) {
      weights[source] ^= gf_mul(matrix[wanted * k + data], inverse[data * k + source]);
    }
  }
  std::array<unsigned char, most_data * table_bytes> tables{};
  ec_init_tables(k, 1, weights.data(), tables.data());
  Buffer rebuilt = Buffer::allocate(size);
  unsigned char* target = address_of(rebuilt);
  ec_encode_data(static_cast<int>(size), k, 1, tables.data(), sources.data(), &target);
  return rebuilt;
}

std::vector<Buffer> correct(const SegmentRef& segment, const std::vector<Buffer>& shards) {
  const Buffer bytes = Buffer::allocate(segment.length + cut_padding_bytes);
  // Each choice leaves out two shards with three parity shards, or else one, given twice. The last shard goes
  // first, which reads the data shards if all are there.
  std::vector<std::pair<std::size_t, std::size_t>> choices;
  for (std::size_t one = shards.size(); one-- > 0;) choices.emplace_back(one, one);
  for (std::size_t one = shards.size(); segment.placement.protection().margin() > 1 && one-- > 0;) {
    for (std::size_t other = 0; other < one; ++other) choices.emplace_back(one, other);
  }
  for (const auto& [one, other] : choices) {
    std::vector<Buffer> others = shards;
    others[one] = others[other] = {};
    const auto checked = attempt([&] {
      for (std::uint32_t index = 0; index < segment.placement.data_shards(); ++index) {
        const Buffer shard = rebuild(segment.placement, others, index);
        if (shard.size() != segment.shard_bytes()) fail(Errc::corrupt, "a shard has the wrong length");
        std::copy_n(shard.data(), shard.size(), bytes.data() + index * shard.size());
      }
      check_frames(ByteView(bytes).first(segment.length), segment.id, 0);
    });
    if (checked.ok()) return cut(segment, bytes);
  }
  return {};
}

}  // namespace cairn::format
