// What a node cuts out of a frame, and what it refuses to.
#include "api.hpp"
#include "client/segments/open_index.hpp"
#include "format/entry.hpp"

namespace strided_parts {

using namespace cairn;
using protocol::ReadParts;

TEST_F(Api, RowsThatPassTheirFrameAreRefused) {
  const Words words = noise(0, 4096);
  auto tx = run.begin(1);
  tx.put("data", words);
  tx.commit();
  ASSERT_TRUE(run.persist(1));
  client::Session session(load_client_config(std::getenv("CAIRN_CONFIG")), 1);
  const client::Patience patience{60s};
  client::SegmentReader reader(session, patience);
  const auto root = session.ask(commit::query::Open{run.name(), 1}, patience).records.at(0).root;
  const auto index = client::open_index(reader, root, nullptr);
  const format::Extent extent =
      format::parse_block(index.find(format::block_key("data")).value()).first.value();
  const auto cut = [&](const ReadParts::Part& part) {
    const ReadParts request{{{extent.segment, extent.offset, extent.frames.at(0)}, false, 60s}, true, {part}};
    return session.links.start(0, client::Lane::small, request, {60s, 60s}).get();
  };

  const Words ends{words.front(), words.back()};
  const Buffer reply = cut({0, 0, 8, 4095 * 8, 2}).value();
  EXPECT_TRUE(text_of(reply).starts_with(text_of(std::as_bytes(std::span(ends)))));
  const std::vector<ReadParts::Part> wrong{{0, 1, 8, 4095 * 8, 2},
                                           {0, 0, 8, UINT32_MAX, 2},
                                           {0, 0, 8, 0, UINT32_MAX},
                                           {0, 0, 0, 0, UINT32_MAX},
                                           {0, 0, 8, 8, 0}};
  for (const ReadParts::Part& part : wrong) EXPECT_EQ(cut(part).code(), Errc::invalid);
}

}  // namespace strided_parts
