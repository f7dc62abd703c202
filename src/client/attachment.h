// A process's connection to one start of its agent, and the memory that they share.
#pragma once

#include "cache/cache_reader.h"
#include "cache/row_cache.h"
#include "client/agent_socket.h"
#include "client/child_locks_file.h"
#include "protocol/channel_table.h"
#include "protocol/request_buffers.h"

namespace ff {

// Thread-safe, but for calls on the socket.
class Attachment {
 public:
  // Make it under the ForkGuard under which the files were received. It takes over the addresses of
  // the cache of `earlier`, if there is one, since a program may have no room for two.
  Attachment(std::unique_ptr<AgentSocket> socket, const AttachCall& call, const JobReply& greeting,
             std::vector<FileDescriptor> files, Attachment* earlier);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;
  ~Attachment();

  [[nodiscard]] AgentSocket& socket() const { return *socket_; }
  [[nodiscard]] JobName job_name() const { return job_name_; }
  [[nodiscard]] MemberId member() const { return member_; }
  [[nodiscard]] bool is_lost() const;
  // Rises from one attachment to the next if the cluster has been restored from a backup.
  [[nodiscard]] std::uint32_t rollbacks() const { return rollbacks_; }
  // Before any thread uses it.
  void note_rollback() { ++rollbacks_; }

  // It then reads as zeros or as a later attachment's, so whoever copies from it must check
  // has_dropped_cache afterwards.
  void drop_cache();
  [[nodiscard]] bool has_dropped_cache() const {
    return has_dropped_cache_.load(std::memory_order_relaxed);
  }
  // Calls `write`, which may write to the cache, unless that has been dropped. No later attachment
  // takes the addresses over meanwhile.
  template <typename Write>
  void write_cache(Write&& write) const {
    ++writers_;
    const auto leave = [](std::atomic<int>* writers) { --*writers; };
    const std::unique_ptr<std::atomic<int>, decltype(leave)> writing(&writers_, leave);
    if (!has_dropped_cache_) write();
  }
  // For a region that was closed when the agent had gone: tells the next one.
  void let_go(RegionId region) const;
  // Once another has taken its place: lets go of the cache and the descriptors, which idle threads
  // would otherwise keep.
  void retire();
  [[nodiscard]] bool is_retired() const { return is_retired_.load(std::memory_order_relaxed); }

  [[nodiscard]] const CacheReader& cache() const { return cache_; }
  [[nodiscard]] const RowCache& rows() const { return rows_; }
  [[nodiscard]] std::size_t cache_blocks() const { return cache_blocks_; }
  [[nodiscard]] const LeaseTable& leases() const {
    return *reinterpret_cast<const LeaseTable*>(leases_.data());
  }
  [[nodiscard]] int beacon() const { return files_[kBeaconFile].get(); }  // Until it is retired.
  // By its beacon, or kNever once that has been closed.
  [[nodiscard]] Nanos agents_time() const;
  [[nodiscard]] const std::shared_ptr<const ChildLocksFile>& heirs() const { return heirs_; }

  [[nodiscard]] JobRings& rings() const { return channels_.rings(); }
  [[nodiscard]] Channel& channel(std::uint32_t number) const { return channels_[number]; }
  // One that no other thread of the job has, with no ticket pending.
  std::uint32_t take_channel();
  // No ticket of it may be pending.
  void give_back_channel(std::uint32_t number, std::uint32_t requests_sent) const;
  // Waits until the agent has counted the job's accesses so far, or has gone.
  void await_events(Nanos deadline) const;

  [[nodiscard]] const RequestBuffers& request_buffers() const { return request_buffers_; }
  // See RequestBuffers::take.
  std::uint32_t take_request_buffer(std::uint32_t usual = 0);

  // Each makes a system call only if that thread of the agent is not polling the job.
  void wake_demand() const { ring(rings().demand_listener, kDemandBell); }
  void wake_planner() const { ring(rings().planner_listener, kPlannerBell); }
  // For an access, which needs no fence: if it goes unnoticed, the next one rings.
  void recall_planner() const {
    if (rings().planner_listener.load(std::memory_order_relaxed) == Listener::kAway) wake_planner();
  }
  // For a long wait. Another process may have taken it upon itself to ring, and then been paused.
  void ring_anyway() const;

  [[nodiscard]] Nanos timeout_ns() const { return timeout_ns_; }
  [[nodiscard]] ff_prefetch policy() const { return policy_; }

 private:
  void ring(std::atomic<Listener>& listener, JobFile bell) const;
  void ring(std::size_t bell) const;
  void close(JobFile file);
  void close_files();
  [[nodiscard]] std::shared_ptr<const MemoryMap> map_cache(Attachment* earlier) const;

  std::unique_ptr<AgentSocket> socket_;
  JobName job_name_;
  MemberId member_;
  std::size_t cache_blocks_;
  Nanos timeout_ns_;
  ff_prefetch policy_;
  std::uint32_t rollbacks_;
  std::atomic<bool> has_dropped_cache_ = false;
  std::atomic<bool> is_retired_ = false;
  std::vector<FileDescriptor> files_;
  std::shared_ptr<const ChildLocksFile> heirs_;
  MemoryMap leases_;
  ChannelTable channels_;
  RequestBuffers request_buffers_;
  std::shared_ptr<const MemoryMap> cache_memory_;
  CacheReader cache_;
  RowCache rows_;
  // A closed descriptor's number may pass to one of the program's files. So a thread takes a share
  // of this for each use of one, and whoever lets go of the last closes them.
  std::shared_ptr<void> own_share_;
  std::weak_ptr<void> open_files_;
  alignas(kCacheLine) mutable std::atomic<int> writers_ = 0;
};

}  // namespace ff
