// Makes the messages of tests that talk to one server, and puts its answers together.
#pragma once

#include <map>

#include "base/error.h"
#include "protocol/bag_sums.h"
#include "server/options.h"

namespace ff {

inline constexpr std::uint64_t kIncarnation = 7;
inline constexpr ShardId kShards = 4;
inline constexpr std::uint32_t kRegionBlocks = 1024;

inline ShardId shard_of(std::uint32_t block) { return block / kExtentBlocks % kShards; }

inline RoutedPiece piece_at(std::uint32_t block, std::size_t offset = 0,
                            std::size_t length = kBlockBytes) {
  return {block, static_cast<std::uint16_t>(offset), static_cast<std::uint16_t>(length),
          shard_of(block)};
}

// Server 0 has every shard, with no backup.
inline ClusterMap lone_map(Epoch epoch, Epoch shard_epoch = 1) {
  ClusterMap map{.epoch = epoch,
                 .servers = {{.incarnation = kIncarnation, .up = true}, {.incarnation = 8}},
                 .shards = std::vector(kShards, ShardConfig{.epoch = shard_epoch, .primary = 0})};
  map.copies = 1;
  return map;
}
inline MapUpdate update_to(ClusterMap map) {
  return {std::make_shared<ClusterMap>(std::move(map))};
}

// Its payload is in `buffer`.
inline Write write_of(std::uint64_t id, BlockKey key, std::size_t offset, Bytes bytes,
                      Epoch shard_epoch, std::vector<std::byte>& buffer) {
  buffer.clear();
  append_patch(buffer, key.block, offset, bytes, patch_checksum(key, PatchOp::kSet, offset, bytes));
  auto head = read_head<BlockHead>(buffer);
  head.epoch = shard_epoch;
  head.shard = shard_of(key.block);
  std::memcpy(buffer.data(), &head, sizeof head);
  return {.write = {id},
          .region = key.region,
          .shape = {kRegionBlocks * kBlockBytes},
          .term = {kNever, kNever},
          .origin = {.alive_at = kNever},
          .patches = {buffer}};
}

inline Gather gather_of(RegionId region, std::span<const RoutedPiece> pieces, std::uint64_t session,
                        Epoch map_epoch = 1) {
  Gather gather{.id = 1,
                .session = session,
                .map_epoch = map_epoch,
                .patience_us = 10'000'000,
                .parts = {{region, session == 0 ? 1U : 0U, kRegionBlocks,
                           static_cast<std::uint32_t>(pieces.size())}},
                .pieces = as_payload(pieces)};
  for (const RoutedPiece piece : pieces) gather.answer_bytes += piece.length;
  return gather;
}

// It throws at any fragment or gap that breaks the protocol.
class Answer {
 public:
  explicit Answer(const Gather& gather)
      : bytes(std::min<std::size_t>(gather.answer_bytes, kMostAnswerBytes)),
        pieces(pieces_in(gather.pieces).begin(), pieces_in(gather.pieces).end()),
        is_answered_(pieces.size()),
        left_bytes_(gather.answer_bytes) {
    for (const GatherPart& part : gather.parts) {
      regions.resize(std::min(regions.size() + part.pieces, pieces.size()), part.region);
      summed_as_.resize(regions.size(), part.summed_as);
    }
  }

  void take(const Message& message) {
    if (const auto* gap = std::get_if<Gap>(&message)) {
      cover(gap->range);
      for (std::uint32_t at = 0; at < gap->range.pieces; ++at) {
        gaps[gap->range.first_piece + at] = gap->reason;
      }
    } else if (const auto* fragment = std::get_if<Fragment>(&message)) {
      const bool is_of_sums = summed_as_.at(fragment->range.first_piece) != 0;
      cover(fragment->range, is_of_sums);
      place(*fragment);
    }
  }
  [[nodiscard]] bool is_complete() const { return left_bytes_ == 0; }
  [[nodiscard]] bool has(std::size_t piece) const {
    return is_answered_[piece] && !gaps.contains(piece);
  }

  std::vector<std::byte> bytes;
  std::vector<RoutedPiece> pieces;
  std::vector<RegionId> regions;  // Of each piece.
  std::map<std::size_t, Reason> gaps;
  std::size_t fragments = 0;
  bool are_sums_right = true;

 private:
  // A sum's gaps come before its fragment.
  void cover(AnswerRange range, bool may_have_gaps = false) {
    if (range.bytes > left_bytes_) fail(FF_INTERNAL, "more than was asked for");
    left_bytes_ -= range.bytes;
    for (std::size_t at = range.first_piece; at < range.first_piece + range.pieces; ++at) {
      if (is_answered_.at(at) && !(may_have_gaps && gaps.contains(at))) {
        fail(FF_INTERNAL, "piece {} came twice", at);
      }
      is_answered_[at] = true;
    }
  }
  void place(const Fragment& fragment) {
    const AnswerRange range = fragment.range;
    if (fragment.data.size() != range.bytes || range.bytes > kMostFragmentBytes ||
        range.offset + range.bytes > bytes.size()) {
      fail(FF_INTERNAL, "a fragment does not fit its place");
    }
    ++fragments;
    std::ranges::copy(fragment.data, &bytes[range.offset]);
    std::uint32_t sum = 0;
    Bytes rest = fragment.data;
    const auto next = [&](std::size_t size) {
      return std::exchange(rest, rest.subspan(size)).first(size);
    };
    std::optional<SumCheck> check;
    for (std::size_t at = range.first_piece, end = at + range.pieces; at < end; ++at) {
      RoutedPiece piece = pieces[at];
      if (summed_as_.at(at) == 0) {
        sum += answer_sum({regions.at(at), piece.block}, piece.offset, next(piece.length));
        continue;
      }
      if (!check) check.emplace(regions.at(at));
      piece.offset &= ~kJoinsSum;
      if (!gaps.contains(at)) check->add(piece.piece());
      if (at + 1 != end && (pieces[at + 1].offset & kJoinsSum) != 0) continue;
      sum += check->of(next(sum_bytes(static_cast<ff_element>(summed_as_[at]), piece.length)));
      check.reset();
    }
    are_sums_right &= sum == fragment.sum;
  }

  std::vector<bool> is_answered_;
  std::vector<std::uint8_t> summed_as_;  // Of each piece.
  std::uint32_t left_bytes_;
};

}  // namespace ff
