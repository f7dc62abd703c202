// The machine, its lock and its links: all that a host's threads share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/connector.h"
#include "net/socket_outlet.h"
#include "protocol/tasks.h"

namespace ff::net {

// What a thread has to do once it has let go of the lock.
struct DeferredActions {
  std::vector<AssignedChore> chores;
  std::vector<ConnectionPtr> flushes;
  std::vector<ConnectionPtr> idle_flushes;  // These can wait while there is more to read.
  std::vector<Reason> refusals;  // That chores have sent. They are logged under the lock.
  bool wake_connector = false;
  bool wake_workers = false;  // Some work is due sooner than it was.
  bool moved_data = false;    // Something other than leases, heartbeats and maps.
};

// Makes no system call unless memory is short. Every call but those that take the lock,
// do_chores(), due() and is_paced() needs it.
class Switchboard {
 public:
  using Lanes = std::array<ConnectionPtr, 2>;

  Switchboard(Wire& wire, Connector& connector) : wire_(wire), connector_(connector) {}

  Nanos lock(bool urgently);
  // Urgently. Empty if the holder seems to have lost its core.
  std::optional<Nanos> try_lock();
  void unlock(DeferredActions& deferred_actions);
  // Turns the chores into flushes.
  void do_chores(DeferredActions& deferred_actions);
  // A turn of the lock is worth a few microseconds even then: with less, demand that never lets up
  // would leave requests unread in the bulk lane's sockets.
  [[nodiscard]] bool is_wanted() const {
    return lock_.is_wanted() && clock_now() - now_ >= 3 * kMicrosecond;
  }
  // The machine's next_due as of the last unlock.
  [[nodiscard]] Nanos due(Lane lane) const { return due_[static_cast<std::size_t>(lane)]; }
  [[nodiscard]] Nanos tasks_due() const { return due_.back(); }
  [[nodiscard]] bool is_paced() const { return is_paced_; }  // Likewise.

  [[nodiscard]] Nanos now() const { return now_; }
  void set_machine(Machine* machine) { machine_ = machine; }
  void set_tasks(TaskSource& tasks) { tasks_ = &tasks; }
  [[nodiscard]] bool has_machine() const { return machine_ != nullptr; }
  void deliver(Connection& connection, const Message& message);
  void advance_if_due(Lane lane);
  Task* take_task();
  void finish_task(Task& task);
  // Closes the link and tells the machine, unless it is closed already.
  void lose(LinkId link);
  // The link's connections: those of a new link for kNoLink, and null if it is closed.
  // A read link has one connection for both.
  Lanes find_or_add(LinkId link, std::optional<Urgency> read_link);
  void close_all();
  // Closes every link, and makes no call to the machine until resume.
  void pause();
  void resume(Machine& machine);

  // As in Network.
  LinkId connect(const std::string& address, std::uint64_t incarnation,
                 std::optional<Urgency> read_link = {});
  void close(LinkId link);
  void queue(LinkId link, Lane lane, const Message& message, Custody custody);
  void hand_out(LinkId link, Lane lane, std::unique_ptr<Chore> chore);
  void recall();

 private:
  // While the daemon is short of memory, each link is lost as soon as it is used.
  bool is_hanging_up();
  void push(Connection& connection, const Message& message, Custody custody);
  void list_for_flush(const ConnectionPtr& connection);

  Wire& wire_;
  Connector& connector_;
  // Idle threads poll these, so they share a cache line with nothing that changes more often.
  alignas(64) std::array<std::atomic<Nanos>, 3> due_{kNever, kNever,
                                                     kNever};  // By lane, and tasks.
  std::atomic<bool> is_paced_ = false;
  PriorityLock lock_;

  Machine* machine_ = nullptr;
  TaskSource* tasks_ = nullptr;  // The machine's.
  bool is_short_ = false;
  Nanos now_ = 0;
  std::uint64_t turn_ = 1;
  DeferredActions deferred_actions_;
  std::string head_;
  absl::flat_hash_map<LinkId, Lanes> links_;
  std::vector<LinkId> lost_in_pause_;
  std::vector<Task*> prepared_in_pause_;
  LinkId last_link_ = kNoLink;
  std::vector<Connection*> lenders_;  // Open connections that may still hold a lent block.
};

}  // namespace ff::net
