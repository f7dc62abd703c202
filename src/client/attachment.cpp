#include "client/attachment.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <functional>
#include <thread>

#include "base/beacon.h"
#include "base/clock.h"
#include "cache/write_guard.h"
#include "client/forks.h"

namespace ff {

Attachment::Attachment(std::unique_ptr<AgentSocket> socket, const AttachCall& call,
                       const JobReply& greeting, std::vector<FileDescriptor> files,
                       Attachment* earlier)
    : socket_(std::move(socket)),
      job_name_(greeting.job),
      member_(greeting.member),
      cache_blocks_(call.cache_blocks),
      timeout_ns_(call.timeout_ms * kMillisecond),
      policy_(static_cast<ff_prefetch>(call.prefetch)),
      rollbacks_(earlier != nullptr ? earlier->rollbacks_ : 0),
      files_(std::move(files)),
      heirs_(std::make_shared<ChildLocksFile>(std::move(files_[kChildLocksFile]))),
      leases_(map_shared(files_[kLeasesFile].get(), Sharing::kReadOnly)),
      channels_(files_[kRingsFile].get()),
      request_buffers_(files_[kRequestBuffersFile].get(), greeting.worker_counts,
                       [this](std::uint32_t io_worker) { ring(kJobFiles + io_worker); }),
      cache_memory_(map_cache(earlier)),
      cache_(CacheLayout(cache_blocks_), cache_memory_->data()),
      rows_(CacheLayout(cache_blocks_), cache_memory_->data()) {
  // Only the highest can fail, and no descriptor may stay listed once it is closed.
  close_in_children(std::ranges::max_element(files_, {}, &FileDescriptor::get)->get());
  for (const FileDescriptor& file : files_) {
    if (file.get() >= 0) close_in_children(file.get());
  }
  for (const JobFile mapped : {kLeasesFile, kCacheFile}) close(mapped);
  open_files_ = own_share_ = std::shared_ptr<void>(this, std::mem_fn(&Attachment::close_files));
}

std::shared_ptr<const MemoryMap> Attachment::map_cache(Attachment* earlier) const {
  const CacheLayout layout(cache_blocks_);
  const std::size_t split = layout.writable_bytes();
  const int writable = files_[kCacheFile].get();
  if (earlier != nullptr) earlier->drop_cache();
  auto memory = earlier != nullptr && earlier->writers_ == 0
                    ? earlier->cache_memory_
                    : std::make_shared<const MemoryMap>(
                          map_shared(writable, Sharing::kReadWrite, 0,
                                     split + shared_file_bytes(layout.bytes() - split)));
  if (!map_over(memory->bytes().first(split), writable, Sharing::kReadWrite) ||
      !map_over(memory->bytes().subspan(split), files_[kStampsFile].get(), Sharing::kReadOnly)) {
    check_system(-1, "can't map the job's cache", FF_FULL);
  }
  guard_cache(memory->bytes().first(split));
  return memory;
}

Attachment::~Attachment() {
  if (cache_memory_.use_count() > 1) drop_cache();
  own_share_.reset();
}

bool Attachment::is_lost() const {
  const auto share = open_files_.lock();
  return !share || socket_->is_lost();
}

Nanos Attachment::agents_time() const {
  const auto share = open_files_.lock();
  return share ? read_beacon(beacon()) : kNever;
}

void Attachment::close_files() {
  const ForkGuard guard;
  channels_.forget_file();
  request_buffers_.forget_file();
  heirs_.reset();
  for (std::size_t file = 0; file < files_.size(); ++file) close(static_cast<JobFile>(file));
  socket_->close();
}

void Attachment::close(JobFile file) {
  if (files_[file].get() < 0) return;
  const ForkGuard guard;
  stop_closing_in_children(files_[file].get());
  files_[file] = {};
}

void Attachment::let_go(RegionId region) const {
  const ForkGuard guard;
  const flock byte{
      .l_type = F_UNLCK, .l_whence = SEEK_SET, .l_start = hold_byte(region), .l_len = 1};
  fcntl(files_[kRollFile].get(), F_OFD_SETLK, &byte);
}

void Attachment::retire() {
  close(kRollFile);
  drop_cache();
  is_retired_ = true;
  own_share_.reset();
}

// Only once, since the addresses may then pass to a later attachment.
void Attachment::drop_cache() {
  const ForkGuard guard;
  if (has_dropped_cache_.exchange(true)) return;
  map_over(cache_memory_->bytes(), -1, Sharing::kReadWrite);
}

std::uint32_t Attachment::take_channel() {
  JobRings& shared = rings();
  for (std::uint32_t number = 0; number < kMaxChannels; ++number) {
    if (shared.owners[number].load(std::memory_order_relaxed) != 0) continue;
    if (number >= channels_.size()) {
      const ForkGuard guard;
      channels_.cover(number + 1);
    }
    if (MemberId none = 0; !shared.owners[number].compare_exchange_strong(none, member_)) continue;
    std::uint32_t used = shared.channels_used;
    while (used <= number && !shared.channels_used.compare_exchange_weak(used, number + 1)) {
    }
    return number;
  }
  fail(FF_LIMIT, "more than {} threads use one job", kMaxChannels);
}

std::uint32_t Attachment::take_request_buffer(std::uint32_t usual) {
  return request_buffers_.take(member_, usual, [](const std::function<void()>& map) {
    const ForkGuard guard;
    map();
  });
}

void Attachment::give_back_channel(std::uint32_t number, std::uint32_t requests_sent) const {
  if (rings().owners[number] != member_) return;  // The agent has sent this process away.
  channel(number).requests_taken = requests_sent;
  rings().owners[number] = 0;
}

// A channel that an ended thread used may be anybody's by now.
void Attachment::await_events(Nanos deadline) const {
  const std::uint32_t count = std::min(channels_.size(), rings().channels_used.load());
  for (std::uint32_t number = 0; number < count; ++number) {
    const Channel& each = channel(number);
    const std::uint32_t sent = each.events_sent;
    for (Nanos now = 0; static_cast<std::int32_t>(each.events_taken - sent) < 0;
         now = clock_now()) {
      if (is_lost()) return;
      if (now > deadline) fail(FF_TIMEOUT, "the agent did not answer in time");
      rings().events.add(number);
      ring(kPlannerBell);
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  }
}

void Attachment::ring(std::atomic<Listener>& listener, JobFile bell) const {
  // The agent sets the flag and then looks for work, so one of the two sides sees the other.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (listener.load(std::memory_order_relaxed) != Listener::kPolling &&
      listener.exchange(Listener::kPolling) != Listener::kPolling) {
    ring(bell);
  }
}

void Attachment::ring(std::size_t bell) const {
  if (const auto share = open_files_.lock()) eventfd_write(files_[bell].get(), 1);
}

void Attachment::ring_anyway() const {
  for (const JobFile bell : {kDemandBell, kPlannerBell}) ring(bell);
}

}  // namespace ff
