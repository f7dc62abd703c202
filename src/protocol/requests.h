// The memory through which a program reads. The agent believes none of it.
//
// A *request* is one message to one server, with room for its answer. The program writes it, and
// one of the agent's *I/O workers* checks its head, sends it, and receives the answer into that
// room. Requests lie on *request buffers*. A request buffer belongs to one call, or to one reading
// that was started, and not to a thread, so a job's memory follows the reads that it has under way.
//
// Every step of the program's is a single atomic operation, so one that is stopped or killed holds
// up nobody. protocol/request_buffers.h has those steps.
#pragma once

#include "protocol/gather.h"
#include "protocol/job_rings.h"

namespace ff {

inline constexpr std::uint32_t kMaxRequestBuffers = 5120;
inline constexpr std::uint32_t kRequestsPerBuffer = 256;
inline constexpr std::uint32_t kRequestRoomBytes = 4 << 20;
inline constexpr std::uint32_t kMaxIoWorkers = 16;

// The longest answer that an I/O worker takes. See also RouteTable::advised_bytes.
constexpr std::uint32_t most_answer_bytes(Urgency urgency) {
  if (urgency == Urgency::kSingle) return 8 * kBlockBytes;
  return (urgency == Urgency::kBatch ? 4 : 1) * kExtentBlocks * kBlockBytes;
}

struct RequestPart {
  RegionId region = 0;
  std::uint16_t pieces = 0;
  std::uint8_t is_uncached = 0;  // These two as in GatherPart.
  std::uint8_t summed_as = 0;
};

// What the program asks for. Each `_at` is an offset in the request buffer's room.
struct RequestHead {
  ServerId server = 0;
  Urgency urgency = Urgency::kSingle;
  std::uint8_t reroutes = 0;  // Each doubles the time for which a quiet server is waited for.
  std::uint8_t checks = 0;    // These three as in Gather.
  std::uint8_t takes_relay = 0;
  Place place = kRootPlace;
  std::uint32_t parts = 0;  // So many RequestPart.
  std::uint32_t parts_at = 0;
  std::uint32_t pieces = 0;  // So many RoutedPiece.
  std::uint32_t pieces_at = 0;
  std::uint32_t answer_bytes = 0;
  std::uint32_t answer_at = 0;
  std::uint32_t gaps_at = 0;  // A byte for each piece. See RequestEnd::has_gaps.
};

// What the I/O worker says of a request that has ended.
struct RequestEnd {
  // FF_OK: the server has answered.
  // FF_UNAVAILABLE: route the pieces again, after a pause if the routes give the same server. The
  //   link has closed, the map has changed, the server is quiet, or the region must wait.
  // FF_NOT_FOUND, FF_DENIED: the job can't read `region`.
  // FF_INVALID: the head makes no sense. FF_LIMIT: the tenant has no memory left for the answer.
  ff_status status = FF_OK;
  RegionId region = 0;
  std::uint32_t sum = 0;  // Of the pieces that came: see answer_sum.
  // Some did not. Only then does each piece have its byte at gaps_at: 0 if it came, else gap_code.
  bool has_gaps = false;
  bool offers_spot = false;  // These two are of the last gap that said kCrowded.
  Place place = kRootPlace;
};

constexpr std::byte gap_code(Reason reason) { return std::byte(static_cast<int>(reason) + 1); }
constexpr Reason reason_of(std::byte mark) { return Reason(static_cast<int>(mark) - 1); }

// A request's state. The program posts it, and may take it back until the I/O worker has sent it.
// From then on its head and room are the I/O worker's, until it has ended.
inline constexpr std::uint32_t kRequestEnded = 0;
inline constexpr std::uint32_t kRequestPosted = 1 << 8;  // These two with the I/O worker's number.
inline constexpr std::uint32_t kRequestSent = 1 << 9;
inline constexpr std::uint32_t kRequestIoWorker = 0xff;
inline constexpr std::uint32_t kRequestAwaited = 1 << 10;  // Added to a prefetch that was sent.
inline constexpr std::uint32_t kRequestUnwanted = 1 << 11;

struct alignas(kCacheLine) Request {
  std::atomic<std::uint32_t> state;
  std::atomic<std::uint32_t> order;  // Among its request buffer's posts.
  RequestHead head;
  RequestEnd end;

  [[nodiscard]] bool has_ended() const {
    return state.load(std::memory_order_acquire) == kRequestEnded;
  }
};
static_assert(sizeof(Request) == kCacheLine);

template <std::size_t kCount>
using AtomicBits = std::array<std::atomic<std::uint64_t>, kCount / 64>;

struct alignas(kBlockBytes) RequestBuffer {
  // In `endings`: a thread sleeps on it, and the same because it is on an I/O worker's core.
  static constexpr std::uint32_t kAsleep = 1;
  static constexpr std::uint32_t kMakingWay = 2;
  static constexpr std::uint32_t kEnding = 4;

  struct alignas(kCacheLine) Submissions {
    AtomicBits<kRequestsPerBuffer>
        requests;  // Those whose state has changed. The I/O worker clears them.
  };

  alignas(kCacheLine) std::atomic<std::uint32_t> endings;  // Rises after a request has ended.
  alignas(kCacheLine) std::atomic<std::uint32_t> posts;
  std::array<Submissions, kMaxIoWorkers> submissions;
  std::array<Request, kRequestsPerBuffer> requests;
  alignas(kBlockBytes) std::array<std::byte, kRequestRoomBytes> room;  // The program divides it.
};

// What one I/O worker and one job have to say to each other.
struct alignas(kCacheLine) WorkerMailbox {
  std::atomic<std::uint32_t> is_polled;  // If not, the program rings the I/O worker's doorbell.
  AtomicBits<kMaxRequestBuffers>
      request_buffers;  // Those with something in its submissions. The I/O worker clears them.
};

// What only the program can count. Each only rises, so it may be added to late and in bulk.
struct alignas(kCacheLine) ReadCounts {
  std::atomic<std::uint64_t> reads;   // Of pieces that had no event.
  std::atomic<std::uint64_t> misses;  // Among those.
  std::atomic<std::uint64_t> corrupt_answers;
  // Of prefetch requests. Bytes are taken for waste if they are not used within kUseWindow, or
  // sooner if the program says so. No more can be used than have arrived.
  std::atomic<std::uint64_t> used_prefetch_bytes;
  std::atomic<std::uint64_t> wasted_prefetch_bytes;
  std::atomic<std::uint64_t> late_prefetch_bytes;
  std::atomic<std::uint64_t> dropped_hint_bytes;  // That were never posted.
};

// In place of a member: the request buffer's owner has left it with requests under way.
inline constexpr MemberId kAbandoned = 0xffffffff;

// It follows the request buffers in their file.
struct RequestBufferIndex {
  std::atomic<std::uint32_t> request_buffers_used;
  // One more than the core that each I/O worker had claimed at its last request. Else zero.
  std::array<std::atomic<std::int32_t>, kMaxIoWorkers> cores;
  ReadCounts counts;
  std::array<WorkerMailbox, kMaxIoWorkers> mailboxes;
  std::array<std::atomic<MemberId>, kMaxRequestBuffers> owners;
};

// How many I/O workers an agent has for each urgency. Those of one urgency divide the servers.
struct WorkerCounts {
  std::uint32_t single = 1;
  std::uint32_t batch = 1;
  std::uint32_t prefetch = 1;

  [[nodiscard]] std::uint32_t size() const { return single + batch + prefetch; }
  [[nodiscard]] std::uint32_t io_worker_for(Urgency urgency, ServerId server) const {
    if (urgency == Urgency::kSingle) return server % single;
    return single + (urgency == Urgency::kBatch ? server % batch : batch + server % prefetch);
  }
  [[nodiscard]] Urgency urgency_of(std::uint32_t io_worker) const {
    if (io_worker < single) return Urgency::kSingle;
    return io_worker < single + batch ? Urgency::kBatch : Urgency::kPrefetch;
  }
  FF_FIELDS(single, batch, prefetch)
};

}  // namespace ff
