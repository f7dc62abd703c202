#include "agent_daemon/attached_job.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "base/clock.h"
#include "base/futex.h"
#include "protocol/write_deadlines.h"

namespace ff {
namespace {

// An operation's token is its ring token, and the low bits of its start time.
constexpr int kTimeShift = 20;
static_assert(kMaxChannels * kTickets <= 1U << kTimeShift);

Planner make_planner(const AttachCall& call, const CacheLayout& layout, std::byte* memory,
                     Warmer& warmer) {
  const Warmer::Scope scope(warmer);
  return {static_cast<ff_prefetch>(call.prefetch), layout, memory};
}

}  // namespace

Bell::Bell(std::atomic<Listener>& shared_flag)
    : file(check_system(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      listener(shared_flag) {}

AttachedJob::AttachedJob(const AttachCall& call, WorkerCounts worker_counts,
                         std::unique_ptr<MemoryCharge> memory_charge)
    : name(call.name),
      predicts(call.prefetch != FF_PREFETCH_OFF),
      charge(std::move(memory_charge)),
      layout(call.cache_blocks),
      cache_memory("fairfetch-cache", layout.writable_bytes(), layout.bytes()),
      ring_file(ChannelTable::make_file()),
      rings(ring_file.get(), std::bind_front(&MemoryCharge::allow_channels, charge.get())),
      request_buffer_pool(
          worker_counts, charge->for_request_buffers(),
          [this](std::uint32_t io_worker) { io_workers->tell(io_worker, notice::Rouse{id}); },
          std::bind_front(&MemoryCharge::allow_request_buffers, charge.get())),
      demand_bell(rings.rings().demand_listener),
      planner_bell(rings.rings().planner_listener),
      intake(CacheReader(layout, cache_memory.memory.data()).intake()),
      planner(make_planner(call, layout, cache_memory.memory.data(), warmer)),
      timeout_ns_(call.timeout_ms * kMillisecond) {
  warmer.add(cache_memory.memory, layout.index_offset(), layout.stamps_offset());
  warmer.add(cache_memory.memory, layout.first_spare_page() * kBlockBytes, layout.rows_offset());
  page_warmer.add(cache_memory.memory, 0, layout.capacity() * kBlockBytes);
}

BlockCache AttachedJob::make_cache(bool protect) {
  const Warmer::Scope scope(warmer);
  BlockCache cache(layout, cache_memory.memory.data(), make_eviction(layout.capacity(), protect));
  // That was the last of the job's large tables.
  page_warmer.start(/*stays=*/false);
  warmer.start(/*stays=*/true);
  return cache;
}

void AttachedJob::free_memory(std::span<Page> pages) const {
  std::ranges::sort(pages);
  for (std::size_t first = 0, end = 0; first < pages.size(); first = end) {
    while (end < pages.size() && pages[end] == pages[first] + (end - first)) ++end;
    fallocate(cache_memory.writable_file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(pages[first]) * kBlockBytes, (end - first) * kBlockBytes);
  }
}

void AttachedJob::lend_to_rows(Agent& agent, Nanos now) {
  if (state == nullptr) return;
  agent.lend_to_rows(*state, now);
  // Only a job that reads rows pays for their tables.
  if (const std::size_t bytes = state->pages.take_busy_bytes(); bytes != 0) {
    warmer.add(cache_memory.memory, layout.rows_offset(), layout.rows_offset() + bytes);
  }
  if (!std::exchange(are_rows_warm_, true) && state->has_leased_region()) {
    warmer.add(cache_memory.memory, layout.stamps_offset(), layout.bytes());
  }
}

void AttachedJob::start(Agent& agent, const RingRequest& request, Nanos now) {
  const bool is_end = request.kind == RequestKind::kEndCall;
  if (request.is_abandoned || (request.end <= now && !is_end)) {
    if (request.has_more && !request.is_abandoned) out_of_order_.insert(request.caller);
    return rings.complete(request.token, FF_UNAVAILABLE, {});
  }
  if (!is_end && !charge->admit(request)) {
    ++meter->errors;
    return rings.complete(request.token, FF_LIMIT, {});
  }
  outstanding_.fetch_add(1, std::memory_order_relaxed);
  const std::uint64_t token = static_cast<std::uint64_t>(now) << kTimeShift | request.token;
  const Operation operation{
      .token = token,
      .key = request.key,
      .deadline = std::min(now + timeout_ns_, request.end),
      .caller = request.caller,
      .has_more = !is_end && (request.has_more || out_of_order_.contains(request.caller)),
      .unheard_ns = longest_unheard_ns(timeout_ns_),
      .fence = request.fence != 0 ? request.fence : kNever,
      .latest_deadline = latest_deadline(request.end, timeout_ns_, now)};
  if (is_end) {
    out_of_order_.erase(request.caller);
    agent.end_call(*state, operation, now);
  } else if (request.kind == RequestKind::kPatch) {
    const auto [bytes, slot, is_blocks] = std::bit_cast<PatchRequest>(request.crc);
    if (slot + slots_for(bytes) > kSlots || bytes > kMostBagBatchBytes) {
      return complete(token, FF_INVALID, {});
    }
    if (is_blocks == 0) ++meter->writes;  // The planner counts the others, by their events.
    const Bytes batch = std::as_bytes(request.slots.subspan(slot)).first(bytes);
    agent.write_sections(*state, operation, batch, now);
  } else {
    agent.write(*state, operation, request.data, request.crc, now);
  }
}

void AttachedJob::wake(std::atomic<std::uint32_t>& word) { futex_wake_all(word); }

bool AttachedJob::is_given_up(std::uint64_t token) const {
  return rings.is_given_up(token % (1U << kTimeShift));
}

void AttachedJob::add_member(MemberId member, const LocalSocket& socket) {
  const std::scoped_lock lock(members_mutex_);
  members_[member] = &socket;
}

void AttachedJob::remove_member(MemberId member) {
  const std::scoped_lock lock(members_mutex_);
  members_.erase(member);
}

// The socket closes before anyone can learn of the end. Its session may notice much later.
bool AttachedJob::has_ended(std::uint64_t token) const {
  const MemberId member = process_of(token);
  const std::scoped_lock lock(members_mutex_);
  const auto found = members_.find(member);
  return found == members_.end() ? member != 0 : found->second->has_hung_up();
}

std::uint32_t AttachedJob::process_of(std::uint64_t token) const {
  return rings.owner_of(token % (1U << kTimeShift));
}

void AttachedJob::cut_short(std::uint64_t token) { rings.give_up(token % (1U << kTimeShift)); }

void AttachedJob::complete(std::uint64_t token, ff_status status, Bytes data) {
  rings.complete(token % (1U << kTimeShift), status, data);
  outstanding_.fetch_sub(1, std::memory_order_relaxed);
  if (status != FF_OK) ++meter->errors;
  const auto elapsed =
      static_cast<std::uint64_t>(clock_now() - static_cast<Nanos>(token >> kTimeShift));
  const auto elapsed_ns = static_cast<Nanos>(elapsed << kTimeShift >> kTimeShift);
  meter->write_times.record(elapsed_ns);
}

}  // namespace ff
