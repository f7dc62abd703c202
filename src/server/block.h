// What a server knows of one block, and how its threads read it without the machine's lock.
//
// A reader adds its sharer, takes the block's state, copies, and checks that the state's count of
// changes is the same. A writer marks the sectors that it changes as unsettled, and then takes the
// sharers. So a reader either keeps off those sectors, or is invalidated. See
// spec/lock_free_reads.pml.
#pragma once

#include <atomic>

#include "protocol/messages.h"
#include "server/sector_sums.h"
#include "server/sharers.h"

namespace ff {

using CommitId = std::uint16_t;
inline constexpr CommitId kNoCommit = 0;

struct alignas(8) BlockState {
  // Those that a write has changed which may yet be undone. The others are right either way.
  SectorSums::Sectors unsettled = 0;
  std::uint32_t is_changing : 1 = 0;
  std::uint32_t is_suspect : 1 = 0;  // Only the machine can say whether it may be served.
  std::uint32_t has_sums : 1 = 0;    // SectorSums has those of its frame's present bytes.
  std::uint32_t borrows : 1 = 0;     // Its frame, and so the place for its sums, was another's.
  std::uint32_t changes : 28 = 0;    // Of its bytes, its frame or its checksum.
};

struct Block {
  static constexpr std::uint8_t kMostUnpaidSteps = 255;

  // ---- Readers use these too ----

  std::atomic<BlockState> state;
  std::atomic<Sharers> sharers;
  std::atomic<FramePool::Id> frame = FramePool::kZeros;  // Which it keeps until it is written.
  std::atomic<std::uint32_t> crc = 0;

  // ---- Only under the machine's lock ----

  std::uint64_t sequence = 0;
  Epoch epoch = 0;
  CommitId commit = kNoCommit;  // The last that it is in.
  bool doubtful : 1 = false;
  bool is_awaited : 1 = false;       // Reads or writes wait for it to be settled.
  mutable bool is_lent : 1 = false;  // The network or another block may have its frame.
  bool is_damaged : 1 = false;       // It is known to fail its checksum.
  bool is_refused : 1 = false;       // The backup has turned down its unfinished write.
  bool was_unseen : 1 = false;       // This backup has said so: see Replicated.
  bool is_owed : 1 = false;          // It lacks the state of a step: see OverdueDebts.
  bool is_draining : 1 = false;      // No step may owe to it until `unpaid_steps` is 0.
  std::uint8_t unpaid_steps = 0;     // See UnpaidSteps.

  [[nodiscard]] Version version() const { return {epoch, sequence}; }
  [[nodiscard]] bool written() const { return epoch != 0; }
  [[nodiscard]] bool has_sums() const { return state.load().has_sums != 0; }

  // Starts loading it for a change. Half of the blocks lie in two cache lines.
  void expect() const {
    expect_write(&state);
    expect_write(&commit);
  }
  // It is doubtful no more.
  void settle() {
    doubtful = false;
    BlockState next = state;
    next.unsettled = 0;
    state.store(next, std::memory_order_release);
  }
  void mark_damaged() {
    is_damaged = true;
    show_suspicion();
  }
  void set_owed(bool owed) {
    is_owed = owed;
    show_suspicion();
  }
  [[nodiscard]] bool is_suspect() const { return is_damaged || is_owed || unpaid_steps != 0; }
  void show_suspicion() {
    BlockState next = state;
    next.is_suspect = is_suspect() ? 1 : 0;
    state.store(next, std::memory_order_release);
  }

  // For a reader: whether all that it has read since it took this state belongs together.
  [[nodiscard]] bool is_still(BlockState seen) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return state.load().changes == seen.changes;
  }
};
static_assert(sizeof(Block) * 100 < kBlockBytes, "bookkeeping stays under 1% of the data");

using Extent = std::array<Block, kExtentBlocks>;

}  // namespace ff
