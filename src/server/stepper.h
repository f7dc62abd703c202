// The part of a step that needs the machine's lock: it sees that the block can be built on, and
// reads the states that lie apart, whose new values become debts. It changes neither.
#pragma once

#include "server/repairer.h"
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
    Bytes debts;                      // These last until the next call.
    std::span<const OwedBlock> owed;  // The blocks of the state that the debts are for.
  };

  Stepper(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {}

  // Whether the block has so many debts that a step should wait until it is settled.
  [[nodiscard]] bool owes_much(BlockKey key) const;
  // Starts loading the states that lie apart.
  void expect(const Write& write, std::span<const PreparedWrite::Item> items) const;
  // Revises an item that has no refusal, unless it refuses that.
  Outcome step(const Write& write, Block& block, PreparedWrite& prepared,
               PreparedWrite::Item& item);
  // If the last step was refused only because this block of its state is draining. Clears it.
  std::optional<OwedBlock> take_draining() { return std::exchange(draining_, std::nullopt); }

 private:
  // Why these sectors can't be built on. What is made from damaged bytes would pass for sound.
  std::optional<Reason> objection_to(ShardId shard, BlockKey key, Block& block,
                                     SectorSums::Sectors sectors);
  std::optional<Reason> read_states(const Write& write, const BlockPatches& gradients);
  std::optional<Reason> read_stored(const Stepping& stepping, const BlockHead& rows,
                                    std::int64_t offset);
  std::optional<Reason> read_owed(RegionId state, BlockKey key);
  // False if the block still owes too much to take a step.
  bool trim_debts(BlockKey key, const Block& block);
  void owe(DebtHead head);
  std::byte* state_at(std::int64_t offset) { return states_.data() + (offset - states_begin_); }

  Replica& replica_;
  Repairer& repairer_;
  // These are of one block.
  std::vector<std::byte> debts_;
  std::vector<OwedBlock> owed_;
  std::optional<OwedBlock> draining_;
  std::vector<std::byte> states_;  // Of all its rows. Only those with a gradient are filled in.
  std::int64_t states_begin_ = 0;
  std::vector<std::byte*> places_;  // Of each gradient's state.
};

}  // namespace ff
