// What an agent's I/O workers have in common of one job.
#pragma once

#include "protocol/job_control.h"
#include "protocol/request_buffers.h"

namespace ff {

// Thread-safe.
class JobRequestBuffers {
 public:
  // Whether the tenant has room for the memory that the request buffers hold. It makes a system
  // call.
  using HasRoom = std::function<bool()>;

  // See RequestBuffers. Only the simulator has shorter blocks.
  JobRequestBuffers(int file, WorkerCounts worker_counts, RequestBuffers::Ring ring,
                    HasRoom room_check, std::size_t block_bytes = kBlockBytes,
                    RequestBuffers::Array::Allow allow = {})
      : request_buffers(file, worker_counts, std::move(ring), std::move(allow)),
        has_room(std::move(room_check)),
        scale_(static_cast<std::uint32_t>(kBlockBytes / block_bytes)) {}

  [[nodiscard]] std::size_t block_bytes() const { return kBlockBytes / scale_; }
  // What an answer takes on a link.
  [[nodiscard]] std::uint32_t wire_bytes(std::uint32_t answer_bytes) const {
    return wire_answer_bytes(std::size_t{answer_bytes} * scale_);
  }
  // Bytes count as the blocks that they would fill.
  [[nodiscard]] std::uint64_t blocks_of(std::uint64_t bytes) const {
    return (bytes * scale_ + kBlockBytes - 1) / kBlockBytes;
  }
  [[nodiscard]] FetchStats added_to(FetchStats stats) const {
    const ReadCounts& told = request_buffers.counts();
    stats.fetched_blocks += blocks_of(fetched_bytes);
    stats.prefetched_blocks += blocks_of(prefetched_bytes);
    stats.used_prefetches += blocks_of(std::min(told.used_prefetch_bytes, prefetched_bytes));
    stats.late_prefetches += blocks_of(told.late_prefetch_bytes);
    stats.dropped_prefetches += blocks_of(told.dropped_hint_bytes + dropped_bytes);
    return stats;
  }
  // Cancels the requests of a process that has gone, and frees its request buffers once they have
  // ended.
  void abandon_all_of(MemberId member) {
    for (std::uint32_t request_buffer = request_buffers.used(); request_buffer-- > 0;)
      request_buffers.abandon(request_buffer, member);
  }

  RequestBuffers request_buffers;
  const HasRoom has_room;
  alignas(kCacheLine) std::atomic<std::uint64_t> fetched_bytes = 0;
  std::atomic<std::uint64_t> prefetched_bytes = 0;  // Among those.
  std::atomic<std::uint64_t> dropped_bytes = 0;     // Of prefetches that were posted.

 private:
  alignas(kCacheLine) const std::uint32_t scale_;
};

}  // namespace ff
