#include "client/tree/written.hpp"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "base/serial.hpp"
#include "client/tree/file_reader.hpp"

namespace cairn::files {
namespace {

/// Ranks that write one file into a map of blocks, and the same into a plain string.
class Job {
 public:
  explicit Job(std::uint32_t ranks) : writes(ranks) {
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      logs_.emplace_back(rank, [this](const auto& key, ByteView bytes, const auto&) { put_(key, bytes); });
  }

  void write(std::uint32_t rank, std::uint64_t offset, const std::string& bytes, bool keep = false) {
    Write write = logs_[rank].write(offset, bytes_of(bytes), epoch);
    if (keep) write.kept = bytes;
    fold(writes[rank], std::move(write));
    if (bytes.empty()) return;
    plain.resize(std::max(plain.size(), offset + bytes.size()));
    plain.replace(offset, bytes.size(), bytes);
  }

  void truncate(std::uint32_t rank, std::uint64_t size) {
    fold(writes[rank], logs_[rank].truncate(size, epoch));
    plain.resize(size);
  }

  Entry commit(std::uint64_t piece_bytes = 1000) {
    Entry file = written_entry("f", {}, plain.size(), logs_.size());
    file.piece_bytes = piece_bytes;
    std::vector<std::vector<Write>> sent(file.pieces());
    for (std::size_t rank = logs_.size(); rank-- > 0;) {
      logs_[rank].finish();
      for (const Write& write : writes[rank]) {
        for (const auto piece : pieces_touched(file, write.extent))
          sent[piece].push_back(serial::decode<Write>(serial::encode(write)));
      }
    }
    for (std::uint64_t piece = 0; piece < file.pieces(); ++piece) put_page(put_, file, piece, sent[piece]);
    return file;
  }

  FileReader reader(std::size_t cache_bytes = 0) {
    const auto size_of = [this](const std::string& key) {
      return blocks.contains(key) ? std::optional(blocks.at(key).size()) : std::nullopt;
    };
    const auto read = [this](const std::vector<ReadRequest>& requests) {
      ++fetches;
      if (during_fetch) std::exchange(during_fetch, {})();
      if (away) fail(Errc::unavailable, "away");
      for (const ReadRequest& request : requests) {
        if (!blocks.contains(request.key)) fail(Errc::not_found, "no key");
        if (request.key == damaged) fail(Errc::corrupt, "damaged");
        if (request.offset + request.size > blocks.at(request.key).size()) fail(Errc::invalid, "too far");
        blocks.at(request.key).copy(static_cast<char*>(request.into.get()), request.size, request.offset);
        fetched += request.size;
      }
    };
    return {{size_of, read}, cache_bytes > 0 ? std::make_shared<ChunkCache>(cache_bytes) : nullptr};
  }

  std::uint64_t epoch = 0;
  std::string plain;
  std::vector<std::vector<Write>> writes;
  std::map<std::string, std::string> blocks;
  std::atomic<std::size_t> fetches = 0;
  std::atomic<std::size_t> fetched = 0;
  bool away = false;
  std::string damaged;
  std::function<void()> during_fetch;

 private:
  PutBlock put_ = [this](const std::string& key, ByteView bytes) {
    EXPECT_TRUE(blocks.emplace(key, text_of(bytes)).second) << key;
  };
  std::vector<Log> logs_;
};

std::string read_range(const FileReader& reader, const Entry& file, Range range) {
  std::string bytes(range.size, '?');
  reader.read(file, range.offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

std::string random_text(std::mt19937_64& random, std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() % 255 + 1);
  return bytes;
}

void write_at_random(Job& job, std::mt19937_64& random, std::uint64_t unit) {
  for (std::uint32_t turns = random() % 30, rank = 0; turns > 0; --turns) {
    if (random() % 2 == 0) {
      rank = random() % job.writes.size();
      ++job.epoch;
    }
    const std::uint64_t offset = random() % (3000 * unit);
    if (random() % 8 == 0) {
      job.truncate(rank, offset);
      continue;
    }
    const std::uint64_t length = random() % (30 * unit);
    const std::uint64_t rows = 1 + random() % 6;
    const std::uint64_t row_step = random() % 2 == 0 ? length : random() % (60 * unit);
    const std::uint64_t plane_step = random() % (400 * unit);
    for (std::uint64_t run = 0, runs = 1 + random() % 30; run < runs; ++run) {
      job.write(rank, offset + run / rows * plane_step + run % rows * row_step, random_text(random, length),
                random() % 40 == 0);
    }
  }
}

TEST(WrittenFile, RandomWritesReadLikeAPlainArray) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::uint64_t unit = seed % 200 == 0 ? 2000 : 1;
    Job job(1 + seed % 4);
    write_at_random(job, random, unit);
    const Entry file = job.commit((100 + random() % 3000) * unit);
    for (const std::size_t cache_bytes : {std::size_t{0}, chunk_bytes, 64 * MiB}) {
      const FileReader reader = job.reader(cache_bytes);
      for (int turn = 0; turn < 4; ++turn) {
        const std::uint64_t offset = turn == 0 ? 0 : random() % (file.size + 1);
        const Range range{offset, turn == 0 ? file.size : random() % (file.size - offset + 1)};
        ASSERT_TRUE(read_range(reader, file, range) == job.plain.substr(offset, range.size));
        std::string streamed;
        reader.stream_written(file, range, [&](std::uint64_t at, ByteView bytes) {
          ASSERT_GE(at, offset + streamed.size());
          streamed.resize(at - offset);
          streamed += text_of(bytes);
        });
        ASSERT_LE(streamed.size(), range.size);
        streamed.resize(range.size);
        ASSERT_TRUE(streamed == job.plain.substr(offset, range.size));
      }
    }
  }
}

TEST(WrittenFile, ABoxIsOneExtentEvenIfWrittenCellByCell) {
  Job job(1);
  for (std::uint64_t z = 2; z < 7; ++z) {
    for (std::uint64_t y = 3; y < 9; ++y) {
      for (std::uint64_t x = 1; x < 5; ++x) job.write(0, ((z * 10 + y) * 10 + x) * 8, "12345678");
    }
  }
  ASSERT_EQ(job.writes[0].size(), 1);
  EXPECT_EQ(job.writes[0][0].extent, (Extent{Extent::Kind::bytes, 231 * 8UL, 32, 6, 80, 5, 800}));
}

TEST(WrittenFile, APageGivesOnlyTheExtentsNearARange) {
  Page page{{.offset = 0, .length = 100'000}};
  for (std::uint64_t record = 10'000; record-- > 0;) page.push_back({.offset = 10 * record, .length = 10});
  EXPECT_THAT(IndexedPage(page).near({15, 10}),
              testing::ElementsAre(page[0], page.end()[-3], page.end()[-2]));
}

TEST(WrittenFile, RanksThatLeaveDifferentBytesInOneEpochAreRefused) {
  int refusals = 0;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    Job job(3);
    std::map<std::uint64_t, std::map<std::uint32_t, char>> left;
    for (int turn = 0; turn < 8; ++turn) {
      const std::uint32_t rank = random() % 3;
      const std::uint64_t offset = random() % 40;
      std::string bytes(1 + random() % 20, 'a');
      if (random() % 4 == 0) bytes[random() % bytes.size()] = 'b';
      job.write(rank, offset, bytes, true);
      for (std::size_t i = 0; i < bytes.size(); ++i) left[offset + i][rank] = bytes[i];
    }
    const bool differ = std::ranges::any_of(left, [](const auto& place) {
      return std::ranges::any_of(place.second,
                                 [&](const auto& one) { return one.second != place.second.begin()->second; });
    });
    ASSERT_EQ(attempt([&] { job.commit(25); }).code(), differ ? Errc::invalid : Errc::ok) << seed;
    refusals += differ ? 1 : 0;
  }
  EXPECT_THAT(refusals, testing::AllOf(testing::Gt(200), testing::Lt(1800)));
}

TEST(WrittenFile, WritesThatWereNotKeptAgreeOnlyIfTheyAreTheSame) {
  const auto outcome = [](const std::string& first, const std::string& second) {
    Job job(2);
    job.write(0, 10, "abc");
    job.write(0, 20, "def");
    job.write(1, 10, first);
    job.write(1, 20, second);
    return attempt([&] { job.commit(); });
  };
  EXPECT_TRUE(outcome("abc", "def").ok());
  EXPECT_FALSE(outcome("def", "abc").ok());
  EXPECT_THAT(outcome("abc", "deg").failure().message, testing::HasSubstr("both changed byte 10 of"));
}

TEST(WrittenFile, ATruncationAgreesOnlyWithAnother) {
  Job job(2);
  job.write(0, 0, "abcdef");
  ++job.epoch;
  job.truncate(0, 2);
  job.truncate(1, 2);
  ++job.epoch;
  job.truncate(0, 4);
  const Entry file = job.commit();
  EXPECT_EQ(read_range(job.reader(), file, {0, 4}), std::string("ab\0\0", 4));

  Job racing(2);
  racing.truncate(0, 2);
  racing.write(1, 0, "abcdef");
  EXPECT_THROW(racing.commit(), Invalid);
}

TEST(WrittenFile, ImpossiblePagesAreRefused) {
  constexpr std::uint64_t huge = std::uint64_t{1} << 62;
  for (const Extent& extent :
       std::initializer_list<Extent>{{},
                                     {.kind = Extent::Kind{2}, .length = 1},
                                     {.length = 1, .rows = 0},
                                     {.length = 2, .rows = 2, .row_step = 1},
                                     {.length = 1, .rows = 5, .row_step = huge},
                                     {.length = 1, .rows = 2, .row_step = 9, .planes = 2, .plane_step = 9},
                                     {.offset = huge, .length = huge},
                                     {.length = huge, .at = huge}})
    EXPECT_THROW(decode_page(encode_page({extent})), Corrupt);
}

class LongWrittenFile : public testing::Test {
 protected:
  LongWrittenFile() {
    std::mt19937_64 random(job.writes.size());
    for (std::uint64_t row = 0; row < 2000; ++row) job.write(row % 2, row * 9001, random_text(random, 9001));
    file = job.commit(5 * MiB);
  }

  Job job{2};
  Entry file;
};

TEST_F(LongWrittenFile, ASmallReadFetchesLittle) {
  EXPECT_EQ(read_range(job.reader(64 * MiB), file, {900100, 8}), job.plain.substr(900100, 8));
  EXPECT_LT(job.fetched, chunk_bytes + 1000);
}

TEST_F(LongWrittenFile, ThreadsThatReadInOrderFetchEachByteOnceAndInFewCalls) {
  const FileReader reader = job.reader(64 * MiB);
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::uint64_t at = 0; at < file.size; at += 2000)
        ASSERT_TRUE(read_range(reader, file, {at, 2000}) == job.plain.substr(at, 2000));
    });
  }
  threads.clear();
  EXPECT_LT(job.fetched, file.size + 1000);
  EXPECT_LT(job.fetches, file.size / chunk_bytes);
}

TEST_F(LongWrittenFile, AStreamPassesItsWindow) {
  std::string streamed;
  job.reader().stream_written(file, {0, file.size},
                              [&](auto, ByteView bytes) { streamed += text_of(bytes); });
  EXPECT_TRUE(streamed == job.plain);
}

TEST_F(LongWrittenFile, AFailureIsNotRemembered) {
  const FileReader reader = job.reader(64 * MiB);
  read_range(reader, file, {0, 1});
  job.away = true;
  EXPECT_THROW(read_range(reader, file, {MiB, 8}), Unavailable);
  job.away = false;
  EXPECT_EQ(read_range(reader, file, {MiB, 8}), job.plain.substr(MiB, 8));
}

TEST_F(LongWrittenFile, ASignalHandlerCanReadWhatItsThreadIsFetching) {
  const FileReader reader = job.reader(64 * MiB);
  read_range(reader, file, {0, 1});
  std::string inner;
  job.during_fetch = [&] { inner = read_range(reader, file, {MiB, 8}); };
  EXPECT_EQ(read_range(reader, file, {MiB, 8}), job.plain.substr(MiB, 8));
  EXPECT_EQ(inner, job.plain.substr(MiB, 8));
}

TEST_F(LongWrittenFile, DamageAheadFailsOnlyItsOwnReads) {
  job.damaged = log_key(0, 1);
  const FileReader reader = job.reader(64 * MiB);
  for (std::uint64_t at = 0; at < 2'000'000; at += 5000)
    ASSERT_TRUE(read_range(reader, file, {at, 5000}) == job.plain.substr(at, 5000));
  EXPECT_THROW(read_range(reader, file, {3 * MiB, 20000}), Corrupt);
}

TEST_F(LongWrittenFile, MissingBytesAreDamageAndNeverZeros) {
  job.blocks.erase(log_key(0, 0));
  job.blocks.at(log_key(1, 1)).resize(10);
  job.blocks.erase(file.key_of(1));
  for (const std::size_t cache_bytes : {std::size_t{0}, 64 * MiB}) {
    for (const std::uint64_t offset : {0 * MiB, 3 * MiB, 6 * MiB})
      EXPECT_THROW(read_range(job.reader(cache_bytes), file, {offset, 20000}), Corrupt);
  }
}

}  // namespace
}  // namespace cairn::files
