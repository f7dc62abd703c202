#include "agent_daemon/request_buffer_pool.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

namespace ff {
namespace {

constexpr MemberId kSweeper = kAbandoned - 1;

}  // namespace

RequestBufferPool::RequestBufferPool(WorkerCounts worker_counts, Charge& charge,
                                     RequestBuffers::Ring ring, RequestBuffers::Array::Allow allow)
    : request_buffers_(
          file_.get(), worker_counts, std::move(ring), [this] { return audit(); }, kBlockBytes,
          std::move(allow)),
      charge_(charge) {
  while (bells_.size() < worker_counts.size()) {
    bells_.emplace_back(check_system(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd"));
  }
}

bool RequestBufferPool::audit() {
  const std::unique_lock lock(charge_mutex_, std::try_to_lock);
  if (struct stat status{}; lock && fstat(file_.get(), &status) == 0) {
    // In steps, so that I/O workers seldom need the node's allowances, which have a lock.
    constexpr std::uint64_t kStepBytes = 1 << 20;
    const auto bytes = static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
    is_paid_ = charge_.resize(bytes / kStepBytes * kStepBytes / kBlockBytes);
  }
  return is_paid_;
}

// Reading an empty request buffer would give it a page again, so the file is asked which have any.
void RequestBufferPool::sweep() {
  constexpr auto kRequestBufferBytes = static_cast<off_t>(sizeof(RequestBuffer));
  RequestBuffers& request_buffers = request_buffers_.request_buffers;
  swept_posts_.resize(request_buffers.used());
  for (off_t at = 0; (at = lseek(file_.get(), at, SEEK_DATA)) >= 0; at += kRequestBufferBytes) {
    const auto number = static_cast<std::uint32_t>(at / kRequestBufferBytes);
    if (number >= swept_posts_.size()) break;
    at = number * kRequestBufferBytes;
    const std::uint32_t posts = request_buffers[number].posts;
    MemberId none = 0;
    if (std::exchange(swept_posts_[number], posts) != posts ||
        !request_buffers.index().owners[number].compare_exchange_strong(none, kSweeper)) {
      continue;
    }
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, kRequestBufferBytes);
    request_buffers.give_back(number, kSweeper);
  }
  audit();
}

void RequestBufferPool::add_counts(TenantMeter& meter) const {
  const ReadCounts& told = request_buffers_.request_buffers.counts();
  meter.reads += told.reads;
  meter.misses += told.misses;
  meter.corrupt_answers += told.corrupt_answers;
  meter.skipped_hints += request_buffers_.blocks_of(told.dropped_hint_bytes);
}

}  // namespace ff
