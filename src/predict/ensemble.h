// The `auto` policy: seven sources of guesses behind one arbiter.
#pragma once

#include <array>
#include <bitset>

#include "predict/arbiter.h"

namespace ff {

// The defaults are the product. The rest is for measuring what each part is worth.
struct EnsembleOptions {
  std::bitset<kSourceCount> left_out;  // By SourceId.
  Gate gate = Gate::kLearned;
  bool fetches_due_blocks = true;

  [[nodiscard]] bool leaves_out(SourceId id) const {
    return left_out[static_cast<std::size_t>(id)];
  }
};

// Uses at most 5% of the cache's bytes, or kMinBytes if that is more.
class Ensemble final : public Predictor {
 public:
  static constexpr std::size_t kMinBytes = 64 << 10;

  explicit Ensemble(std::size_t cache_blocks, EnsembleOptions options = {});
  ~Ensemble() override;

  void observe(const Access& access, const Conditions& conditions, const Residency& residency,
               std::vector<BlockKey>& proposals) override;
  bool pass(std::span<const Access> run) override;
  [[nodiscard]] bool wants_due_blocks() const override { return wants_due_blocks_; }
  [[nodiscard]] std::size_t memory_bytes() const override;

 private:
  class Model;
  struct Sighting {
    Address address = 0;
    std::uint32_t tick = 0;
  };

  // The job's running time so far, had it never waited for a block.
  struct BusyClock {
    Nanos busy_ns = 0;
    Nanos think_ns = kMicrosecond;  // The recent time between accesses that don't wait.
    Nanos last_time = 0;
    bool last_waited = true;

    void keep_time(const Access& access);
  };
  // Consecutive blocks within one batch.
  struct BatchRun {
    BlockKey next;
    std::uint32_t length = 0;
  };

  bool skips(const Access& access);
  void reconsider_due_blocks();
  bool is_repeat(Address address, Outcome outcome);

  std::size_t cache_blocks_;
  EnsembleOptions options_;
  std::unique_ptr<Model> model_;
  HashedTable<Sighting> sightings_;
  std::uint32_t tick_ = 0;
  BatchRun batch_run_;
  bool wants_due_blocks_ = false;
  BusyClock clock_;
};

}  // namespace ff
