#include "client/request_waits.h"

#include <sched.h>

#include "base/clock.h"
#include "base/futex.h"
#include "cache/write_guard.h"
#include "client/agent_wait.h"

namespace ff {
namespace {

Whereabouts find_io_workers(const RequestBuffers& request_buffers) {
  const int here = sched_getcpu() + 1;
  Whereabouts found = Whereabouts::kRoaming;
  for (const int core :
       std::span(request_buffers.index().cores).first(request_buffers.worker_counts().single)) {
    if (core == here) return Whereabouts::kOnThisCore;
    if (core != 0) found = Whereabouts::kElsewhere;
  }
  return found;
}

}  // namespace

void await_bell(const Attachment& agent, std::atomic<std::uint32_t>& bell, Nanos patience_ns,
                absl::FunctionRef<bool()> is_over) {
  Nanos now = clock_now();
  const Nanos deadline = now + patience_ns;
  const AgentWait wait(AgentWait::For::kPrefetch, now);
  if (wait.poll(find_io_workers(agent.request_buffers()), now, deadline, is_over) ||
      now >= deadline)
    return;
  const CacheWriting writing;
  const std::uint32_t word = bell.fetch_or(1) | 1;
  if (!is_over()) futex_wait(bell, word, deadline - now);
}

void await_ending(const Attachment& agent, RequestBuffer& request_buffer, std::uint32_t seen,
                  Urgency urgency, Nanos patience_ns) {
  const Whereabouts io_workers = find_io_workers(agent.request_buffers());
  Nanos now = clock_now();
  const Nanos deadline = now + patience_ns;
  const auto is_over = [&] { return endings_of(request_buffer) != seen; };
  std::optional<AgentWait> wait;
  if (urgency != Urgency::kPrefetch) {
    const bool is_single = urgency == Urgency::kSingle;
    wait.emplace(is_single ? AgentWait::For::kSingleRead : AgentWait::For::kBatch, now);
    if (wait->poll(io_workers, now, deadline, is_over)) return;
  }
  if (now >= deadline) return;
  const std::uint32_t flag =
      io_workers == Whereabouts::kOnThisCore ? RequestBuffer::kMakingWay : RequestBuffer::kAsleep;
  const std::uint32_t word = request_buffer.endings.fetch_or(flag) | flag;
  if (word / RequestBuffer::kEnding == seen)
    futex_wait(request_buffer.endings, word, deadline - now);
}

void interrupt_waits(RequestBuffer& request_buffer) {
  request_buffer.endings += RequestBuffer::kEnding;
  futex_wake_all(request_buffer.endings);
}

}  // namespace ff
