// A node's jobs, each of which lasts while it has a member: a process that is attached to it.
#pragma once

#include <mutex>

#include "runtime/agent/agent_runtime.h"
#include "runtime/agent/allowance.h"

namespace ff {

// Thread-safe.
class JobTable {
 public:
  // What a job's members share.
  struct Entry {
    JobRef name;
    std::shared_ptr<AttachedJob> job;
    std::map<RegionId, std::uint32_t> writers;  // Handles. The host's lock guards it.
    // The table's lock guards these.
    std::uint32_t members = 0;
    MemberId last_member = 0;
  };

  // One process's place in its job.
  class Member {
   public:
    // Throws if the call is past a limit, or the tenant has no room on the node.
    Member(JobTable& table, const TenantInfo& tenant, const AttachCall& call);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    [[nodiscard]] Entry& entry() const { return *entry_; }
    [[nodiscard]] MemberId id() const { return id_; }
    // Lets other members have its channels. The process must be known to have done with them.
    void vacate_channels() const;

   private:
    [[nodiscard]] bool is_needed_by_others() const;

    JobTable& table_;
    TenantId tenant_;
    Entry* entry_ = nullptr;
    MemberId id_ = 0;
  };

  JobTable(AgentRuntime& runtime, const NodeConfig& limits);

  [[nodiscard]] std::uint64_t places() const { return places_.total(); }
  // Before the agent stops: starts no more reads and writes, and gives those under way a moment to
  // end, so that no write is left in doubt.
  void wind_down();

 private:
  Entry& start_job(const TenantInfo& tenant, const AttachCall& call);

  AgentRuntime& runtime_;
  std::mutex mutex_;
  Allowance places_;
  Allowance cache_blocks_;
  // A name is no secret, so it counts only within its tenant.
  std::map<std::pair<TenantId, JobRef>, Entry> entries_;
  bool is_winding_down_ = false;
};

}  // namespace ff
