// Every limit that input can meet. docs/reference/limits.md lists them for users.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/protection.hpp"

namespace cairn {

constexpr std::size_t KiB = std::size_t{1} << 10;
constexpr std::size_t MiB = std::size_t{1} << 20;
constexpr std::size_t GiB = std::size_t{1} << 30;

namespace limits {

constexpr std::size_t run_name_bytes = 255;
constexpr std::size_t job_token_bytes = 255;
constexpr std::size_t key_bytes = 8 * KiB;
constexpr std::size_t dimensions = 8;
constexpr std::size_t fields_bytes = 30 * KiB;  ///< Of a Layout. It shares an index entry with an extent.
constexpr std::size_t array_name_bytes = 1 * KiB;
constexpr std::size_t arrays = 65536;                   ///< In one version.
constexpr std::size_t all_array_names_bytes = 4 * MiB;  ///< Of one version together.
constexpr std::size_t attribute_bytes = 4 * KiB;        ///< Names and values of one version together.
constexpr std::size_t reason_bytes = 2 * KiB;
constexpr std::uint32_t ranks = 800'000;     ///< One message names them all.
constexpr std::size_t open_versions = 1024;  ///< In the whole cluster.
constexpr std::size_t min_client_memory_bytes = 8 * MiB;

constexpr std::uint32_t min_nodes = Protection{}.fewest_nodes();
constexpr std::uint32_t nodes = 1024;
constexpr std::size_t min_node_capacity_bytes = 1 * MiB;

constexpr std::size_t frame_bytes = 256 * KiB;     ///< Before compression.
constexpr std::size_t wide_frame_bytes = 2 * MiB;  ///< The same, for variables that are coded together.
constexpr std::size_t segment_bytes = 8 * MiB;     ///< Unless its rank is large.
constexpr std::size_t longest_segment_bytes = 15 * MiB;
constexpr std::size_t pack_bytes = 527 * MiB;  ///< One object in the archive.

constexpr std::size_t message_head_bytes = 16 * MiB;
constexpr std::size_t message_body_bytes = 16 * MiB;
static_assert(longest_segment_bytes < message_body_bytes, "one message carries a whole segment");

}  // namespace limits
}  // namespace cairn
