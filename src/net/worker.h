// One of a host's threads: it reads its connections, polls its sources and does its lanes' due
// work.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/polling.h"
#include "net/delay_line.h"
#include "net/switchboard.h"

namespace ff::net {

class Worker {
 public:
  struct Options {
    std::string name;
    std::vector<Lane> lanes;       // Whose due work it does.
    bool is_urgent = false;        // Whether it gets the lock first.
    bool hands_over_bulk = false;  // It leaves writing to a bulk connection to its reader.
    bool only_helps = false;       // Another thread has its lanes too, and wakes for their work.
    bool takes_tasks = false;
    // Wakes another thread that takes tasks, unless all are awake.
    std::function<void()> call_for_help;
    bool spin = false;
    // It takes in the requests that are at hand before it answers any, so that they go in the
    // scheduler's order and not in that of their sockets.
    bool takes_in_first = true;
    Duty duty = Duty::kDemand;
    Bypass bypass;
    Nanos delay_ns = 0;
    Nanos lease_ns = 0;
  };

  // `wake_others` does the deferred actions that concern other threads.
  Worker(Options options, Switchboard& board, Wire& wire,
         std::function<void(DeferredActions&)> wake_others);

  // The worker that is the calling thread, if it is one of this switchboard's.
  static Worker* current(const Switchboard& board);

  void add_source(WorkSource& source);
  void start();
  void stop();

  // Thread-safe.
  void adopt(ConnectionPtr connection, FileDescriptor socket);
  void flush_soon(ConnectionPtr connection);
  void wake();
  [[nodiscard]] bool is_asleep() const { return asleep_until_ != kAwake; }
  void wake_if_work_is_due_sooner();
  Poller& poller() { return poller_; }

  // For its own thread. leave() also does the deferred actions.
  Nanos enter() { return board_.lock(options_.is_urgent); }
  void leave();

 private:
  void run();
  void poll_sources(Nanos& now);
  void send_due(Nanos now);
  void poll(Nanos now);
  void flush_idly(bool is_idle, Nanos now);
  void take_adopted();
  void take_flushes();
  void handle(std::span<const epoll_event> events);
  void receive(Connection& connection, bool more_follow);
  void release_held(Nanos now);
  void deliver(Connection& connection, std::size_t frames, bool more_follow);
  // With a bypass, it does not wait for a holder that has lost its core.
  std::optional<Nanos> try_enter();
  void take_messages(Connection& connection, std::size_t& frames);
  void bypass_lock(Connection& connection);
  [[nodiscard]] bool should_give_way() const;
  void advance_and_leave();
  void do_tasks_and_leave(Nanos now);
  void do_deferred_actions();
  void end(Connection& connection);
  void end(Connection& connection, const std::exception& error);
  void forget_ended();

  [[nodiscard]] Nanos machine_due() const;
  [[nodiscard]] bool should_poll(Nanos now);
  [[nodiscard]] bool waits_for_link() const;
  std::span<const epoll_event> sleep(Nanos now);

  const Options options_;
  Switchboard& board_;
  Wire& wire_;
  const std::function<void(DeferredActions&)> wake_others_;
  bool may_doze_;                  // Whether it may leave its sockets alone: see DelayLine.
  Nanos drained_at_ = 0;           // When they were last known to hold nothing more.
  bool has_filled_inbox_ = false;  // With its last read, so that socket may hold more.
  Nanos looked_at_ = 0;            // When it last polled them or its doorbells.
  LastLook last_look_;             // The same, once it has handled what it found.
  Nanos idle_flushed_at_ = 0;
  Nanos taking_since_ = kNever;  // Since when it has taken messages in and sent nothing.
  Poller poller_;
  DelayLine delay_line_;
  std::vector<WorkSource*> sources_;
  absl::flat_hash_map<Connection*, ConnectionPtr> connections_;
  std::vector<ConnectionPtr> ended_;  // Kept while events or held frames may point at them.
  std::vector<Message> messages_;
  DeferredActions deferred_actions_;
  std::optional<Polling> polling_;  // While its thread runs.

  static constexpr Nanos kAwake = 0;
  alignas(64) std::atomic<Nanos> asleep_until_ = kAwake;
  std::atomic<Nanos> locked_out_until_ = 0;  // It leaves the due work alone until then.
  std::atomic<bool> woken_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> has_adopted_ = false;
  std::mutex adopted_mutex_;
  std::vector<ConnectionPtr> adopted_;
  std::thread thread_;

  alignas(64) std::atomic<bool> has_flushes_ = false;
  SpinMutex flushes_mutex_;
  absl::InlinedVector<ConnectionPtr, 8> flushes_;  // Handed over by other threads.
};

}  // namespace ff::net
