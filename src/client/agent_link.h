// A process's membership of a job, which outlasts any one start of the agent. It makes the calls on
// the socket, keeps the list of open regions, and attaches again when a caller finds the agent
// gone. It has no thread of its own. See journal/reattaching.md.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "client/forks.h"
#include "client/job_identity.h"
#include "client/reattachment.h"
#include "client/stalls.h"

namespace ff {

// Thread-safe.
class AgentLink {
 public:
  // Attaches, as a new job or to the one that is named.
  explicit AgentLink(JobIdentity identity);
  // In a forked child: takes over the parent's handles, and attaches when it is first needed.
  static std::unique_ptr<AgentLink> inherit(const AgentLink& parents);

  [[nodiscard]] const JobIdentity& identity() const { return identity_; }
  // Of a public call that starts now, however often it must ask the agent.
  [[nodiscard]] Nanos call_deadline() const;

  // ---- Calls, which throw the agent's refusal ----

  // `check` may throw. It runs before the request is sent to each agent.
  JobReply call(const JobCall& request, Nanos deadline, const std::function<void()>& check = {});
  // For kCreate, kOpen and kReopen.
  std::shared_ptr<RegionHandle> open(JobCall request);
  // The same for as many as fit in one call, of one verb. Each has a handle or a refusal.
  struct Opening {
    std::shared_ptr<RegionHandle> handle;
    JobReply reply;
  };
  std::vector<Opening> open_each(std::vector<JobCall> requests);
  // For kGrow and kRefresh.
  void resize(RegionHandle& handle, const JobCall& request);
  // For kDeclareIndex, kPin, kUnpin, and a kReserve of nothing. Each later agent is told too.
  void declare(const JobCall& request);
  // Never fails, and waits neither for an agent that is away nor for another thread's slow call.
  // The agent is then told later, before any other call.
  void close(RegionHandle& handle, Nanos deadline) noexcept;

  // Between these two, this thread's closes don't wait for the room of replaced versions, which
  // takes a commit each time. They say so by a deadline of 0. The second tells whether there were
  // any, and `await_room` then waits for all of it, by a close of no handle.
  static void begin_many_closes();
  static bool end_many_closes();
  void await_room(Nanos deadline) noexcept;

  // ---- Attachments ----

  // The latest, whose agent may have gone. Waits only in a child that has had none.
  std::shared_ptr<Attachment> attachment();
  // One that is newer than `lost`, or null if none is ready by `until`, which may be in the past.
  // Throws FF_UNAVAILABLE if waiting is of no use.
  std::shared_ptr<Attachment> replace(const Attachment* lost, Nanos until);
  // From now on, a call that lacks the descriptors or memory to attach again keeps trying until its
  // deadline, and tells `report` why after each try. Call it before other threads use the job.
  void outwait_shortages(void (*report)(const char* cause)) { report_shortage_ = report; }
  // A call has come to its deadline with no agent.
  void note_vain_wait() const;
  // For calls that never wait: throws once no agent has listened for a whole timeout.
  void fail_if_long_absent() const;
  [[noreturn]] void fail_lost() const;

 private:
  class Turn;

  AgentLink(JobIdentity identity, Reattachment::Handles handles, std::vector<JobCall> declarations);

  [[nodiscard]] std::shared_ptr<Attachment> latest() const;
  void let_go(const RegionHandle& closed);
  // These two need a ForkGuard.
  [[nodiscard]] MemoryMap lock_for_heir() const;
  void hold_inherited();
  // These need the turn.
  JobReply exchange(const JobCall& request, CallDeadline& deadline,
                    const std::function<void()>& check);
  // Sets `doubted_until` to the expiry of a change that an agent may have made unannounced.
  JobReply repeat_until_answered(const JobCall& request, CallDeadline& deadline,
                                 const std::function<void()>& check, Nanos& doubted_until);
  AgentSocket& await_agent(CallDeadline& deadline);
  bool restore(Nanos until);
  void outwait_last_agent(Nanos deadline) noexcept;
  bool connect();
  bool advance(Nanos until);
  bool send_closes() noexcept;

  [[noreturn]] void fail_silent() const;

  JobIdentity identity_;  // It changes only in the constructor.
  void (*report_shortage_)(const char* cause) = nullptr;

  mutable std::mutex mutex_;
  Turn* turns_ = nullptr;  // The one that is held, and those that wait behind it.
  Nanos turn_began_at_ = 0;
  bool has_left_closes_ = false;            // For the end of that turn.
  std::shared_ptr<Attachment> attachment_;  // Changing it needs the turn too.

  // The turn guards these.
  std::optional<Reattachment> attempt_;
  std::atomic<Nanos> absent_since_ = kNever;

  // A ForkGuard guards these, so that a child can copy them. A closed handle stays until the agent
  // has been told.
  Reattachment::Handles handles_;
  std::vector<JobCall> declarations_;
  HandleId last_handle_ = 0;
  std::shared_ptr<const ChildLocksFile> heirs_;
  std::optional<MemoryMap> inherited_locks_;  // Until it has attached.

  const Bequest bequest_{[this] { return lock_for_heir(); }};
};

}  // namespace ff
