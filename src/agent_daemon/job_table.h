// A node's jobs, each of which lasts while it has a member: a process that is attached to it. It
// keeps room for the processes of earlier starts, for as long as they live.
#pragma once

#include <mutex>

#include "agent_daemon/agent_runtime.h"
#include "agent_daemon/allowance.h"
#include "agent_daemon/bookings.h"
#include "base/local_socket.h"

namespace ff {

// Thread-safe.
class JobTable {
 public:
  // What a job's members share.
  struct Entry {
    JobRef name;
    Allowance::Part cache;
    std::shared_ptr<AttachedJob> job;
    // Counts of handles. The host's lock guards them.
    std::map<RegionId, std::uint32_t> writers;
    std::map<RegionId, std::uint32_t> pinners;
    // The table's lock guards these.
    std::uint32_t members = 0;
    MemberId last_member = 0;
  };

  // One process's place in its job.
  class Member {
   public:
    // Throws if the call is past a limit, or the tenant has no room on the node. It first waits for
    // that of processes that have hung up. The process's socket must outlive it.
    Member(JobTable& table, const TenantInfo& tenant, const AttachCall& call,
           const LocalSocket& socket);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    [[nodiscard]] Entry& entry() const { return *entry_; }
    [[nodiscard]] MemberId id() const { return id_; }
    [[nodiscard]] std::uint32_t booking() const { return booking_; }
    // The process is known to have done with its channels. What is left in them is not started,
    // and other members get them.
    void abandon_channels();

   private:
    void enter(const TenantInfo& tenant, const JobRef& name, const AttachCall& call);
    void vacate_channels(std::unique_lock<std::mutex>& lock) const;

    JobTable& table_;
    TenantId tenant_;
    Allowance::Part place_;
    Entry* entry_ = nullptr;
    MemberId id_ = 0;
    std::uint32_t booking_ = 0;
    std::uint64_t serial_ = 0;
    bool has_abandoned_channels_ = false;
  };

  JobTable(AgentRuntime& runtime, const NodeConfig& limits, const Roll& roll, Bookings bookings);

  [[nodiscard]] std::uint64_t places() const { return places_.total(); }
  // Jobs that the roll knew nothing of have had their time to come back.
  void end_grace() { is_in_grace_ = false; }
  // Frees the room of absent processes that have ended or come back.
  void forget_ended();
  // Before the agent stops: starts no more reads and writes, and lets those under way end, so that
  // no write is left in doubt. False if some have not ended in time.
  bool wind_down();

 private:
  // A name counts only within its tenant.
  using Key = std::pair<TenantId, JobRef>;
  // What is kept for a job's absent processes. Those that come back share it.
  struct Kept {
    std::uint64_t cache_blocks = 0;
    Allowance::Part cache;
    std::vector<std::uint32_t> bookings;
    std::vector<Allowance::Part> places;
  };

  // Stops starting the job's writes, unless a call is to end first. True if none is under way.
  static bool quiet(const std::shared_ptr<AttachedJob>& job, bool lets_calls_end);
  // These need the lock.
  void drop_ended();
  // The serial numbers of members whose processes have hung up.
  [[nodiscard]] std::vector<std::uint64_t> leavers() const;
  Allowance::Part take_place(const TenantInfo& tenant, const JobRef& name);
  Allowance::Part take_cache(const TenantInfo& tenant, const JobRef& name, std::uint64_t blocks);
  [[nodiscard]] bool may_be_returning(const JobRef& name) const;
  Entry& start_job(const TenantInfo& tenant, JobRef name, const AttachCall& call);

  AgentRuntime& runtime_;
  const Roll& roll_;
  std::atomic<bool> is_in_grace_;
  std::mutex mutex_;
  Allowance places_;
  Allowance cache_blocks_;
  Allowance buffer_blocks_;
  Bookings bookings_;
  std::map<Key, Kept> kept_;
  std::map<Key, Entry> entries_;
  std::map<std::uint64_t, const LocalSocket*> sockets_;  // Of the members, by serial number.
  std::uint64_t last_serial_ = 0;
  bool is_winding_down_ = false;
};

}  // namespace ff
