// Cairn's records against OpenSSL's, as the client and as the server.
#include "net/tls_records.hpp"

#include <sys/mman.h>

#include <random>

#include "net/tuning.hpp"
#include "unit/net/openssl_peer.hpp"
#include "unit/net/support.hpp"

namespace cairn::net::test {
namespace {

std::string random_text(std::size_t size, unsigned seed = 1) {
  return std::string(text_of(random_bytes(size, seed)));
}

class Records : public testing::TestWithParam<Role>, public OpenSslPeer {
 protected:
  Records() : OpenSslPeer(GetParam()) {}

  /// Reads as a connection does: until the stream says to wait, and the wire is empty. Stops at a failure.
  std::string read_all(const std::function<std::size_t()>& size = [] { return 64 * KiB; }) {
    std::string all;
    for (wire.awaited = false; !wire.awaited || !wire.to_cairn.empty();) {
      auto got = cairn_reads(size(), size() % 5000);
      if (!got.ok()) {
        ended_by = got.failure();
        break;
      }
      all += got.value();
      wire.awaited = false;
      cairn->when_readable([] {});
    }
    return all;
  }

  std::size_t write(std::string_view data) { return cairn->write(std::array{bytes_of(data)}).value(); }

  void count_key_updates() {
    SSL_set_msg_callback_arg(ssl.get(), &updates);
    SSL_set_msg_callback(
        ssl.get(), +[](int sent, int, int kind, const void* message, std::size_t, SSL*, void* count) {
          if (sent == 0 && kind == SSL3_RT_HANDSHAKE &&
              *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE)
            ++*static_cast<int*>(count);
        });
  }

  /// `bytes` come between two good records. Only the first is read, and OpenSSL gets the alert.
  void expect_refused(const std::function<std::string()>& bytes, const std::string& words, int alert) {
    wire.to_cairn += openssl_seals("before");
    wire.to_cairn += bytes();
    wire.to_cairn += openssl_seals("after");
    EXPECT_EQ(read_all(), "before");
    EXPECT_EQ(ended_by.code, Errc::unavailable);
    EXPECT_THAT(ended_by.message, HasSubstr(words));
    EXPECT_FALSE(cairn_reads(100).ok());
    EXPECT_FALSE(cairn->write(std::array{bytes_of("more")}).ok());
    EXPECT_EQ(openssl_reads(), "");
    EXPECT_EQ(error, SSL_AD_REASON_OFFSET + alert);
    EXPECT_TRUE(wire.ended);
  }

  std::minstd_rand random;
  /// As often tiny as large.
  const std::function<std::size_t()> any_size = [this] {
    return 1 + random() % (std::size_t{4} << random() % 17);
  };
  Status ended_by;
  int updates = 0;
};

TEST_P(Records, FromOpenSslArriveWholeHoweverTheyAreCutAndPadded) {
  for (unsigned round = 0; round < 200; ++round) {
    SSL_set_block_padding(ssl.get(), round % 3 == 0 ? 4096 : 0);
    std::string sent;
    for (unsigned i = 0; i < 3; ++i) {
      // Zeros at the end look like padding.
      const std::string data = random_text(any_size(), round + i) + std::string(round % 4, '\0');
      wire.to_cairn += openssl_seals(data);
      sent += data;
    }
    wire.most_read = round % 2 == 0 ? SIZE_MAX : 100 + any_size();
    ASSERT_TRUE(read_all(any_size) == sent) << round << ended_by.message;
  }
}

TEST_P(Records, ArriveByteByByte) {
  wire.most_read = 1;
  wire.to_cairn += openssl_seals("one");
  wire.to_cairn += openssl_seals("two");
  EXPECT_EQ(read_all([] { return 1; }), "onetwo");
}

TEST_P(Records, ThatHaveArrivedAreNotAwaitedFromTheSocket) {
  wire.to_cairn += openssl_seals("one");
  wire.to_cairn += openssl_seals("two");
  for (const std::string part : {"on", "e", "two"}) {
    EXPECT_FALSE(wire.awaited);
    EXPECT_EQ(cairn_reads(part.size()).value(), part);
    cairn->when_readable([] {});
  }
  EXPECT_TRUE(wire.awaited);

  const std::string records = openssl_seals(random_text(40 * KiB));
  wire.to_cairn += records.substr(0, 30 * KiB);
  cairn->expect(40 * KiB - cairn_reads(KiB).value().size());
  EXPECT_LE(wire.expected, records.size() - 30 * KiB + wire.to_cairn.size());
  EXPECT_GT(wire.expected, 0U);
}

TEST_P(Records, ReachOpenSslWholeThroughASocketThatFills) {
  read_all();
  for (unsigned round = 0; round < 100; ++round) {
    const std::string sent = random_text(any_size() + round % 2 * 300 * KiB, round);
    wire.capacity = 1000 + any_size();
    std::string got;
    for (std::string_view rest = sent; got.size() < sent.size() && error == 0; got += openssl_reads()) {
      std::vector<ByteView> pieces;
      for (std::size_t at = 0; at < rest.size() && pieces.size() < 300; at += pieces.back().size())
        pieces.push_back(bytes_of(rest.substr(at, round % 5 == 0 ? random() % 40 : any_size())));
      rest.remove_prefix(cairn->write(pieces).value());
    }
    ASSERT_TRUE(got == sent) << round;
  }
}

TEST_P(Records, FillASocketAtOnceAndKeepLittleBesideIt) {
  read_all();
  const std::string sent = random_text(MiB);
  ASSERT_GE(write(sent), 512 * KiB);
  wire.capacity = wire.from_cairn.size() + 20 * KiB;
  EXPECT_LE(write(sent), 128 * KiB);
  EXPECT_EQ(write(sent), 0U);
}

TEST_P(Records, GetANewKeyBeforeTheOldWearsOut) {
  read_all();
  count_key_updates();
  for (std::size_t i = 0; i < tuning::records_per_key * 5 / 2; ++i) {
    const std::string sent(1, static_cast<char>(i));
    ASSERT_EQ(write(sent), 1U);
    ASSERT_EQ(openssl_reads(), sent);
  }
  EXPECT_EQ(updates, 2);
}

TEST_P(Records, FollowThePeersNewKeysAndAnswerItsRequestsOnce) {
  count_key_updates();
  for (const int kind : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    for (int i = 0; i < 3; ++i) {
      ASSERT_EQ(SSL_key_update(ssl.get(), kind), 1);
      wire.to_cairn += openssl_seals("new");
    }
    EXPECT_EQ(read_all(), "newnewnew");
    EXPECT_EQ(write("one") + write("two"), 6U);
    EXPECT_EQ(openssl_reads(), "onetwo");
    EXPECT_EQ(updates, kind == SSL_KEY_UPDATE_REQUESTED ? 1 : 0);
  }
}

TEST_P(Records, EndInOrderAfterAllThatWasWritten) {
  read_all();
  wire.capacity = 10;
  EXPECT_EQ(write("the last words"), 14U);
  cairn->end_writing();
  cairn->end_writing();
  EXPECT_FALSE(wire.ended);
  std::string got;
  for (int i = 0; i < 10; ++i) got += openssl_reads();
  EXPECT_EQ(got, "the last words");
  EXPECT_EQ(SSL_get_shutdown(ssl.get()), SSL_RECEIVED_SHUTDOWN);
  EXPECT_EQ(error, 0);
  EXPECT_TRUE(wire.ended);
}

TEST_P(Records, EndWhenThePeerSaysSo) {
  wire.to_cairn += openssl_seals("the last words");
  SSL_shutdown(ssl.get());
  wire.to_cairn += output();
  EXPECT_EQ(read_all(), "the last words");
  EXPECT_EQ(ended_by.message, "the connection was closed");
}

TEST_P(Records, EndAtThePeersAlert) {
  read_all();
  write("damaged");
  wire.from_cairn.back() ^= 1;
  EXPECT_EQ(openssl_reads(), "");
  wire.to_cairn += output();
  EXPECT_EQ(read_all(), "");
  EXPECT_THAT(ended_by.message, HasSubstr("sent alert 20"));
}

TEST_P(Records, WithAnyBitChangedAreNeverRead) {
  for (std::size_t bit = 0; bit < 8 * (4 + TlsRecords::overhead_bytes); ++bit) {
    OpenSslPeer peer(GetParam());
    std::string record = peer.openssl_seals("data");
    record.at(bit / 8) ^= static_cast<char>(1 << bit % 8);
    peer.wire.to_cairn += record + peer.openssl_seals(std::string(20 * KiB, 'x'));
    EXPECT_EQ(peer.cairn_reads(64 * KiB).code(), Errc::unavailable) << bit;
  }
}

TEST_P(Records, ThatComeAfterABadOneAreNeverRead) {
  wire.to_cairn += openssl_seals("damaged");
  wire.to_cairn.back() ^= 1;
  EXPECT_FALSE(cairn_reads(100).ok());
  wire.to_cairn += openssl_seals("good");
  EXPECT_FALSE(cairn_reads(100).ok());
}

TEST_P(Records, CannotBeDropped) {
  expect_refused([&] { return openssl_seals("lost").substr(0, 0); }, "changed", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(Records, CannotBeRepeated) {
  const std::string record = openssl_seals("once");
  wire.to_cairn += record + record;
  EXPECT_EQ(read_all(), "once");
  EXPECT_THAT(ended_by.message, HasSubstr("changed"));
}

TEST_P(Records, CannotBeSentBack) {
  read_all();
  write("mine");
  wire.to_cairn = wire.from_cairn;
  EXPECT_EQ(read_all(), "");
  EXPECT_THAT(ended_by.message, HasSubstr("changed"));
}

TEST_P(Records, MustBeEncrypted) {
  expect_refused([] { return std::string("\x15\3\3\0\2\1\0", 7); }, "not encrypted",
                 SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(Records, MustHaveRoomForATag) {
  expect_refused([] { return std::string("\x17\3\3\0\0", 5); }, "too short", SSL_AD_BAD_RECORD_MAC);
}

TEST_P(Records, ThatAreTooLongAreNotAwaited) {
  expect_refused([] { return "\x17\3\3\x40\x12"; }, "too long", SSL_AD_RECORD_OVERFLOW);
}

INSTANTIATE_TEST_SUITE_P(Roles, Records, testing::Values(Role::client, Role::server));

TEST(RecordsOfAServer, MayHoldNoOtherHandshakeMessage) {
  OpenSslPeer peer(Role::client);
  ASSERT_EQ(SSL_new_session_ticket(peer.ssl.get()), 1);
  peer.wire.to_cairn += peer.openssl_seals("after the ticket");
  EXPECT_THAT(peer.cairn_reads(100).failure().message, HasSubstr("not a key update"));
}

/// Any access past its end faults. No sanitizer sees what a cipher's assembly does.
ByteSpan guarded(std::size_t size) {
  auto* start = static_cast<std::byte*>(
      mmap(nullptr, size + page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  require(mprotect(start + size, page_bytes, PROT_NONE) == 0, "a page can be protected");
  return {start, size};
}

TEST(Ciphers, AgreeAtEverySizeAndStayInTheirBuffers) {
  const Buffer key = random_bytes(AesGcm::key_bytes, 7), data = random_bytes(20 * KiB);
  const std::array ciphers{AesGcm::fastest(key.span().first<AesGcm::key_bytes>()),
                           AesGcm::portable(key.span().first<AesGcm::key_bytes>())};
  static const std::array memory{guarded(20 * KiB), guarded(20 * KiB), guarded(20 * KiB)};
  for (std::size_t size = 1; size <= 16 * KiB + 1; size += size < 2 * KiB || size > 15 * KiB ? 1 : 101) {
    const ByteSpan text = memory[0].last(size), opened = memory[1].last(size);
    const ByteSpan sealed = memory[2].last(size + AesGcm::tag_bytes);
    std::ranges::copy(data.span().first(size), text.begin());
    const AesGcm::Nonce nonce{static_cast<std::byte>(size)};
    const std::array<ByteView, 3> pieces{text.first(size / 3), {}, text.subspan(size / 3)};
    for (std::size_t i = 0; i < 2; ++i) {
      AesGcm& other = *ciphers[1 - i];
      ciphers[i]->seal(nonce, bytes_of("head"), pieces, sealed.data());
      ASSERT_FALSE(other.open(nonce, bytes_of("Head"), sealed, opened.data())) << size;
      ASSERT_TRUE(other.open(nonce, bytes_of("head"), sealed, opened.data())) << size;
      ASSERT_TRUE(other.open(nonce, bytes_of("head"), sealed, sealed.data())) << size;
      ASSERT_TRUE(std::ranges::equal(opened, text) && std::ranges::equal(sealed.first(size), text)) << size;
    }
  }
}

// Digests of files are stored, and compared on other processors.
TEST(Ciphers, GiveOneTagHoweverTheBytesAreCut) {
  const Buffer key = random_bytes(AesGcm::key_bytes, 8), data = random_bytes(3 * MiB);
  const std::array ciphers{AesGcm::fastest(key.span().first<AesGcm::key_bytes>()),
                           AesGcm::portable(key.span().first<AesGcm::key_bytes>())};
  static const ByteSpan memory = guarded(data.size());
  std::copy_n(data.data(), data.size(), memory.last(data.size()).data());
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 3000; ++round) {
    const ByteView text = memory.last(round % 200 == 199 ? random() % data.size() : round);
    AesGcm::Tag whole;
    ciphers[1]->seal({}, text, {}, whole.data());
    for (const auto& cipher : ciphers) {
      cipher->begin_tag({});
      for (std::size_t at = 0, size = 0; at < text.size(); at += size) {
        size = std::min<std::size_t>(text.size() - at, random() % (std::size_t{2} << random() % 22));
        cipher->add_to_tag(text.subspan(at, size));
      }
      ASSERT_EQ(cipher->end_tag(), whole) << round;
    }
  }
}

}  // namespace
}  // namespace cairn::net::test
