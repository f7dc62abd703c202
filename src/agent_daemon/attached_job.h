// A program's job, as the agent's threads share it.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "agent/agent.h"
#include "agent/planner.h"
#include "agent_daemon/memory_charge.h"
#include "agent_daemon/request_buffer_pool.h"
#include "base/clock.h"
#include "base/local_socket.h"
#include "base/shared_memory.h"
#include "base/warmer.h"

namespace ff {

// How a job gets the attention of one of the agent's threads.
struct Bell {
  explicit Bell(std::atomic<Listener>& shared_flag);

  // The agent never reads or writes it, so nothing that the program does to it can block the agent.
  const FileDescriptor file;
  std::atomic<Listener>& listener;      // For the program, which may write anything there.
  std::atomic<bool> is_parked = false;  // For the agent's other threads.
};

class AgentThreads;
class RingSource;

class AttachedJob final : public JobPort {
 public:
  // The call has been checked against the limits.
  AttachedJob(const AttachCall& call, WorkerCounts worker_counts,
              std::unique_ptr<MemoryCharge> memory_charge);

  [[nodiscard]] BlockCache make_cache(bool protect);

  // Thread-safe. The socket must last until the member is removed.
  void add_member(MemberId member, const LocalSocket& socket);
  void remove_member(MemberId member);

  // Gives the kernel the memory of these pages, which nothing may use meanwhile.
  void free_memory(std::span<Page> pages) const;

  // These need the host's lock.
  void start(Agent& agent, const RingRequest& request, Nanos now);
  void lend_to_rows(Agent& agent, Nanos now);
  void complete(std::uint64_t token, ff_status status, Bytes data) override;
  [[nodiscard]] bool is_given_up(std::uint64_t token) const override;
  [[nodiscard]] bool has_ended(std::uint64_t token) const override;
  [[nodiscard]] std::uint32_t process_of(std::uint64_t token) const override;
  void wake(std::atomic<std::uint32_t>& word) override;
  void cut_short(std::uint64_t token) override;
  [[nodiscard]] bool has_left(std::uint64_t caller) const override {
    return rings.has_left(caller);
  }

  [[nodiscard]] bool can_start() const {
    return outstanding_.load(std::memory_order_relaxed) <
           most_operations_.load(std::memory_order_relaxed);
  }
  // The program's further requests stay in their rings.
  void stop_starting() { most_operations_ = 0; }
  void resume_starting() { most_operations_ = kMaxJobOperations; }
  [[nodiscard]] bool is_idle() const { return outstanding_ == 0; }
  [[nodiscard]] Nanos timeout_ns() const { return timeout_ns_; }

  [[nodiscard]] bool wants_pages() const {
    const std::byte* rows = cache_memory.memory.data() + layout.rows_offset();
    return reinterpret_cast<const RowState*>(rows)->wants_pages != 0;
  }
  [[nodiscard]] bool has_planned() const { return !guesses.empty() || !indexed.empty(); }

  const std::string name;
  const bool predicts;
  const Nanos began_at = clock_now();
  // Before the memory, so that it is given back only once the memory has been.
  const std::unique_ptr<MemoryCharge> charge;
  const CacheLayout layout;
  const PartlyWritableMemory cache_memory;
  const FileDescriptor ring_file;
  RingReader rings;
  RequestBufferPool request_buffer_pool;
  // The pages have their own, which must keep ahead of a scan from its start.
  Warmer page_warmer;
  Warmer warmer;
  Bell demand_bell;
  Bell planner_bell;
  const Intake intake;
  // These are set before any thread serves it.
  JobId id = 0;
  TenantId tenant = 0;
  AgentThreads* threads = nullptr;
  IoWorkers* io_workers = nullptr;
  RingSource* planner_source = nullptr;
  TenantMeter* meter = nullptr;
  // The host's lock guards these two.
  Job* state = nullptr;  // Null once detached.
  std::vector<IndexLink> index_links;

  // For its planner's thread.
  alignas(kCacheLine) Planner planner;
  // Its latest results, as far as the agent has not been told of them.
  std::span<const BlockKey> guesses;
  std::span<const IndexedBlock> indexed;
  std::atomic<std::uint64_t> predictor_ns = 0;
  std::atomic<std::uint64_t> predictor_bytes = 0;

 private:
  alignas(kCacheLine) const Nanos timeout_ns_;
  std::atomic<std::size_t> most_operations_ = kMaxJobOperations;
  bool are_rows_warm_ = false;
  // Callers whose call has a part that came too late. That may come again, after the last part.
  std::set<std::uint64_t> out_of_order_;
  std::atomic<std::size_t> outstanding_ = 0;
  mutable std::mutex members_mutex_;
  std::map<MemberId, const LocalSocket*> members_;
};

}  // namespace ff
