// Tells apart MPI communicators that have one job token, by the process that is their rank 0: their root.
#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace cairn::client {

/// Random. It names this process as a root.
std::uint64_t own_root();
/// This process has that rank in a communicator with that token and root.
void note_root(const std::string& job, std::uint32_t rank, std::uint64_t root);
/// That of this process's first communicator. Empty if it has had none.
std::string first_token();
/// Returns that, if there is one. Otherwise it returns `token`, which this process will offer as a root.
std::string propose_token(const std::string& token);
/// What a root offers its communicator: its first token, or the last that was proposed, or a random one.
std::string token_to_offer();
/// Empty if that is not known.
std::set<std::uint64_t> roots_of(const std::string& job, std::uint32_t rank);

}  // namespace cairn::client
