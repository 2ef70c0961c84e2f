// What a credential reaches when its holder sends the nodes messages that the library never would.
#include <gmock/gmock.h>

#include "api.hpp"
#include "client/cluster/credential_protocol.hpp"
#include "client/cluster/verify_protocol.hpp"
#include "client/segments/open_index.hpp"
#include "client/segments/shard_sender.hpp"
#include "commit/protocol/nonces.hpp"
#include "format/entry.hpp"
#include "format/frame.hpp"
#include "format/parity.hpp"
#include "format/shard.hpp"
#include "node/common/peer_protocol.hpp"
#include "unit/net/support.hpp"

namespace cairn {
namespace {

using namespace protocol;
using client::Session;
using commit::Access;
using testing::HasSubstr;
using testing::Not;
namespace query = commit::query;

const client::Patience patience{60s};

/// Has a persisted version in each of two runs. Its credentials are for `mine`.
class Scoped : public Api {
 protected:
  struct Saved {
    commit::Record record;
    format::SegmentRef segment;
  };

  /// A connection that carries reports, as a writer's does.
  class Reporter {
   public:
    explicit Reporter(Session& session)
        : channel_(
              session.network.connect(session.links.address(0), {[heard = heard_](const net::Incoming& in) {
                                        heard->put(serial::decode<commit::VerdictNotice>(in.head));
                                      }})) {}

    commit::VerdictNotice report(commit::Report report) {
      for (channel_->notify(net::pack(commit::ReportNotice{report}));;) {
        commit::VerdictNotice notice = heard_->take();
        if (notice.verdict) return notice;
        if (!report.renew(notice.date)) continue;
        ++report.serial;
        channel_->notify(net::pack(commit::ReportNotice{report}));
      }
    }

   private:
    using Heard = net::test::Mailbox<commit::VerdictNotice>;
    const std::shared_ptr<Heard> heard_ = std::make_shared<Heard>();
    const std::shared_ptr<net::Channel> channel_;
  };

  Saved save(const std::string& name) {
    const auto version = store.run(name);
    auto writing = version.begin(1, {0, 1, "job"});
    writing.put("data", noise(0, 4096));
    writing.commit();
    EXPECT_TRUE(version.persist(1));
    Saved saved{owner.ask(query::Open{name, 1}, patience).records.at(0)};
    client::SegmentReader reader(owner, patience);
    format::visit_segments(client::open_index(reader, saved.record.root, nullptr), [&](const auto& segment) {
      if (segment.id.pack.rank == 0) saved.segment = segment;
    });
    return saved;
  }

  template <class Request>
  static Result<net::ReplyOf<Request>> call(Session& session, const Request& request, NodeId node = 0,
                                            std::vector<Buffer> body = {}) {
    return session.links.start(node, client::Lane::small, request, {60s, 60s}, std::move(body)).get();
  }

  Session& holder(Access access, const std::string& run) {
    const commit::Grant grant{CredentialId{random_u64() | 2}, random_token(8), access, {}, {run}};
    ClientConfig issued = config;
    issued.secret = call(owner, IssueCredential{grant}).value();
    return holders.emplace_back(issued, 1);
  }

  /// How each way of reading the segment ends.
  std::vector<Errc> reads(Session& session, const format::SegmentRef& segment) {
    const format::FrameRef all{segment, 0, segment.length};
    const NodeId node = owner.links.map()->holders(segment, 0).front();
    return {call(session, ReadShard{{segment.id, 0}, 0, 1}, node).code(),
            call(session, ReadArchived{all, false, 20s}).code(),
            call(session, ReadParts{{all, false, 20s}, false, {{0, 0, 1}}}, node).code(),
            call(session, ReadShared{all, 20s}).code(),
            call(session, ReadCommon{{{segment.id, 0}, 0, 1}, node}).code(),
            call(session, VerifyArchived{segment}).code(),
            call(session, StageSegment{segment}).code(),
            call(session, VerifyShards{segment}).code()};
  }

  static Errc put(Session& session, format::ShardId id, const PutShard& request = {}) {
    const Buffer record = Buffer::allocate(format::shard_header_bytes + 4);
    std::ranges::copy(bytes_of("evil"), record.data() + format::shard_header_bytes);
    format::write_shard_header(id, bytes_of("evil"), record.span());
    return call(session, request, 0, {record}).code();
  }

  static Status ask(Session& session, const commit::Query& question) {
    const auto answer = attempt([&] { return session.ask(question, patience); });
    return answer.ok() ? Status{} : answer.failure();
  }

  static commit::Report writing(commit::PartyId party, const std::string& run, TxnId txn = TxnId::none) {
    return {party, 1, run, "job", "host", false, commit::Writing{.version = 2, .ranks = 1, .txn = txn}};
  }

  const ClientConfig config = load_client_config(std::getenv("CAIRN_CONFIG"));
  const std::string mine = run_name() + "/mine", theirs = run_name() + "/theirs";
  Session owner{config, 1};
  std::list<Session> holders;
  const Saved own = save(mine), other = save(theirs);
};

TEST_F(Scoped, NamingAnotherRunsSegmentReachesNoBytes) {
  Session& writer = holder(Access::write, mine);
  EXPECT_THAT(reads(owner, other.segment), testing::Each(Errc::ok));  // So the caches have it too.
  EXPECT_THAT(reads(writer, own.segment), testing::Each(Errc::ok));
  EXPECT_THAT(reads(writer, other.segment), testing::Each(Errc::refused));
  const FindEntries::Leaf own_leaf{own.record.root, {"a"}}, other_leaf{other.record.root, {"a"}};
  EXPECT_EQ(call(writer, FindEntries{{own_leaf}}).code(), Errc::ok);
  EXPECT_EQ(call(writer, FindEntries{{other_leaf}}).code(), Errc::refused);
  EXPECT_EQ(call(writer, FindEntries{{own_leaf, other_leaf}}).code(), Errc::invalid);
  EXPECT_EQ(call(writer, Evict{other.record.txn}).code(), Errc::refused);

  format::SegmentId fresh = other.segment.id;
  ++fresh.pack.number;
  EXPECT_EQ(put(writer, {fresh, 0}), Errc::refused);
  fresh.pack.txn = make_txn(1, random_u64());
  EXPECT_EQ(put(writer, {fresh, 0}), Errc::not_found);
  EXPECT_EQ(put(writer, {own.segment.id, format::staged_copy}), Errc::refused);

  const auto find = [&](std::vector<format::ShardId> shards) {
    return writer.links.start(0, client::Lane::small, FindShards{std::move(shards)}, {60s, 60s}).get().code();
  };
  EXPECT_EQ(find({{own.segment.id, 0}}), Errc::ok);
  EXPECT_EQ(find({{other.segment.id, 0}}), Errc::refused);
  EXPECT_EQ(find({{own.segment.id, 0}, {other.segment.id, 0}}), Errc::invalid);

  std::set<TxnId> listed;
  for (auto& node : writer.links.ask_all(ListHeld{}, {60s, 60s})) {
    for (const Held& held : node.value().held) listed.insert(held.txn);
  }
  EXPECT_EQ(listed, std::set{own.record.txn});
}

TEST_F(Scoped, AWriterCannotTakeTheRoomOfRepairsAndIndexes) {
  Session& writer = holder(Access::write, mine);
  auto writing = store.run(mine).begin(2, {0, 1, "job"});
  const TxnId txn = owner.ask(query::Outcome{mine, 2, "job"}, patience).records.at(0).txn;
  const format::SegmentId segment{{txn, 0, 1}};
  EXPECT_EQ(put(writer, {segment, 0}, {.repairs = true}), Errc::refused);
  EXPECT_EQ(put(writer, {segment, 0}, {.priority = Priority::background}), Errc::refused);
  EXPECT_EQ(put(writer, {{{txn, format::index_rank, 1}}, 0}), Errc::refused);
  EXPECT_EQ(put(writer, {segment, 0}), Errc::ok);
}

TEST_F(Scoped, AReaderHasNoShardReplacedByDescribingASegmentThatTheIndexLacks) {
  format::SegmentRef segment = own.segment;
  ++segment.id.pack.number;
  const Buffer bytes = Buffer::allocate(4 + format::frame_overhead_bytes + format::cut_padding_bytes);
  segment.length = format::FrameEncoder().encode(bytes_of("text"), {}, format::Effort::best,
                                                 format::frame_seed(segment.id, 0), bytes.span());
  const std::vector<Buffer> shards = format::cut(segment, bytes);
  shards.back().data()[0] ^= std::byte{1};
  for (std::size_t index = 0; index < shards.size(); ++index) {
    call(owner, PutShard{}, owner.links.map()->holders(segment, index).front(),
         client::shard_record(segment, index, shards[index]))
        .value();
  }
  Session& reader = holder(Access::read, mine);
  for (int check = 0; check < 2; ++check) EXPECT_EQ(call(reader, VerifyShards{segment}).value().bad, 1U);
  EXPECT_EQ(call(reader, ReplaceShard{}).code(), Errc::refused);
}

TEST_F(Scoped, AVersionFailsIfItsShardsNamesAreTakenByOtherBytes) {
  auto writing = store.run(mine).begin(2, {0, 1, "job"});
  const TxnId txn = owner.ask(query::Outcome{mine, 2, "job"}, patience).records.at(0).txn;
  for (NodeId node = 0; node < owner.links.size(); ++node) {
    for (std::uint8_t index = 0; index < widest_stripe; ++index) {
      call(owner, PutShard{}, node,
           client::shard_record({{{txn, 0, commit::nonces_per_block}}}, index,
                                Buffer::copy_of(bytes_of("other"))))
          .value();
    }
  }
  writing.put("data", noise(0, 4096));
  EXPECT_THAT([&] { writing.commit(); },
              testing::ThrowsMessage<Error>(HasSubstr("already holds other bytes")));
}

TEST_F(Scoped, QueriesNeitherTouchNorNameAnotherRun) {
  Session& writer = holder(Access::write, mine);
  const TxnId txn = other.record.txn;
  for (const commit::Query& question : std::vector<commit::Query>{
           query::Newest{theirs}, query::Next{theirs}, query::Meet{theirs, "job"}, query::Open{theirs, 1},
           query::Outcome{theirs, 1, "job"}, query::Versions{theirs}, query::PlanPrune{theirs},
           query::Prune{theirs}, query::GetRule{theirs}, query::SetRule{theirs}, query::Advise{theirs}}) {
    EXPECT_EQ(ask(writer, question).code, Errc::refused) << question.index();
  }
  for (const commit::Query& question : std::vector<commit::Query>{
           query::ByTxn{txn}, query::Abort{txn}, query::Mark{txn, {true}}, query::Lose{own.record.txn},
           query::Unpersisted{}, query::Vouch{{}, {txn}}, query::Grants{}, query::Revoke{}}) {
    const Status status = ask(writer, question);
    EXPECT_EQ(status.code, Errc::refused) << question.index();
    EXPECT_THAT(status.message, Not(HasSubstr(theirs)));
  }
  EXPECT_EQ(writer.ask(query::Runs{}, patience).runs, std::vector{mine});

  auto unfinished = store.run(theirs).begin(2, {0, 2, "job"});
  EXPECT_THAT(serial::encode(writer.ask(query::Health{}, patience)), Not(HasSubstr(theirs)));
  for (auto& node : writer.links.ask_all(GetStatus{}, {60s, 60s}))
    EXPECT_THAT(serial::encode(node.value()), Not(HasSubstr(theirs)));
}

TEST_F(Scoped, AReaderChangesNothing) {
  Session& reader = holder(Access::read, mine);
  EXPECT_THAT(reads(reader, own.segment), testing::Each(Errc::ok));
  EXPECT_EQ(put(reader, {own.segment.id, 0}), Errc::refused);
  EXPECT_EQ(call(reader, Evict{own.record.txn}).code(), Errc::refused);
  EXPECT_EQ(call(reader, PutKeys{1}).code(), Errc::refused);
  for (const commit::Query& question : std::vector<commit::Query>{
           query::Meet{.run = mine, .job = "job", .agenda = {.goes_back = true, .claims = true}},
           query::Prune{mine}, query::SetRule{mine}, query::Abort{own.record.txn},
           query::Mark{own.record.txn, {true}}}) {
    EXPECT_EQ(ask(reader, question).code, Errc::refused) << question.index();
  }
  EXPECT_EQ(Reporter(reader).report(writing(1, mine)).verdict->ending.code, Errc::refused);
}

TEST_F(Scoped, NoClientActsAsANodeAndUnknownMessagesAreRefused) {
  const auto send = [](Session& session, std::uint16_t type) {
    return net::test::ask(*session.links.channel(0, client::Lane::small), {type, serial::encode(Done{})})
        .code();
  };
  for (Session* session : {&owner, &holder(Access::administer, "")}) {
    for (const std::uint16_t type : std::vector<std::uint16_t>{commit::Batch::type, FetchKeys::type,
                                                               Announce::type, GetTestimonies::type, 200})
      EXPECT_EQ(send(*session, type), Errc::refused) << type;
    EXPECT_EQ(ask(*session, query::Lose{own.record.txn}).code, Errc::refused);
    EXPECT_EQ(ask(*session, query::SaveGrant{}).code, Errc::refused);
    const commit::Grant second_owner{CredentialId::owner, "a name", Access::read, {mine}};
    EXPECT_EQ(call(*session, IssueCredential{second_owner}).code(), Errc::invalid);
  }
  Session& writer = holder(Access::write, "");
  for (const std::uint16_t type :
       std::vector<std::uint16_t>{Recover::type, IssueCredential::type, NoteRevoked::type, 99})
    EXPECT_EQ(send(writer, type), Errc::refused) << type;
}

TEST_F(Scoped, AReportReachesNeitherAnotherRunNorAnotherJobsParty) {
  Session& writer = holder(Access::write, mine);
  EXPECT_EQ(Reporter(writer).report(writing(1, theirs)).verdict->ending.code, Errc::refused);
  const commit::Verdict nosy = *Reporter(writer).report(writing(2, mine, other.record.txn)).verdict;
  EXPECT_EQ(nosy.ending.code, Errc::invalid);
  EXPECT_EQ(nosy.root, format::FrameRef{});
  EXPECT_THAT(nosy.ending.message, Not(HasSubstr(theirs)));

  const commit::PartyId party = random_u64();
  Reporter victim(holder(Access::write, theirs)), thief(writer);
  const TxnId txn = victim.report(writing(party, theirs)).verdict->txn;
  call(writer, PutKeys{party}).value();
  commit::Report stolen = writing(party, mine);
  stolen.serial = 99;
  const commit::VerdictNotice told = thief.report(stolen);
  EXPECT_EQ(told.party, party);
  EXPECT_NE(told.verdict->txn, txn);

  const commit::VerdictNotice later = victim.report(writing(party, theirs));
  EXPECT_EQ(later.verdict->txn, txn);
  EXPECT_FALSE(later.has_keys);
}

}  // namespace
}  // namespace cairn
