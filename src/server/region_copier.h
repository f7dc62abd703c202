// Copies the blocks that a primary has of some regions into others that are placed like them. The
// copies are ordinary writes, which take their tenant's turns on the link and reach the backups.
// A region that nobody has written since the cut shares its frames instead: see frame_share.h.
#pragma once

#include "server/primary_writes.h"

namespace ff {

class RegionCopier {
 public:
  struct Ending {
    CutId cut = 0;
    ff_status status = FF_OK;
  };

  RegionCopier(Replica& replica, Mender& mender, PrimaryWrites& writes)
      : replica_(replica), mender_(mender), writes_(writes) {}

  // The server must lead the order's shards, and keep its marks, until `stop`.
  void start(const Cut& order);
  void stop(CutId cut);
  [[nodiscard]] std::uint64_t progress(CutId cut) const;

  // One short step, for one cut.
  std::optional<Ending> advance(Nanos now);
  [[nodiscard]] Nanos next_due() const;

 private:
  struct Batch {
    RegionId target = 0;
    std::vector<std::byte> patches;
    std::vector<BlockStore::FrameHold> holds;  // Of the frames that they share.
  };
  struct Task {
    Cut order;
    std::vector<bool> is_own;                     // By shard.
    std::map<RegionId, std::size_t> last_copies;  // A source may have several.
    std::size_t copy = 0;                         // The next block is this one of that copy.
    std::uint32_t block = 0;
    std::uint64_t passed_blocks = 0;
    std::vector<Batch> refused;  // They must be written again.
    std::size_t flights = 0;
    Nanos not_before = 0;
    Nanos awaits_room_until = kNever;
    ff_status status = FF_OK;

    [[nodiscard]] bool has_more() const { return copy < order.copies.size() || !refused.empty(); }
    [[nodiscard]] Nanos due() const;
  };
  struct Flight {
    CutId cut = 0;
    std::uint32_t slot = 0;
    Batch batch;
  };

  void take_answer(const Written& answer, Nanos now);
  Batch pack(Task& task, Nanos now);
  // Empty if the block has been added, or needs no copy.
  std::optional<Reason> pack_block(const Task& task, ShardId shard, RegionMarks::Mark* mark,
                                   Batch& batch, Nanos now);
  static void pack_copy(RegionId source, const BlockHead& head, Bytes data, std::uint32_t crc,
                        Batch& batch);
  // Of a sound and settled block. False if it must be copied.
  bool pack_share(RegionId source, const BlockHead& head, Block& block, Batch& batch);
  void send(Task& task, Batch batch, Nanos now);
  void note_refusal(Task& task, Reason reason, Nanos now) const;

  Replica& replica_;
  Mender& mender_;
  PrimaryWrites& writes_;
  std::map<CutId, Task> tasks_;
  CutId last_turn_ = 0;
  absl::flat_hash_map<std::uint64_t, Flight> flights_;  // By the write's id.
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t last_id_ = 0;
};

}  // namespace ff
