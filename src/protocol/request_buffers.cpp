#include "protocol/request_buffers.h"

#include "protocol/job_counters.h"

namespace ff {
namespace {

struct AfterRequestBuffers {
  RequestBufferIndex index;
  JobCounters counters;
};

// False if it was set already.
bool set_bit(std::span<std::atomic<std::uint64_t>> words, std::uint32_t index) {
  const std::uint64_t bit = std::uint64_t{1} << index % 64;
  return (words[index / 64].fetch_or(bit) & bit) == 0;
}

}  // namespace

FileDescriptor RequestBuffers::make_file() {
  return make_shared_file("fairfetch-requests", Array::kBytes + sizeof(AfterRequestBuffers));
}

JobCounters& RequestBuffers::counters() const {
  return reinterpret_cast<AfterRequestBuffers*>(index_.data())->counters;
}

RequestBuffers::RequestBuffers(int file, WorkerCounts worker_counts, Ring ring, Array::Allow allow)
    : request_buffers_(file, std::move(allow)),
      index_(map_part(file, Array::kBytes, sizeof(AfterRequestBuffers))),
      worker_counts_(worker_counts),
      ring_(std::move(ring)) {}

bool RequestBuffers::try_take(std::uint32_t request_buffer, MemberId member) const {
  std::atomic<MemberId>& owner = index().owners[request_buffer];
  MemberId was = owner.load(std::memory_order_relaxed);
  if ((was != 0 && was != kAbandoned) || !owner.compare_exchange_strong(was, member)) return false;
  if (was == 0 ||
      std::ranges::all_of(request_buffers_[request_buffer].requests, &Request::has_ended))
    return true;
  owner = kAbandoned;
  return false;
}

std::uint32_t RequestBuffers::take(MemberId member, std::uint32_t usual, Around around_mapping) {
  std::uint32_t used = index().request_buffers_used.load(std::memory_order_acquire);
  if (usual < std::min(used, request_buffers_.size()) && try_take(usual, member)) return usual;
  for (std::uint32_t request_buffer = 0; request_buffer < kMaxRequestBuffers; ++request_buffer) {
    if (request_buffer >= request_buffers_.size()) {
      const auto map = [&] { request_buffers_.cover(request_buffer + 1); };
      around_mapping != nullptr ? around_mapping(map) : map();
    }
    // Counted first, so that the agent finds it if this process is killed.
    while (used <= request_buffer &&
           !index().request_buffers_used.compare_exchange_weak(used, request_buffer + 1)) {
    }
    if (try_take(request_buffer, member)) return request_buffer;
  }
  fail(FF_LIMIT, "one job has more than {} reads under way", kMaxRequestBuffers);
}

void RequestBuffers::abandon(std::uint32_t request_buffer, MemberId member) const {
  if (index().owners[request_buffer] != member) return;
  for (std::uint32_t request = 0; request < kRequestsPerBuffer; ++request)
    cancel(request_buffer, request);
  index().owners[request_buffer].compare_exchange_strong(member, kAbandoned);
}

std::uint32_t RequestBuffers::lay(std::uint32_t request_buffer, std::uint32_t request) const {
  Request& posted = request_buffers_[request_buffer].requests[request];
  posted.order.store(request_buffers_[request_buffer].posts.fetch_add(1, std::memory_order_relaxed),
                     std::memory_order_relaxed);
  const std::uint32_t io_worker =
      worker_counts_.io_worker_for(posted.head.urgency, posted.head.server);
  submit(io_worker, request_buffer, request);
  return io_worker;
}

void RequestBuffers::hand_to(std::uint32_t io_worker, std::uint32_t request_buffer,
                             std::uint32_t request) const {
  submit(io_worker, request_buffer, request);
  announce(io_worker, request_buffer);
}

void RequestBuffers::submit(std::uint32_t io_worker, std::uint32_t request_buffer,
                            std::uint32_t request) const {
  request_buffers_[request_buffer].requests[request].state.store(kRequestPosted | io_worker,
                                                                 std::memory_order_release);
  set_bit(request_buffers_[request_buffer].submissions[io_worker].requests, request);
}

// An I/O worker says that it is leaving and then looks for requests, so one of the two sees the
// other. Each request buffer rings for itself, so nobody counts on a process that may stop before
// it has rung.
void RequestBuffers::announce(std::uint32_t io_worker, std::uint32_t request_buffer) const {
  WorkerMailbox& mailbox = index().mailboxes[io_worker];
  if (set_bit(mailbox.request_buffers, request_buffer) && mailbox.is_polled == 0) ring_(io_worker);
}

bool RequestBuffers::take_back_or_flag(std::uint32_t request_buffer, std::uint32_t request,
                                       std::uint32_t flag) const {
  std::atomic<std::uint32_t>& state = request_buffers_[request_buffer].requests[request].state;
  std::uint32_t was = state.load(std::memory_order_acquire);
  if ((was & kRequestPosted) != 0 && state.compare_exchange_strong(was, kRequestEnded)) return true;
  // If this fails, it has ended.
  if ((was & (kRequestSent | flag)) == kRequestSent &&
      state.compare_exchange_strong(was, was | flag)) {
    const std::uint32_t io_worker = (was & kRequestIoWorker) % worker_counts_.size();
    set_bit(request_buffers_[request_buffer].submissions[io_worker].requests, request);
    announce(io_worker, request_buffer);
  }
  return false;
}

bool RequestBuffers::promote(std::uint32_t request_buffer, std::uint32_t request) const {
  RequestHead& head = request_buffers_[request_buffer].requests[request].head;
  if (head.urgency != Urgency::kPrefetch ||
      !take_back_or_flag(request_buffer, request, kRequestAwaited)) {
    return false;
  }
  head.urgency = Urgency::kBatch;
  post(request_buffer, request);
  return true;
}

void RequestBuffers::cancel(std::uint32_t request_buffer, std::uint32_t request) const {
  if (take_back_or_flag(request_buffer, request, kRequestUnwanted)) {
    request_buffers_[request_buffer].requests[request].end = {FF_UNAVAILABLE};
  }
}

}  // namespace ff
