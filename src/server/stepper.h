// Works out what a write's steps make of its rows and of their state. It changes neither: the rows
// become patches that set them, and the states become debts. So a backup takes the resulting bytes,
// and need not compute alike.
#pragma once

#include "server/mender.h"

namespace ff {

// Whether a server can make sense of the write's `stepping`, or of its having none.
bool has_sound_stepping(const Write& write, const ServerOptions& options);
// About how much more than these patches their backups will be sent.
std::size_t state_bytes_for(const Write& write, std::size_t patch_bytes);

class Stepper {
 public:
  struct Outcome {
    std::optional<Reason> refusal;
    BlockPatches patches;  // Both last until the next call.
    Bytes debts;
  };

  Stepper(Replica& replica, Mender& mender) : replica_(replica), mender_(mender) {}

  // Whether the block has so many debts that a step should wait until it is settled.
  [[nodiscard]] bool owes_much(BlockKey key) const;
  // Starts loading what these blocks' steps will need. They have not been checked yet. The patches
  // of their outcomes overwrite them from the front, since none is longer than its gradient.
  void begin(const Write& write, std::span<std::byte> gradients);
  // For those blocks, in their order. The gradients are intact.
  Outcome step(const Write& write, Block& block, const BlockPatches& gradients);
  // Of all outcomes since `begin`.
  [[nodiscard]] std::size_t patch_bytes() const { return patch_bytes_; }

 private:
  // Where a row's state begins.
  struct Place {
    Block* block = nullptr;
    std::uint32_t number = 0;
    ShardId shard = 0;
    std::uint16_t sector_start = 0;
  };
  // The last block of the state that was read since `begin`. Nothing can have changed it.
  struct Checked {
    Block* block = nullptr;
    std::uint32_t number = 0;
    ShardId shard = 0;
    SectorSums::Sectors sectors = 0;
  };

  void expect_states(const Write& write, Bytes gradients);
  // Why these sectors can't be built on. What is made from damaged bytes would pass for sound.
  std::optional<Reason> objection_to(ShardId shard, BlockKey key, Block& block,
                                     SectorSums::Sectors sectors);
  std::optional<Reason> read_states(const Write& write, const BlockPatches& gradients);
  std::optional<Reason> read_stored(const Stepping& stepping, ShardId shard, std::int64_t offset);
  std::optional<Reason> read_owed(RegionId state, BlockKey key);
  // False if the block still owes too much to take a step.
  bool trim_debts(BlockKey key, const Block& block);
  // Returns the place for the next debt.
  std::byte* owe(DebtHead head, std::byte* out);
  std::byte* state_at(std::int64_t offset) { return states_.data() + (offset - states_begin_); }

  Replica& replica_;
  Mender& mender_;
  std::span<std::byte> patches_;
  std::size_t patch_bytes_ = 0;
  std::vector<Place> places_;
  Checked checked_;
  alignas(kCacheLine) std::array<std::byte, kBlockBytes> row_{};
  // These are of one block.
  std::vector<std::byte> debts_;
  std::vector<std::byte> states_;  // Of all its rows. Only those with a gradient are filled in.
  std::int64_t states_begin_ = 0;
  std::vector<std::int64_t> offsets_;  // Of each gradient's state.
};

}  // namespace ff
