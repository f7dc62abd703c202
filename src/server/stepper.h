// Works out what a write's steps make of its rows and of their state. It changes neither: the rows
// become patches that set them, and so do inline states. Other states become debts. So a backup
// takes the resulting bytes, and need not compute alike.
#pragma once

#include "server/mender.h"
#include "server/unpaid_steps.h"

namespace ff {

// Whether a server can make sense of the write's `stepping`, or of its having none.
bool has_sound_stepping(const Write& write, const ServerOptions& options);
// About how much more than these patches their backups will be sent.
std::size_t state_bytes_for(const Write& write, std::size_t patch_bytes);

class Stepper {
 public:
  struct Outcome {
    std::optional<Reason> refusal;
    BlockPatches patches;  // These last until the next call.
    Bytes debts;
    std::span<const OwedBlock> owed;  // The blocks of the state that the debts are for.
  };

  Stepper(Replica& replica, Mender& mender) : replica_(replica), mender_(mender) {}

  // Whether the block has so many debts that a step should wait until it is settled.
  [[nodiscard]] bool owes_much(BlockKey key) const;
  // Starts loading what these blocks' steps will need. They have not been checked yet.
  void expect(const Write& write, Bytes gradients);
  // The gradients are intact.
  Outcome step(const Write& write, Block& block, const BlockPatches& gradients);
  // If the last step was refused only because this block of its state is draining. Clears it.
  std::optional<OwedBlock> take_draining() { return std::exchange(draining_, std::nullopt); }
  // The patches of all outcomes since the last call.
  std::vector<std::byte> take_patches() { return std::exchange(patches_, {}); }

 private:
  // Why these sectors can't be built on. What is made from damaged bytes would pass for sound.
  std::optional<Reason> objection_to(ShardId shard, BlockKey key, Block& block,
                                     SectorSums::Sectors sectors);
  std::optional<Reason> read_states(const Write& write, const BlockPatches& gradients);
  // Adds their sectors to `sectors`, and reads none before they have been checked.
  std::optional<Reason> find_inline_states(const Write& write, const BlockPatches& gradients,
                                           SectorSums::Sectors& sectors);
  std::optional<Reason> read_stored(const Stepping& stepping, const BlockHead& rows,
                                    std::int64_t offset);
  std::optional<Reason> read_owed(RegionId state, BlockKey key);
  // False if the block still owes too much to take a step.
  bool trim_debts(BlockKey key, const Block& block);
  void owe(DebtHead head);
  std::byte* state_at(std::int64_t offset) { return states_.data() + (offset - states_begin_); }

  Replica& replica_;
  Mender& mender_;
  std::vector<std::byte> patches_;
  // These are of one block. Its patches are read back at once, so they need memory that is cached.
  // They have a head for every two of its bytes at most.
  std::vector<std::byte> made_ =
      std::vector<std::byte>(sizeof(BlockHead) + kBlockBytes + kBlockBytes / 2 * sizeof(PatchHead));
  std::vector<std::byte> debts_;
  std::vector<OwedBlock> owed_;
  std::optional<OwedBlock> draining_;
  std::vector<std::byte> states_;  // Of all its rows. Only those with a gradient are filled in.
  std::int64_t states_begin_ = 0;
  std::vector<std::int64_t> offsets_;  // Of each gradient's state.
  std::vector<Piece> inline_runs_;     // Each has one or more of those, if they are inline.
};

}  // namespace ff
