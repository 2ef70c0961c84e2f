#include <array>
#include <mutex>
#include <set>

#include "base/fork.hpp"
#include "client/c/handles.hpp"
#include "client/launch/communicators.hpp"
#include "client/launch/launcher.hpp"

namespace cairn::c {
namespace {

using Token = std::array<char, 40>;

const char* keep_for_good(const Token& token) {
  struct Tokens {
    std::mutex mutex;
    std::set<Token> all;
  };
  auto& tokens = per_process<Tokens>();
  const std::lock_guard lock(tokens.mutex);
  return tokens.all.insert(token).first->data();
}

}  // namespace

Participant participant_from(const cairn_participant* me) {
  const auto ours = read_sized(me, "cairn_participant");
  return {ours.rank, ours.ranks, or_empty(ours.job), ours.attempt, ours.take_over != 0};
}

}  // namespace cairn::c

using namespace cairn::c;

cairn_code cairn_agree_on_job(uint32_t rank, cairn_broadcast* broadcast, void* user, const char** job) {
  return guarded([&] {
    auto& result = cleared(job);
    struct {
      Token token{};
      std::uint64_t root = 0;
    } sent;
    if (rank == 0) {
      cairn::client::token_to_offer().copy(sent.token.data(), sent.token.size() - 1);
      sent.root = cairn::client::own_root();
    }
    if (given(broadcast, "the broadcast")(reinterpret_cast<char*>(&sent), sizeof sent, user) != 0)
      cairn::fail(cairn::Errc::io, "the broadcast of the job token failed");
    sent.token.back() = 0;
    result = keep_for_good(sent.token);
    cairn::client::note_root(result, rank, sent.root);
  });
}

cairn_code cairn_check_world_of_one() { return guarded(cairn::client::check_world_of_one); }
