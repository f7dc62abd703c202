// Works out what a primary must write to give a block of a table its snapshot's bytes again.
//
// The writes are ordinary ones, so they reach the backup and end every cached copy. A whole block
// takes the snapshot's frame. Where an optimizer's state lies apart, rows are set by a step, which
// keeps each together with its state whatever fails: see debts.h. What is right already is left
// alone, so a restore costs about as much as has changed, and a second try goes on from the first.
#pragma once

#include "server/copy_batch.h"
#include "server/repairer.h"

namespace ff {

class RestorePacker {
 public:
  RestorePacker(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {}

  // Empty if the block has been added, or needs no write.
  std::optional<Reason> pack(const RegionCopy& copy, ShardId shard, std::uint32_t number,
                             CopyBatch& batch, Nanos now);

 private:
  // A block of the snapshot. Without a block or a refusal, it is zeros.
  struct Saved {
    BlockKey key;
    Block* block = nullptr;
    std::optional<Reason> refusal;
  };

  [[nodiscard]] Saved find_saved(ShardId shard, BlockKey key, std::uint64_t end, Nanos now) const;
  [[nodiscard]] Bytes bytes_of(RegionId region, const Block* block) const;
  [[nodiscard]] bool is_usable(ShardId shard, BlockKey key, const Block* block) const;
  // Whether its present bytes will stay until another write begins.
  [[nodiscard]] bool is_final(ShardId shard, const Block* block) const;
  [[nodiscard]] bool are_equal(const Saved& saved, BlockKey key, const Block* block,
                               CopyBatch& batch) const;
  std::optional<Reason> pack_rows(const RegionCopy& copy, BlockHead head, const Saved& saved,
                                  CopyBatch& batch, Nanos now);
  // Fills the two buffers with the states from this offset on.
  std::optional<Reason> read_states(const RestorePass& pass, ShardId shard, std::uint64_t offset,
                                    bool are_zeros, Nanos now);

  Replica& replica_;
  Repairer& repairer_;
  std::vector<std::byte> saved_states_;
  std::vector<std::byte> present_states_;
  std::vector<Saved> unchecked_;  // The blocks that the saved states are from.
  bool are_states_usable_ = true;
};

}  // namespace ff
