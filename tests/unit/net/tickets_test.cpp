#include "net/tickets.hpp"

#include "net/tls_handshake.hpp"
#include "unit/net/raw.hpp"

namespace cairn::net::test {
namespace {

const std::string held = issue_credential(secret, CredentialId{77});
const std::string other_secret = "another secret";

/// What the client makes of a server that has `server_secret`, and shows the certificate that follows from
/// `certified`.
Status shake_hands(const Identity& client, const std::string& server_secret, const std::string& certified) {
  const Identity server(server_secret);
  TlsHandshake asking(client.client_context(), Role::client, client);
  TlsHandshake serving(server_context(certified, "localhost"), Role::server, server);
  std::string there, back;
  (void)asking.advance(back, there);
  (void)serving.advance(there, back);
  auto secrets = asking.advance(back, there);
  if (!secrets.ok()) return secrets.failure();
  EXPECT_EQ(secrets.value().value().sending, serving.advance(there, back).value().value().receiving);
  return {};
}

TEST(Tickets, ComeOnlyUnderTlsAndAfterTheProof) {
  for (const Binding& binding : {anywhere, Binding{}}) {
    const Identity holder(held);
    Handshake client(Role::client, holder, binding), server(Role::server, own, binding);
    const std::string proof = client.receive(server.receive(client.hello()).value()).value();
    EXPECT_THROW(Handshake(server).receive(""), Refused);
    EXPECT_FALSE(holder.ticket());
    client.receive(server.receive(proof).value());
    EXPECT_EQ(holder.ticket().has_value(), binding.addresses.empty());
  }
}

TEST(Tickets, TakeThePlaceOfTheCertificateAtAnyNode) {
  const Identity holder(held);
  EXPECT_EQ(shake_hands(holder, secret, other_secret).code, Errc::refused);
  holder.keep(issue_ticket(secret));
  for (int node = 0; node < 2; ++node) EXPECT_TRUE(shake_hands(holder, secret, other_secret).ok());
}

TEST(Tickets, LetNobodyElsePoseAsANode) {
  const Identity holder(held);
  holder.keep(issue_ticket(secret));
  for (const std::string& known : {other_secret, held, holder.credential.key, issue_ticket(secret).key})
    EXPECT_EQ(shake_hands(holder, known, other_secret).message, wrong_secret);

  const Ticket one = issue_ticket(secret), another = issue_ticket(secret);
  EXPECT_NE(one.key, another.key);
  holder.keep({one.name, another.key});
  EXPECT_EQ(shake_hands(holder, secret, secret).code, Errc::unavailable);
}

TEST(Tickets, OfAnyOtherNameLeadToTheCertificate) {
  const Identity holder(held);
  const Ticket good = issue_ticket(secret);
  for (const std::string& name :
       {std::string("x"), good.name.substr(1), good.name + "0", std::string(300, '0')}) {
    holder.keep({name, good.key});
    EXPECT_TRUE(shake_hands(holder, secret, secret).ok());
    EXPECT_EQ(shake_hands(holder, secret, other_secret).code, Errc::refused);
  }
}

// So the secret, if it leaks later, opens no recorded connection.
TEST(Tickets, StillComeWithAKeyExchange) {
  const Identity holder(held);
  holder.keep(issue_ticket(secret));
  std::string there, back;
  (void)TlsHandshake(holder.client_context(), Role::client, holder).advance(back, there);
  (void)TlsHandshake(server_context(secret, "localhost"), Role::server, own).advance(there, back);
  using namespace std::string_literals;
  EXPECT_THAT(back, HasSubstr("\0\x29\0\2\0\0"s)) << "the server takes the first pre-shared key";
  EXPECT_THAT(back, HasSubstr("\0\x33\0\x24\0\x1d\0\x20"s)) << "and sends its share of X25519";
}

TEST(Tickets, DoNotOutlastARevocation) {
  std::atomic<bool> revoked = false;
  Network server(secret, 1, Tls::always), client(held, 1, Tls::always);
  const Address address = loopback(server.listen(
      loopback(0), {.on_message = [](auto&, const Incoming&, const Respond& respond) { respond(Outgoing{}); },
                    .on_close = [](std::uint64_t, bool) {},
                    .admit =
                        [&](CredentialId) {
                          if (revoked) fail(Errc::refused, "revoked");
                        }}));
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(ask(*client.connect(address), {1}).ok());
  revoked = true;
  expect_failure(ask(*client.connect(address), {1}), Errc::refused, "revoked");
}

}  // namespace
}  // namespace cairn::net::test
