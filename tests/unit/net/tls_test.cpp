// What an eavesdropper, a meddler and an impostor get out of connections, with TLS and without.
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

const std::string issued = issue_credential(secret, CredentialId{77});

/// Passes one connection on to a server, and keeps all that it carried.
class Tap : public RawServer {
 public:
  /// Flips a bit in the client's byte number `meddle_at`.
  explicit Tap(const Address& server, std::size_t meddle_at = SIZE_MAX)
      : thread_([=, this] { (void)attempt([&] { carry(server, meddle_at); }); }) {}

  /// Waits for the connection to end.
  std::string heard() {
    thread_.join();
    return heard_[0] + heard_[1];
  }

 private:
  void carry(const Address& address, std::size_t meddle_at) {
    RawPeer client = accept();
    RawPeer server;
    server.connect(address);
    for (;;) {
      const std::size_t before = heard_[0].size();
      heard_[0] += client.read_bytes();
      if (meddle_at >= before && meddle_at < heard_[0].size()) heard_[0][meddle_at] ^= 1;
      server.write(heard_[0].substr(before));
      const std::string answer = server.read_bytes();
      heard_[1] += answer;
      client.write(answer);
    }
  }

  std::array<std::string, 2> heard_;
  std::jthread thread_;
};

class Encrypted : public NetworkTest {
 protected:
  Encrypted() : NetworkTest(Tls::always) {}
};
using Plain = NetworkTest;

TEST(TlsSettings, OnlyOffLetsPlainTrafficLeaveTheHost) {
  EXPECT_TRUE(needs_tls(Tls{}, false));
  EXPECT_FALSE(needs_tls(Tls{}, true));
  EXPECT_FALSE(needs_tls(parse_tls("off"), false));
  EXPECT_TRUE(needs_tls(parse_tls("always"), true));
  EXPECT_THROW(parse_tls("maybe"), Invalid);
}

TEST_F(Encrypted, BodiesOfEverySizeAndClassArriveWhole) {
  std::vector<std::pair<Buffer, Started>> calls;
  for (const std::size_t size :
       {0UL, 1UL, 16 * KiB - 33, 16 * KiB, 16 * KiB + 1, 128 * KiB, 777 * KiB, 16 * MiB}) {
    for (const Priority priority : {Priority::small_read, Priority::checkpoint}) {
      const Buffer body = random_bytes(size, calls.size());
      const std::vector parts{body.slice(0, size / 3), body.slice(size / 3, size - size / 3)};
      calls.emplace_back(body, start_call(*channel, {echo, "head", parts, priority}));
    }
  }
  for (auto& [body, call] : calls) EXPECT_TRUE(text_of(call.result.get().value().body) == text_of(body));
}

TEST_F(Encrypted, NoticesQueuedAtACloseStillArrive) {
  expect_serving();
  for (int i = 0; i < 3; ++i) channel->notify({keep, "", {random_bytes(MiB)}});
  channel.reset();
  for (int i = 0; i < 3; ++i) EXPECT_EQ(kept.take().message.body.size(), MiB);
  closed.take();
}

TEST_F(Encrypted, AnEavesdropperSeesNeitherHeadsNorBodies) {
  Tap tap(address);
  const std::string words = "the density in cell 17";
  EXPECT_EQ(ask(*connect(tap.address()), {echo, words, {Buffer::copy_of(bytes_of(words))}}).value().head,
            words);
  const std::string heard = tap.heard();
  EXPECT_TRUE(heard.starts_with("\x16\x03"));
  EXPECT_THAT(heard, testing::Not(testing::AnyOf(HasSubstr(words), HasSubstr("CRNW"))));
}

TEST_F(Encrypted, AChangedBitEndsTheConnection) {
  Tap tap(address, 50 * KiB);
  EXPECT_EQ(ask(*connect(tap.address()), {keep, "", {random_bytes(100 * KiB)}}).code(), Errc::unavailable);
  EXPECT_EQ(kept.size(), 0U);
}

TEST_F(Encrypted, APlainClientIsToldTheRemedy) {
  Network plain(secret, 1, Tls::off);
  expect_failure(ask(*plain.connect(address), {keep}), Errc::refused, "requires TLS; set tls = \"always\"");
  EXPECT_EQ(kept.size(), 0U);
}

TEST_F(Encrypted, AClientNeverFallsBackToPlainText) {
  RawServer raw;
  const auto link = connect(raw.address());
  for (int i = 0; i < 2; ++i) {
    auto call = start_call(*link, {echo});
    RawPeer peer = raw.accept();
    ASSERT_TRUE(peer.readable_within(long_wait));
    EXPECT_TRUE(peer.read_bytes().starts_with("\x16\x03"));
    peer.greet(Handshake(Role::server, own, anywhere).hello());
    expect_failure(call.result.get(), Errc::unavailable, "TLS failed");
  }
}

TEST_F(Encrypted, AnotherClustersNodeIsRefused) {
  Network other(issue_credential("another secret", CredentialId::owner), 1, Tls::always);
  expect_failure(ask(*other.connect(address), {keep}), Errc::refused, "secret is not the server's");
}

TEST_F(Plain, AClientThatWantsTlsGetsItAndIsKnownByItsCredential) {
  for (const Tls tls : {Tls::always, Tls::off}) {
    Network holder(issued, 1, tls);
    holder.connect(address)->notify({keep});
    EXPECT_EQ(kept.take().peer->credential(), CredentialId{77});
  }
}

TEST_F(Plain, ACredentialWithAnyDigitChangedIsRefused) {
  for (std::size_t place = 0; place < issued.size(); place += 7) {
    std::string forged = issued;
    forged[place] = forged[place] == '0' ? '1' : '0';
    Network forger(forged, 1, place % 2 == 0 ? Tls::always : Tls::off);
    EXPECT_EQ(ask(*forger.connect(address), {keep}).code(), Errc::refused) << place;
  }
  EXPECT_EQ(kept.size(), 0U);
}

TEST_F(Plain, ACredentialCannotPoseAsANode) {
  std::string renamed = issued;
  renamed.replace(issued.find('-') + 1, 16, 16, '0');
  Network forger(renamed, 1), holder(issued, 1);
  EXPECT_EQ(ask(*forger.connect(address), {keep}).code(), Errc::refused);
  EXPECT_THROW(holder.listen(loopback(0), {}), Refused);

  // Not even to another holder of the same credential, whose proof it could compute.
  const Identity same(issued);
  Handshake victim(Role::client, same, anywhere);
  const std::string proof = victim.receive(Handshake(Role::server, same, anywhere).hello()).value();
  EXPECT_THROW(victim.receive(proof), Refused);
  EXPECT_THROW(victim.receive(""), Refused);
  EXPECT_THROW(same.credential.nodes.sign("anything"), IoError);
}

TEST_F(Plain, WhoeverTakesADeadNodesPortCannotPassAProofOn) {
  Tap impostor(address);
  expect_failure(ask(*connect(impostor.address()), {keep}), Errc::refused, "forwarded port");
  EXPECT_EQ(kept.size(), 0U);
}

}  // namespace
}  // namespace cairn::net::test
