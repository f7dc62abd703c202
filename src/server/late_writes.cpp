#include "server/late_writes.h"

namespace ff {
namespace {

constexpr std::size_t kRegionSets = 256;
// A region's overwrites ask needlessly once in so long at most.
constexpr Nanos kLatelyNs = 100 * kMillisecond;
// For each of two tables: 4 bytes a block, and 4 MiB at most. That is room for 131,072 blocks,
// which is far more than a server changes while one write is on its way.
constexpr std::uint64_t kBlocksPerSet = 32;
constexpr std::uint64_t kMostBlockSets = 1 << 15;

std::size_t block_sets_for(std::uint64_t capacity_blocks) {
  return std::clamp<std::uint64_t>(capacity_blocks / kBlocksPerSet, 1, kMostBlockSets);
}

}  // namespace

LateWrites::LateWrites(std::uint64_t capacity_blocks, Wake wake)
    : wake_(std::move(wake)),
      added_(kRegionSets),
      overwritten_(kRegionSets),
      covered_(kRegionSets),
      restored_(kRegionSets),
      added_blocks_(block_sets_for(capacity_blocks)),
      overwritten_blocks_(block_sets_for(capacity_blocks)) {}

LateWrites::Writer LateWrites::writer_of(std::uint64_t task, LinkId link, const Write& write,
                                         Nanos now) {
  const bool sets_state = !write.stepping.empty() && write.stepping.front().terms.sets_state != 0;
  return {.task = task,
          .program = mix(link) + write.origin.program,  // An agent that restarts counts them anew.
          .arrived_at = now,
          .alive_at = write.origin.alive_at,
          .region = write.region,
          .overwrites = write.op == PatchOp::kSet || write.op == PatchOp::kSwap || sets_state};
}

void LateWrites::on_answer(Writer& writer, const WriteCheck& answer) {
  writer.alive_at = std::max(writer.alive_at, answer.asked_at);
  writer.outlived = std::max(writer.outlived, answer.next_task);
}

void LateWrites::on_map(const ClusterMap& old, const ClusterMap& map, Nanos now) {
  led_since_.resize(map.shards.size());
  for (std::size_t shard = 0; shard < map.shards.size(); ++shard) {
    if (shard >= old.shards.size() || old.shards[shard].epoch != map.shards[shard].epoch) {
      led_since_[shard] = now;
    }
  }
}

void LateWrites::begin(Writer& writer) {
  const BlockKey key{writer.region, 0};
  const auto follows = [&](const Arrivals& regions) {
    return regions.last_of_others(key, writer.program) >= writer.alive_at;
  };
  const Nanos restored_at = restored_.last(key);
  writer.precedes_restore = restored_at != 0 && restored_at >= writer.alive_at;
  writer.follows_overwrite = follows(overwritten_);
  if (writer.overwrites) {
    writer.follows_add = follows(added_);
    writer.is_covered = follows(covered_);
    return overwritten_.note(key, writer.program, writer.arrived_at);
  }
  added_.note(key, writer.program, writer.arrived_at);
  writer.notes_blocks = overwritten_.last(key) + kLatelyNs > writer.arrived_at;
  if (!writer.notes_blocks) covered_.note(key, writer.program, writer.arrived_at);
}

// An overwrite that waits for another's hold asks at once, so that a hot block's questions overlap.
bool LateWrites::awaits_turn(Writer& writer, const BlockHead& head, std::uint64_t next_task) {
  const BlockKey key{writer.region, head.block};
  if (!may_be_late(writer, head) && !holds_.contains(key)) return false;
  std::vector<Hold>& holds = holds_[key];
  const bool is_behind = enqueues(writer, holds);
  auto own = std::ranges::find(holds, writer.task, &Hold::task);
  if (own == holds.end()) {
    if (!may_be_late(writer, head) && !(is_behind && writer.overwrites)) return is_behind;
    holds.push_back({writer.task, writer.program, next_task, writer.overwrites});
    ++writer.holds;
    return writer.has_question = true;
  }
  if (std::exchange(own->was_passed, false)) {
    own->first_held = next_task;
    own->holds_adds = writer.has_question = true;
  }
  const bool is_answered = writer.outlived >= own->first_held;
  // No hold stops a restore at the server, so the answer may be from before one.
  if (is_answered && writer.precedes_restore) return writer.has_question = true;
  return is_behind || !is_answered;
}

// It waits only for messages that came before it, so no two wait for each other.
bool LateWrites::enqueues(const Writer& writer, std::vector<Hold>& holds) {
  // NOLINTNEXTLINE(modernize-loop-convert): the fuzzers' Clang 14 can't compile std::views.
  for (auto each = holds.rbegin(); each != holds.rend(); ++each) {
    Hold& hold = *each;
    if (writer.task < hold.first_held || writer.program == hold.program) continue;
    if (!writer.overwrites && !hold.holds_adds) {
      hold.was_passed = hold.overwrites;
      continue;
    }
    if (std::ranges::count(hold.waiting, writer.task) == 0) hold.waiting.push_back(writer.task);
    return true;
  }
  return false;
}

void LateWrites::end_hold(Writer& writer, std::uint32_t block) {
  const auto found = holds_.find(BlockKey{writer.region, block});
  if (found == holds_.end()) return;
  std::vector<Hold>& holds = found->second;
  const auto own = std::ranges::find(holds, writer.task, &Hold::task);
  if (own == holds.end()) return;
  for (const std::uint64_t task : own->waiting) wake_(task);
  holds.erase(own);
  --writer.holds;
  if (holds.empty()) holds_.erase(found);
}

}  // namespace ff
