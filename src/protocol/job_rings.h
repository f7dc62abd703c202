// The memory that a program and its agent both write. The agent believes none of it.
//
// Each of the program's threads has a channel to itself. A record in a ring carries its own
// position, plus one, which is written last: so passing one costs a single cache line.
#pragma once

#include <array>
#include <atomic>

#include "base/block_copy.h"
#include "protocol/patches.h"
#include "protocol/pieces.h"

namespace ff {

inline constexpr std::uint32_t kMaxChannels = 256;
inline constexpr std::uint32_t kTickets = FF_MAX_PENDING;
inline constexpr std::uint32_t kEventRing = 8192;

// A ticket's state is an ff_status, FF_PENDING included, or one of these: pending, with the thread
// asleep, and the same because it is on the demand thread's core.
inline constexpr std::uint32_t kTicketAsleep = 0xffffffff;
inline constexpr std::uint32_t kTicketMakingWay = 0xfffffffe;

// For pieces, a request's key is their region and their number.
enum class RequestKind : std::uint32_t {
  kRead,
  kWrite,
  kReadPieces,  // They are in its ticket's slot.
  kHintPieces,  // They are in its ticket's block.
  kPatch,       // The patches are in its ticket's slot. Its `crc` is a PatchRequest.
};

struct PatchRequest {
  std::uint32_t bytes : 24;
  std::uint32_t op : 8;
};

struct alignas(32) RequestRecord {
  std::atomic<std::uint32_t> position;
  std::atomic<std::uint32_t> ticket;
  std::atomic<std::uint64_t> key;
  std::atomic<RequestKind> kind;
  std::atomic<std::uint32_t> crc;
  std::atomic<std::uint32_t> unseen_reads;  // Since the last request, of pieces that had no event.
};

// The last tickets each have a slot. Together they fill 25 Gb/s at a round trip of 2 ms.
inline constexpr std::uint32_t kSlots = 24;
inline constexpr std::uint32_t kFirstSlotTicket = kTickets - kSlots;
inline constexpr std::size_t kSlotPieces = 4096;
inline constexpr std::size_t kSlotBytes = std::size_t{256} << 10;
static_assert(kMaxWriteBytes <= kSlotBytes);

struct alignas(kBlockBytes) PieceSlot {
  std::array<std::byte, kSlotBytes> bytes;        // The agent puts the pieces here, back to back,
  std::array<std::uint8_t, kSlotPieces> skipped;  // and a 1 here for each that it leaves out.
  std::array<Piece, kSlotPieces> pieces;
};

enum class EventKind : std::uint16_t { kHit, kMiss, kWrite, kHint, kPass };

struct EventRecord {
  std::atomic<std::uint16_t> position;  // Its low bits.
  std::atomic<EventKind> kind;
  std::atomic<std::uint32_t> stream;
  std::atomic<std::uint64_t> key;
  std::atomic<Nanos> time;
};

struct alignas(kBlockBytes) Channel {
  // Reads and writes. It can't overflow, since each holds a ticket.
  std::array<RequestRecord, kTickets> requests;
  alignas(kCacheLine) std::array<std::atomic<std::uint32_t>, kTickets> tickets;
  // Accesses and hints, for the predictors. The program drops those that find it full.
  alignas(kCacheLine) std::atomic<std::uint32_t> events_taken;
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

struct JobRings {
  std::atomic<std::uint32_t> channels_used;
  alignas(kCacheLine) std::atomic<Listener> demand_listener;
  // One more than the core that the demand thread had claimed at the last request. Else zero.
  std::atomic<std::int32_t> demand_core;
  alignas(kCacheLine) std::atomic<Listener> planner_listener;
  std::array<Channel, kMaxChannels> channels;
};

// The marks of the job's cached pieces follow the rings.
inline std::atomic<std::uint8_t>* piece_marks(JobRings& rings) {
  return reinterpret_cast<std::atomic<std::uint8_t>*>(&rings + 1);
}

}  // namespace ff
