// The tenants' programs on one node, which read, write, hint and load regions at random.
#pragma once

#include "sim/batches.h"
#include "sim/faults/row_program.h"
#include "sim/faults/step_program.h"

namespace ff::sim {

class Programs final : public Occupant, public JobPort {
 public:
  Programs(Stage& stage, NodeHost& node, std::uint64_t seed);

  [[nodiscard]] Nanos next_due() const override;
  void advance(Nanos now) override;
  void complete(std::uint64_t token, ff_status status, Bytes data) override;
  [[nodiscard]] bool has_ended(std::uint64_t token) const override;
  [[nodiscard]] std::uint32_t process_of(std::uint64_t token) const override;

  // No more operations begin, but for those that `demand` asks for.
  void wind_down() {
    is_winding_down_ = true;
    rows_.wind_down();
    steps_.wind_down();
  }
  // Operations on blocks begin again.
  void wind_up() { is_winding_down_ = false; }
  // Queues an operation that must succeed, unless the trial may lose data and it reports that.
  void demand(const RegionInfo& region, BlockKey key, OperationKind kind);
  void audit_rows() {
    rows_.audit();
    steps_.audit();
  }
  [[nodiscard]] bool is_idle() const;

 private:
  struct Job {
    std::shared_ptr<Attachment> attachment;
    std::map<RegionId, RegionInfo> regions;
    std::optional<RegionInfo> loading;
  };
  struct Thread {
    enum class State : std::uint8_t {
      kThinking,
      kCopied,  // A hit, before it reads the clock.
      kTimed,   // A hit, before it confirms.
      kSubmitting,
      kWaiting,
    };

    Job* job = nullptr;
    State state = State::kThinking;
    Nanos due = 0;
    HistoryEntry operation;
    std::vector<HistoryEntry> batch;  // If it is a packed write: each of its blocks' operations.
    Batches slots;
    bool must_succeed = false;
    std::uint32_t process = 0;
    Nanos killed_at = kNever;                // If its write has not ended by then.
    std::shared_ptr<Attachment> attachment;  // That the operation began on.
    ShortBlock block{};
    CacheReader::Sighting sighting{};
    Nanos clock = 0;
  };
  struct Demand {
    RegionInfo region;
    BlockKey key;
    OperationKind kind;
  };

  void step(Thread& thread, Nanos now);
  void choose(Thread& thread, Nanos now);
  bool reattach(Job& job);
  bool open(Job& job, const RegionInfo& region);
  void hint(Job& job, const RegionInfo& region);
  void load(Thread& thread, Nanos now);
  void seal(Job& job);
  void begin(Thread& thread, BlockKey key, OperationKind kind, Nanos now);
  void begin_batch(Thread& thread, const RegionInfo& region, Nanos now);
  void submit(Thread& thread, Nanos now);
  void finish(Thread& thread, ff_status status);
  // Another process takes its place.
  void bury(Thread& thread);
  void record(HistoryEntry operation, ff_status status, bool is_in_doubt);
  void observe(Thread& thread, Outcome outcome);
  void think(Thread& thread);
  BlockKey pick_key(const RegionInfo& region);
  [[nodiscard]] std::uint32_t client_of(const Thread& thread) const;

  Stage& stage_;
  NodeHost& node_;
  Random random_;
  std::deque<Job> jobs_;
  std::vector<Thread> threads_;
  std::deque<Demand> demands_;
  RowProgram rows_;
  StepProgram steps_;
  std::uint32_t last_process_ = 0;
  bool is_winding_down_ = false;
};

}  // namespace ff::sim
