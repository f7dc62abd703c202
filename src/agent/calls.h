// The programs' calls that are half done. A call is one operation, or several in a row from one
// thread, and each operation is one write or more. A snapshot must have all of a call or none.
//
// The servers take any write for a claim that its call is under way (server/open_calls.h). This
// class knows when they may stop, and keeps its side of the claim's time limit.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "agent/job.h"
#include "agent/server_links.h"

namespace ff {

using Caller = std::pair<JobId, std::uint64_t>;

class Calls {
 public:
  // An operation's place in its call, while its writes are being started.
  class Entry {
   public:
    Entry(Calls& calls, Job& job, const Operation& operation, Nanos now);
    ~Entry() { calls_.leave(calls_.entered_); }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    // Whether a server may have stopped waiting for the call, which must then fail.
    [[nodiscard]] bool has_lapsed() const { return has_lapsed_; }
    // Its deadline is no later than that may happen.
    [[nodiscard]] const Operation& operation() const { return operation_; }

   private:
    Calls& calls_;
    Operation operation_;
    bool has_lapsed_ = false;
  };

  // Ids of writes count up from the agent's incarnation.
  Calls(NodeId node, std::uint32_t incarnation, const Timing& timing)
      : node_(node), lease_ns_(timing.lease_ns), last_id_(std::uint64_t{incarnation} << 40) {}

  // Needs an Entry. `block` is one that the write changes.
  WriteId begin_write(const RegionInfo& region, std::uint32_t block);
  void end_write(const WriteId& write, const RegionInfo& region, bool has_succeeded,
                 const ClusterMap& map);
  // Until when its call's claim surely holds, if the write's servers have heard the agent then.
  [[nodiscard]] Nanos claimed_until(const WriteId& write, Nanos heard_at) const;
  // No later than when a server whose lease holds now has last heard the agent.
  [[nodiscard]] Nanos last_heard_at(const ClusterMap& map, Nanos now) const {
    return now - std::max(lease_ns_, map.longest_lease_ns);
  }
  void on_detached(JobId job);
  // From now on, detaching ends no claim.
  void leave_open() { leaves_open_ = true; }
  // The job may write the region no more. Its open calls that have done so fail, and claim nothing.
  void on_forbidden(JobId job, RegionId region);

  [[nodiscard]] std::uint64_t last_id() const { return last_id_; }
  // Every call that made a write with a lower id has ended.
  [[nodiscard]] std::uint64_t ended_below() const {
    return calls_.empty() ? last_id_ + 1 : calls_.begin()->second.first_id;
  }
  // The same, of the calls on any of these sorted regions.
  [[nodiscard]] std::uint64_t ended_below(std::span<const RegionId> regions) const;
  [[nodiscard]] std::vector<Caller> callers_of(std::span<const RegionId> regions) const;
  // Whether the caller's next operation belongs to a call that has begun.
  [[nodiscard]] bool is_open(const Caller& caller) const { return open_.contains(caller); }
  [[nodiscard]] bool has_open(JobId job) const {
    return open_.lower_bound({job, 0}) != open_.upper_bound({job, UINT64_MAX});
  }
  [[nodiscard]] std::uint64_t ended_calls() const { return ended_calls_; }

  void advance(const ServerLinks& servers, const ClusterMap& map, Nanos now);
  [[nodiscard]] Nanos next_due() const { return open_.empty() ? kNever : next_review_; }

 private:
  struct Touch {
    RegionId region = 0;
    // Of its first write there that succeeded. While no later write takes that slot, the write
    // stays on its blocks' lists, wherever they move.
    std::optional<std::uint32_t> slot;
    ShardId shard = 0;
  };
  struct Call {
    Caller caller;
    const JobPort* port = nullptr;
    std::uint64_t first_id = 0;
    std::uint32_t pending = 0;  // Writes, and the Entry.
    bool has_more = false;
    bool is_forbidden = false;
    std::uint16_t claim_seconds = 0;
    Nanos claimed_until = 0;
    absl::InlinedVector<Touch, 2> touches;

    [[nodiscard]] bool touches_any(std::span<const RegionId> regions) const;
  };
  struct Slot {
    std::uint64_t call = 0;
    std::uint32_t block = 0;
  };
  using Open = absl::btree_map<Caller, std::uint64_t>;

  void leave(std::uint64_t number);
  Open::iterator close(Open::iterator open);

  NodeId node_;
  Nanos lease_ns_;
  std::uint64_t last_id_;
  std::uint64_t last_call_ = 0;
  std::uint64_t entered_ = 0;
  std::uint64_t ended_calls_ = 0;
  absl::btree_map<std::uint64_t, Call> calls_;  // In the order in which they began.
  Open open_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  Nanos next_review_ = 0;
  bool leaves_open_ = false;
};

}  // namespace ff
