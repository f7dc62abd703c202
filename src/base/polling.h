// What a daemon's thread does when it has run out of work: the one rule for all of them.
//
// It polls for as long as that has lately paid (PollWindow), and less while its host has no idle
// core (IdleCores). While work comes steadily it claims a core (OwnCore). So it does for rarer
// work, and polls for longer, while its process is busy and cores are to spare. If it keeps losing
// its core, it sleeps (Crowding). A wake-up is a small part of a batch's time, so a thread for
// batches polls only where that is cheaper than sleeping. See journal/polling-for-latency.md.
#pragma once

#include "base/crowding.h"
#include "base/idle_cores.h"
#include "base/own_core.h"
#include "base/precedence.h"

namespace ff {

// What a thread works on, with the most urgent first. One for single reads polls the same whatever
// prefetching takes of the other cores.
enum class Duty : std::uint8_t {
  kSingleReads,
  kDemand,  // Single writes, leases and whatever else has no thread of its own.
  kBatchedReads,
  kBatchedWrites,
  kPrefetches
};

// For the thread that made it.
class Polling {
 public:
  struct Options {
    Duty duty = Duty::kPrefetches;
    bool may_claim = false;  // A core, and precedence over other threads.
    // Programs on this host wait for it. When they crowd it, it keeps its core, raises its
    // priority, and still polls for a moment.
    bool stands_ground = false;
    Nanos delay_ns = 0;  // Of an emulated wire.
  };

  explicit Polling(const Options& options, IdleCores& idle_cores = IdleCores::of_this_process());
  // Only for a thread that has one.
  static const Polling& of_this_thread();

  // Takes or gives up its core and its priority. Call it on each turn of the thread's loop.
  void begin_turn(Nanos now);
  void after_sleep(Nanos now) { turn_began_ = now; }
  // What it found since one of those two has ended its wait.
  void note_work();
  // Waits for an answer are far shorter than others, so it learns the two apart. A timer at `due`
  // would fire too late if that is a moment away.
  [[nodiscard]] bool should_poll(Nanos now, Nanos due, bool expects_answer);
  // A poll that began at `start` is over, and so is any work that it found.
  void end_poll(Nanos start);
  // Returns when it must wake at the latest, to give up what it holds.
  [[nodiscard]] Nanos before_sleep(Nanos now) const;
  // Gives up its core and its priority now.
  void let_go();

  // The part of the last few milliseconds in which it had work.
  [[nodiscard]] float load(Nanos now) const;
  // How long before the end of an emulated delay it must be awake.
  [[nodiscard]] Nanos timer_margin_ns(Nanos now) const;
  [[nodiscard]] bool is_crowded(Nanos now) const { return crowding_.is_crowded(now); }
  [[nodiscard]] bool has_core_to_itself(Nanos now) const {
    return core_.is_held() && !is_crowded(now);
  }

 private:
  // The waits of one period.
  struct Period {
    Nanos began = 0;
    Nanos waits_ns = 0;
    Nanos lulls_ns = 0;  // The long ones.

    [[nodiscard]] bool had_few_lulls(Nanos now) const { return 2 * lulls_ns < now - began; }
  };

  [[nodiscard]] bool does_batches() const;
  [[nodiscard]] bool may_use_spare_core(Nanos now) const;
  [[nodiscard]] Nanos worth_ns(Nanos now) const;
  [[nodiscard]] bool is_fresh(Nanos now) const;

  const Options options_;
  const std::size_t cores_;
  IdleCores& idle_cores_;
  OwnCore core_;
  Precedence precedence_;
  Crowding crowding_;
  std::array<PollWindow, 2> windows_;  // By whether it expects an answer.
  PollWindow* waiting_in_ = nullptr;   // Null from work until it next asks whether to poll.
  Nanos turn_began_ = 0;
  bool has_worked_ = false;  // In this turn.
  Nanos waiting_since_ = 0;
  Nanos polls_until_ = 0;
  Period short_period_;
  Period long_period_;
  float load_ = 0;  // In the last short period.
  Nanos steady_until_ = 0;
  Nanos brisk_until_ = 0;
  Nanos frequent_until_ = 0;  // Only a spare core would have covered a wait of late.
};

}  // namespace ff
