// One simulated host: a clock, a wire, threads, and the state machine of the daemon that runs on
// it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "link/emulator/wire_emulator.h"
#include "protocol/tasks.h"
#include "sim/chance.h"
#include "sim/inbox.h"
#include "sim/processors.h"
#include "sim/trips.h"

namespace ff::sim {

class World;

// Whatever else runs on a host, such as tenants' programs. It goes on while the daemon is paused or
// dead. Its times are the world's.
class Occupant {
 public:
  virtual ~Occupant() = default;
  [[nodiscard]] virtual Nanos next_due() const = 0;
  virtual void advance(Nanos now) = 0;
};

// A daemon that has more kinds of thread than lanes. It does its due work only through this.
class ThreadGroups {
 public:
  virtual ~ThreadGroups() = default;
  [[nodiscard]] virtual ThreadGroup thread_group_for(const Packet& packet) const = 0;
  virtual void advance_thread_group(ThreadGroup thread_group, Nanos now) = 0;
  [[nodiscard]] virtual Nanos thread_group_due(ThreadGroup thread_group) const = 0;
};

struct HostOptions {
  std::string address;
  // At most one of these is set: the rate of the emulated wire in that direction.
  double sending_gbps = 0;
  double receiving_gbps = 0;
  Nanos clock_offset_ns = 0;
  std::int64_t clock_drift_ppm = 0;
  // A task is prepared up to so long after it is taken, and handed back up to so long after that.
  Nanos longest_task_ns = kMicrosecond;
  std::optional<DaemonCosts> costs;  // Without these, its daemon's work takes no time.
};

// What a host has sent, by the index of the message's type.
struct Traffic {
  std::array<std::uint64_t, std::variant_size_v<Message>> messages{};
  std::array<std::uint64_t, std::variant_size_v<Message>> bytes{};
};

// While the world runs, only the host's own machine and occupant may call it.
class Host final : public Network {
 public:
  Host(World& world, HostId id, HostOptions options, std::uint64_t seed);

  LinkId connect(const std::string& address) override;
  LinkId connect_read_link(const ServerEntry& server, Urgency urgency) override;
  void close(LinkId link) override;
  void send(LinkId link, Lane lane, const Message& message) override;
  WireLoad wire(Nanos now) override;
  void note_map(const MapPtr& map) override {
    if (processors_) processors_->take_map(*map, now_);
  }

  // `thread_groups` is needed exactly if `has_thread_groups`.
  void start(Machine& machine, ThreadGroups* thread_groups = nullptr, TaskSource* tasks = nullptr);
  [[nodiscard]] bool has_thread_groups() const {
    return thread_group_count_ > kFirstReadThreadGroup;
  }
  [[nodiscard]] ThreadGroup working() const { return working_; }
  // Ends the daemon. Its peers hear that their links closed only if the host `stays_up`.
  void stop(bool stays_up);
  void occupy(Occupant& occupant) { occupants_.push_back(&occupant); }
  void vacate(Occupant& occupant) { std::erase(occupants_, &occupant); }
  void set_paused(bool paused) { paused_ = paused; }
  // While a lane is stalled more often than released, what `from` sends here on it waits.
  void stall(HostId from, Lane lane);
  void release(HostId from, Lane lane);
  // Breaks one of the open links, if there is any.
  void reset_a_link();
  void throttle(double gbps) { wire_->throttle(gbps, now_); }
  // Null if the daemon's work takes no time.
  [[nodiscard]] Processors* processors() { return processors_ ? &*processors_ : nullptr; }
  // They are followed only if it has thread groups.
  [[nodiscard]] Trips& trips() { return trips_; }

  // Does all that is due before `end`.
  void run(Nanos end);
  // Recomputes next_due, after a change from outside.
  void refresh(Nanos now);
  // Nothing is due before this time.
  void catch_up(Nanos now) { now_ = std::max(now_, now); }
  void accept(Packet&& packet);
  [[nodiscard]] Nanos next_due() const { return next_due_; }

  [[nodiscard]] HostId id() const { return id_; }
  [[nodiscard]] const HostOptions& options() const { return options_; }
  [[nodiscard]] bool is_running() const { return machine_ != nullptr && !paused_; }
  [[nodiscard]] bool is_paused() const { return paused_; }
  [[nodiscard]] std::uint32_t life() const { return life_; }
  [[nodiscard]] Nanos now() const { return now_; }
  // What the host's own clock shows now.
  [[nodiscard]] Nanos clock() const { return clock_at(now_); }
  [[nodiscard]] const Traffic& traffic() const { return traffic_; }
  [[nodiscard]] std::size_t open_links() const { return sorted_open_links().size(); }

 private:
  struct End {
    HostId peer = 0;
    std::uint32_t peer_life = 0;
    std::array<Nanos, 2> last_arrival{};   // Of each lane.
    std::array<Nanos, 2> call_at{-1, -1};  // When each lane's last system call began, or will.
    std::optional<Urgency> read_link;
    bool closed = false;  // Kept, so that a late packet doesn't look like a new link.
  };
  // One of the threads that take the machine's tasks.
  struct TaskThread {
    Task* task = nullptr;
    bool has_prepared = false;
    Nanos due = 0;  // When it next does anything.
  };
  struct Stall {
    int depth = 0;
    std::vector<Packet> held;
  };

  [[nodiscard]] Nanos clock_at(Nanos time) const;
  [[nodiscard]] Nanos machine_due(ThreadGroup thread_group) const;
  [[nodiscard]] Nanos thread_due(ThreadGroup thread_group) const;
  [[nodiscard]] std::vector<LinkId> sorted_open_links() const;
  [[nodiscard]] Nanos find_next_due() const;
  Packet address_packet(LinkId link, const End& end, Nanos departure);
  void send_close(LinkId link, const End& end);
  void step();
  void take_off_the_network(Packet packet);
  void give_to_daemon(Packet& packet);
  void run_threads(ThreadGroup thread_group);
  [[nodiscard]] Nanos world_time_of(Nanos due) const;
  [[nodiscard]] Nanos tasks_due() const;
  void run_tasks();
  void deliver(Packet& packet);

  World& world_;
  HostId id_;
  HostOptions options_;
  Random random_;
  std::optional<WireEmulator> wire_;
  std::optional<Processors> processors_;
  std::size_t thread_group_count_ = kFirstReadThreadGroup;
  ThreadGroup working_ = 0;  // A thread sends what its own work gave, on either lane.
  Machine* machine_ = nullptr;
  ThreadGroups* thread_groups_ = nullptr;
  TaskSource* tasks_ = nullptr;
  Trips trips_;
  std::vector<Occupant*> occupants_;
  bool paused_ = false;
  std::uint32_t life_ = 0;

  Nanos now_ = 0;
  Nanos next_due_ = kNever;
  std::array<Nanos, kMostThreadGroups> next_advance_{};  // The earliest, for each thread group.
  std::array<TaskThread, 3> task_threads_;
  std::uint64_t next_serial_;
  Inbox inbox_;
  std::deque<Packet> on_wire_;  // In this host's receiving wire, or waiting for its daemon.
  std::array<std::vector<Packet>, kMostThreadGroups>
      in_sockets_;  // Of each thread group, waiting for a thread.
  absl::flat_hash_map<LinkId, End> links_;
  absl::flat_hash_map<std::pair<HostId, Lane>, Stall> stalls_;
  Traffic traffic_;
};

}  // namespace ff::sim
