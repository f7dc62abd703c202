#include "protocol/codec.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace ff {
namespace {

const std::array<std::byte, kBlockBytes> kBlock{std::byte{7}};

std::string frame_of(const Message& message) {
  std::string frame;
  const Bytes block = encode(message, frame);
  return frame.append(reinterpret_cast<const char*>(block.data()), block.size());
}

Message parse(const std::string& frame) { return decode(std::as_bytes(std::span(frame))); }

MapUpdate map_with_primary(ServerId primary) {
  ClusterMap map{.epoch = 3, .servers = {{.address = "a:1"}}, .shards = {{.primary = primary}}};
  return {std::make_shared<ClusterMap>(map)};
}

std::vector<Message> samples() {
  const BlockCopy copy{.key = {1, 2},
                       .version = {3, 4},
                       .crc = 5,
                       .doubtful = true,
                       .writes = {{6, 7, 8}},
                       .data = kBlock};
  return {Write{.write = {1, 2, 3}, .op = PatchOp::kAddInt8},
          Written{.id = 1,
                  .refusals = {{2, Reason::kLost}, {3, Reason::kFull}, {4, Reason::kInDoubt}},
                  .cacheable = {4, 5},
                  .invalidations = 6},
          BagGradients{.id = 1, .tenant = 2},
          WriteCheck{.id = 1, .task = 2, .next_task = 3, .asked_at = 4, .is_alive = true},
          StateShape{.state = 1, .block_bytes = 2},
          Receipt{.id = 1, .part = 2, .is_from_primary = true, .invalidations = 3},
          Gather{.id = 1, .urgency = Urgency::kPrefetch, .parts = {{2, 3, 4, 5}}},
          Fragment{.id = 1, .range = {2, 3, 4, 5}, .sum = 6},
          Gap{.id = 1, .reason = Reason::kInvalid},
          Expedite{.id = 1, .cancels = true},
          Replicated{.id = 1, .missed = {0}, .is_unseen = true},
          Grant{.id = 1, .lease_ns = kSecond},
          Replicate{.epoch = 8, .block = copy},
          Fill{.shard = 8, .block = copy},
          Salvage{.id = 1, .era_end = 2, .block = copy},
          Pulled{.cursor = {1, 2}},
          Heartbeat{.server = 2, .filled = {{1, 2}}},
          Ping{.is_answer = true},
          Complaint{.from = 1, .unreachable = {2, 3}},
          HealthCheck{.id = 1, .padding = "  "},
          MapQuery{.map_epoch = 1, .lessors = {2, 3}},
          MapDelta{.epoch = 1, .digest = 2, .changes = {{3, 4, {1}, "values"}}},
          WholeMapQuery{1},
          Echo{.id = 7, .is_answer = true},
          map_with_primary(0)};
}

TEST(Codec, MessagesSurviveTheTrip) {
  for (const Message& message : samples()) {
    const std::string frame = frame_of(message);
    EXPECT_EQ(wire_bytes(message), frame.size());
    EXPECT_EQ(parse(frame).index(), message.index());
    EXPECT_EQ(frame_of(parse(frame)), frame);
  }
}

TEST(Codec, LayoutHasNoPadding) {
  using namespace std::string_literals;
  std::string frame = frame_of(Invalidate{.sequence = 1, .region = 2, .blocks = {3}});
  stamp_times(frame, 5 * kMicrosecond, 64);
  EXPECT_EQ(frame,
            "\x20\0\0\x0a\x04\0\0\0\x05\0\0\0\x01\0\0\0\0\0\0\0\x02\0\0\0\x01\0\0\0\x03\0\0\0"s);
  EXPECT_EQ(wire_bytes(Fragment{}), kFragmentHeadBytes);
}

TEST(Codec, APayloadIsTheRestOfItsFrame) {
  const std::string frame =
      frame_of(ReplicatePatches{.bases = {{1, 2}, {3, 4}}, .patches = {Bytes(kBlock).first(100)}});
  const auto message = std::get<ReplicatePatches>(parse(frame));
  EXPECT_EQ(message.bases, (std::vector<Version>{{1, 2}, {3, 4}}));
  EXPECT_TRUE(std::ranges::equal(message.patches, Bytes(kBlock).first(100)));
  EXPECT_EQ(wire_bytes(message), frame.size());
}

TEST(Codec, RefusesAVectorThatIsLongerThanItsFrame) {
  std::string frame = frame_of(Invalidate{.blocks = {3}});
  frame[frame.size() - 5] = '\xff';
  EXPECT_THROW(parse(frame), Error);
}

TEST(Codec, RefusesShortenedFrames) {
  for (const Message& message : samples()) {
    std::string frame = frame_of(message);
    frame.pop_back();
    EXPECT_THROW(parse(frame), Error);
    --frame[0];
    EXPECT_THROW(parse(frame), Error);
  }
}

TEST(Codec, RefusesUnknownTypesChoicesAndServers) {
  std::string unknown_type = frame_of(Renew{});
  unknown_type[3] = std::variant_size_v<Message>;
  EXPECT_THROW(parse(unknown_type), Error);
  EXPECT_THROW(parse(frame_of(Gather{.urgency = Urgency{200}})), Error);
  EXPECT_THROW(parse(frame_of(Pulled{.outcome = PullOutcome{200}})), Error);
  EXPECT_THROW(parse(frame_of(map_with_primary(1))), Error);
}

}  // namespace
}  // namespace ff
