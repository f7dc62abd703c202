// The memory that a program and its agent both write. The agent believes none of it.
//
// Each thread of each of a job's processes has a channel to itself. A record in a ring carries its
// own position, plus one, which is written last: so passing one costs a single cache line.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "base/block_copy.h"
#include "protocol/patches.h"
#include "protocol/pieces.h"

namespace ff {

inline constexpr std::uint32_t kMaxChannels = 5120;
// The agent always looks at the first few. The others must announce themselves.
inline constexpr std::uint32_t kWatchedChannels = 16;
inline constexpr std::uint32_t kTickets = FF_MAX_PENDING;
inline constexpr std::uint32_t kEventRing = 8192;

// A ticket's state is an ff_status, FF_PENDING included, or one of these: pending, with the thread
// asleep, and the same because it is on the demand thread's core.
inline constexpr std::uint32_t kTicketAsleep = 0xffffffff;
inline constexpr std::uint32_t kTicketMakingWay = 0xfffffffe;

constexpr bool is_pending(std::uint32_t state) {
  return state == FF_PENDING || state == kTicketAsleep || state == kTicketMakingWay;
}

enum class RequestKind : std::uint32_t {
  kWrite,  // The block is in its ticket's block.
  kPatch,  // Its `crc` is a PatchRequest.
  // For a call whose last request said that more might follow.
  kEndCall,
};

struct PatchRequest {
  std::uint32_t bytes : 24;
  std::uint32_t slot : 7;       // Where the patches begin.
  std::uint32_t is_blocks : 1;  // Whole ones, which the job caches, and counts by their events.
};

// The agent takes one by exchanging its position for the one before. A program that does so first
// has withdrawn it.
struct alignas(32) RequestRecord {
  std::atomic<std::uint32_t> position;
  std::atomic<std::uint32_t> ticket;
  std::atomic<std::uint64_t> key;
  std::atomic<RequestKind> kind;
  std::atomic<std::uint32_t> crc;
  std::atomic<std::uint32_t> has_more;  // The channel's next request belongs to the same call.
};

// Together they fill 25 Gb/s at a round trip of 1 ms.
inline constexpr std::uint32_t kUsualSlots = 24;
// The rest are for batches that need several. A server takes milliseconds over some of those, and
// the link must go on meanwhile.
inline constexpr std::uint32_t kSlots = 60;
static_assert(kSlots * kMaxWriteBytes < 1 << 24);

// A longer batch than one slot holds goes on in the next ones.
constexpr std::uint32_t slots_for(std::size_t bytes) {
  return bytes == 0 ? 1 : (bytes + kMaxWriteBytes - 1) / kMaxWriteBytes;
}

struct alignas(kBlockBytes) PieceSlot {
  std::array<std::byte, kMaxWriteBytes> bytes;
};

// kWithdraw: the program has stopped waiting for the block's prefetch, and fetches it itself.
enum class EventKind : std::uint8_t { kHit, kMiss, kWrite, kHint, kPass, kWithdraw };

// A batch's consecutive hits or misses are one event.
struct EventRun {
  std::uint8_t more_follow : 1 = 0;  // After the last of them. See Access.
  std::uint8_t further_blocks : 5 = 0;
  std::uint8_t unused : 2 = 0;
};
static_assert(kExtentBlocks <= 32);

struct EventRecord {
  std::atomic<std::uint16_t> position;  // Its low bits.
  std::atomic<EventKind> kind;
  std::atomic<EventRun> run;
  std::atomic<std::uint32_t> stream;
  std::atomic<std::uint64_t> key;
  std::atomic<Nanos> time;
};

struct alignas(kBlockBytes) Channel {
  // Writes. It can't overflow, since each holds a ticket.
  std::array<RequestRecord, kTickets> requests;
  alignas(kCacheLine) std::array<std::atomic<std::uint32_t>, kTickets> tickets;
  std::atomic<std::uint32_t> requests_taken;  // When it last lost its owner.
  // A bit for each ticket whose write either side has given up. See LeaseTable::writes_end.
  alignas(kCacheLine) std::atomic<std::uint64_t> given_up;
  // By ticket and the agent's clock: when the program stops waiting for a write, if it is still
  // there. The agent answers FF_UNAVAILABLE to one that it takes later.
  alignas(kCacheLine) std::array<std::atomic<Nanos>, kTickets> write_ends;
  // Likewise: no server applies the write after this time, which no stall puts off. 0 for none.
  std::array<std::atomic<Nanos>, kTickets> write_fences;
  // Accesses and hints, for the predictors. The program drops those that find it full.
  alignas(kCacheLine) std::atomic<std::uint32_t> events_taken;
  alignas(kCacheLine) std::atomic<std::uint32_t> events_sent;  // For its owners.
  alignas(kCacheLine) std::array<EventRecord, kEventRing> events;
  alignas(kBlockBytes) std::array<std::array<std::byte, kBlockBytes>, kTickets> blocks;
  std::array<PieceSlot, kSlots> slots;
};

// What one of the agent's threads does about a job. Unless it is polling, the program rings its
// doorbell after a request or a hint.
enum class Listener : std::uint32_t {
  kPolling,
  kNapping,  // It will look for accesses by itself.
  kAway,     // The job has been idle, so any access must ring.
};

// The channels that may have something in one of their rings. A thread adds its channel after a
// record. The agent withdraws one that has been empty for a while, and then looks at it once more.
class alignas(kCacheLine) Announcements {
 public:
  // Without a fence before it, the record may go unnoticed until the next.
  void add(std::uint32_t channel) {
    if (channel < kWatchedChannels) return;
    auto& word = words_[channel / 64];
    if ((word.load(std::memory_order_relaxed) & bit(channel)) == 0) word |= bit(channel);
  }
  void add_surely(std::uint32_t channel) {
    if (channel >= kWatchedChannels) std::atomic_thread_fence(std::memory_order_seq_cst);
    add(channel);
  }
  void withdraw(std::uint32_t channel) {
    words_[channel / 64] &= ~bit(channel);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
  // The first at or after `from`, or else one at or after `end`.
  [[nodiscard]] std::uint32_t next(std::uint32_t from, std::uint32_t end) const {
    for (; from >= kWatchedChannels && from < end; from += 64 - from % 64) {
      const std::uint64_t rest = words_[from / 64].load(std::memory_order_acquire) >> from % 64;
      if (rest != 0) return from + std::countr_zero(rest);
    }
    return from;
  }

 private:
  static std::uint64_t bit(std::uint32_t channel) { return std::uint64_t{1} << channel % 64; }

  std::array<std::atomic<std::uint64_t>, kMaxChannels / 64> words_;
};

// Tells a job's processes apart. 0: none.
using MemberId = std::uint32_t;

struct JobRings {
  std::atomic<std::uint32_t> channels_used;
  alignas(kCacheLine) std::atomic<Listener> demand_listener;
  // One more than the core that the demand thread had claimed at the last request. Else zero.
  std::atomic<std::int32_t> demand_core;
  alignas(kCacheLine) std::atomic<Listener> planner_listener;
  Announcements requests;
  Announcements events;
  // A thread takes a free channel, and frees it when it ends. If its process has gone, the agent
  // does so once the channel is quiet.
  std::array<std::atomic<MemberId>, kMaxChannels> owners;
};

}  // namespace ff
