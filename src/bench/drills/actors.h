// The tenants' programs in a drill. Many share a thread, so a step never waits.
#pragma once

#include <atomic>
#include <limits>
#include <optional>

#include "base/random.h"
#include "bench/drills/period.h"
#include "bench/drills/reader.h"

namespace ff {

inline constexpr double kFlatOut = std::numeric_limits<double>::infinity();

// Setters may be called while it runs. All else is for when its thread has ended.
class Actor {
 public:
  explicit Actor(ReaderSpec spec);
  virtual ~Actor() = default;

  virtual void step(Nanos now) = 0;
  [[nodiscard]] Reader& reader() { return reader_; }
  [[nodiscard]] const Reader& reader() const { return reader_; }

 protected:
  std::uint32_t random_block();
  Random& random() { return random_; }

 private:
  Reader reader_;
  Random random_;
};

// Reads random blocks at random times, open loop: a read is timed from when it was due.
class Probe final : public Actor {
 public:
  explicit Probe(ReaderSpec spec, std::size_t most_under_way = FF_MAX_PENDING)
      : Actor(std::move(spec)), most_under_way_(most_under_way) {}

  void set_rate(double reads_per_second) { rate_ = reads_per_second; }
  void step(Nanos now) override;

 private:
  const std::size_t most_under_way_;
  std::atomic<double> rate_ = 0;
  Nanos due_ = 0;
};

// Scans by hints, and reads a set part of the blocks that arrive. It makes no demand reads, and
// takes no notice of drops.
class Prefetcher final : public Actor {
 public:
  explicit Prefetcher(ReaderSpec spec);

  void set_rate(double hints_per_second) { rate_ = hints_per_second; }
  void set_accuracy(double accuracy) { accuracy_ = accuracy; }
  // All that have the same period leave together, so that their tenant has no job anywhere.
  void reconnect_every(Nanos period) { reconnect_ns_ = period; }
  void step(Nanos now) override;

  // After each of these it found all its hints answered, so it may not have been backlogged.
  [[nodiscard]] const Periods& dry_periods() const { return dry_periods_; }
  // From leaving until its next hints.
  [[nodiscard]] const Periods& absences() const { return absences_; }

 private:
  struct Hinted {
    std::uint32_t block = 0;
    Nanos at = 0;
  };

  [[nodiscard]] bool is_due_to_leave(Nanos now) const;
  std::size_t take_arrivals(Nanos now);
  std::size_t sweep(Nanos now);
  void use(std::uint32_t block, Nanos now);
  void offer(Nanos now);

  std::atomic<double> rate_ = 0;
  std::atomic<double> accuracy_ = 1;
  std::atomic<Nanos> reconnect_ns_ = kNever;
  std::size_t depth_;  // How far the agent will surely run ahead of the reader.
  std::uint32_t cursor_;
  std::deque<Hinted> waiting_;
  std::vector<std::uint64_t> batch_;
  double uses_owed_ = 0;
  double hints_owed_ = 0;
  Nanos stepped_at_ = 0;
  Nanos arrival_at_ = 0;
  Nanos swept_at_ = 0;
  Periods dry_periods_;
  Periods absences_;
};

// A job that waits for each read, and computes in between.
class SerialJob : public Actor {
 public:
  SerialJob(ReaderSpec spec, Nanos think_ns) : Actor(std::move(spec)), think_ns_(think_ns) {}

  void set_hinting(bool on) { hinting_ = on; }
  void step(Nanos now) final;
  // Reads finished so far. Thread-safe.
  [[nodiscard]] std::uint64_t progress() const { return progress_; }

 protected:
  // Nothing: the job is idle.
  virtual std::optional<std::uint32_t> next_block(Nanos now) = 0;
  // Does nothing while hinting is off.
  void hint_run(std::uint32_t first, std::uint32_t count);

 private:
  Nanos think_ns_;
  Nanos thinking_until_ = 0;
  std::atomic<bool> hinting_ = false;
  std::atomic<std::uint64_t> progress_ = 0;
};

}  // namespace ff
