// Copies the blocks that a primary has of some regions into others that are placed like them. The
// copies are ordinary writes, which take their tenant's turns on the link and reach the backups.
// A region that nobody has written since the cut shares its frames instead: see frame_share.h.
// A restore's copies go to regions that are in use: see restore_packer.h.
#pragma once

#include "server/primary_writes.h"
#include "server/restore_packer.h"
#include "server/sums_ahead.h"

namespace ff {

class RegionCopier {
 public:
  struct Ending {
    CutId cut = 0;
    ff_status status = FF_OK;
  };

  RegionCopier(Replica& replica, Repairer& repairer, PrimaryWrites& writes, SumsAhead& sums_ahead)
      : replica_(replica), repairer_(repairer), writes_(writes), sums_ahead_(sums_ahead) {}

  // The server must lead the order's shards, and keep its marks, until `stop`.
  void start(const Cut& order, Nanos now);
  void prolong(CutId cut, Nanos expires_at);
  void stop(CutId cut);
  [[nodiscard]] std::uint64_t progress(CutId cut) const;

  // One short step, for one cut.
  std::optional<Ending> advance(Nanos now);
  [[nodiscard]] Nanos next_due() const;

 private:
  struct Task {
    Cut order;
    std::vector<bool> is_own;                     // By shard.
    std::map<RegionId, std::size_t> last_copies;  // A source may have several.
    std::size_t copy = 0;                         // The next block is this one of that copy.
    std::uint32_t block = 0;
    std::uint64_t passed_blocks = 0;
    std::vector<CopyBatch> refused;  // They must be written again.
    std::size_t flights = 0;
    Nanos not_before = 0;
    Nanos awaits_room_until = kNever;
    ff_status status = FF_OK;

    [[nodiscard]] bool has_more() const { return copy < order.copies.size() || !refused.empty(); }
    // A restore's pass may need all that the last one has written.
    [[nodiscard]] bool awaits_flights() const;
    [[nodiscard]] Nanos due() const;
  };
  struct Flight {
    CutId cut = 0;
    std::uint32_t slot = 0;
    CopyBatch batch;
  };

  void take_answer(const Written& answer, Nanos now);
  CopyBatch pack(Task& task, Nanos now);
  // Empty if the block has been added, or needs no copy.
  std::optional<Reason> pack_block(const Task& task, ShardId shard, CopyOnWrite::Mark* mark,
                                   CopyBatch& batch, Nanos now);
  void send(Task& task, CopyBatch batch, Nanos now);
  void note_refusal(Task& task, Reason reason, Nanos now) const;

  Replica& replica_;
  Repairer& repairer_;
  PrimaryWrites& writes_;
  SumsAhead& sums_ahead_;
  RestorePacker restore_packer_{replica_, repairer_};
  std::map<CutId, Task> tasks_;
  CutId last_turn_ = 0;
  absl::flat_hash_map<std::uint64_t, Flight> flights_;  // By the write's id.
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t last_id_ = 0;
};

}  // namespace ff
