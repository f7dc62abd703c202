// A job's connection to its agent, and the memory that they share.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/local_socket.h"
#include "base/memory_map.h"
#include "cache/cache_reader.h"
#include "cache/piece_reader.h"
#include "protocol/job_control.h"
#include "protocol/job_rings.h"

namespace ff {

// Thread-safe.
class Attachment {
 public:
  explicit Attachment(const ff_job_options& options);

  // Throws in a child of the process that attached. It shares the rings and the socket, so it would
  // take the parent's answers for its own.
  void require_own_process() const;
  // Of a public call that starts now, however often it must ask the agent.
  [[nodiscard]] Nanos call_deadline() const;
  // Throws the agent's refusal.
  JobReply call(const JobCall& request, Nanos deadline);
  JobReply call(const JobCall& request) { return call(request, call_deadline()); }
  [[nodiscard]] bool is_lost() const { return socket_.has_hung_up(); }
  [[noreturn]] void fail_lost() const;

  [[nodiscard]] const CacheReader& cache() const { return cache_; }
  [[nodiscard]] const PieceReader& pieces() const { return pieces_; }
  [[nodiscard]] std::size_t cache_blocks() const { return attach_.cache_blocks; }
  [[nodiscard]] const LeaseTable& leases() const {
    return *reinterpret_cast<const LeaseTable*>(leases_.data());
  }
  [[nodiscard]] int beacon() const { return files_[kBeaconFile].get(); }
  [[nodiscard]] JobRings& rings() const { return *reinterpret_cast<JobRings*>(rings_.data()); }
  // Each makes a system call only if that thread of the agent is not polling the job.
  void wake_demand() const { ring(rings().demand_listener, kDemandBell); }
  void wake_planner() const { ring(rings().planner_listener, kPlannerBell); }
  // For an access, which needs no fence: if it goes unnoticed, the next one rings.
  void recall_planner() const {
    if (rings().planner_listener.load(std::memory_order_relaxed) == Listener::kAway) wake_planner();
  }

  [[nodiscard]] Nanos timeout_ns() const { return attach_.timeout_ms * kMillisecond; }
  [[nodiscard]] bool may_spin() const { return may_spin_; }

 private:
  class Turn;

  std::vector<FileDescriptor> greet();
  // Both throw if no reply comes by the deadline. `opens` says that it will hold a handle.
  LocalSocket::Packet exchange(const std::string& request, bool opens, Nanos deadline,
                               bool waits_behind_others = true);
  LocalSocket::Packet receive(Nanos deadline);
  void send(const std::string& request, bool opens);
  [[noreturn]] void fail_silent() const;
  void ring(std::atomic<Listener>& listener, JobFile bell) const;

  std::uint32_t forks_at_attach_;
  std::filesystem::path path_;
  LocalSocket socket_;
  AttachCall attach_;
  Nanos call_timeout_ns_;
  std::mutex turn_mutex_;
  std::condition_variable turn_ended_;
  bool is_calling_ = false;
  std::deque<bool> owed_;  // For each reply still to come, whether it opens a region.
  bool may_spin_ = false;
  std::vector<FileDescriptor> files_;
  MemoryMap leases_;
  MemoryMap cache_memory_;
  MemoryMap rings_;
  CacheReader cache_;
  PieceReader pieces_;
};

}  // namespace ff
