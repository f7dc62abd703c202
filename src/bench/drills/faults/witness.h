// A job that keeps reading and writing through the client library, and notes all that it sees.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "base/error.h"
#include "base/random.h"
#include "checkers/linearizability.h"

namespace ff {

// The drill's two regions, as load_regions numbers them.
inline constexpr RegionId kSharedRegion = 1;
inline constexpr RegionId kSealedRegion = 2;

struct Observation {
  // The value of a block that no write could have produced.
  static constexpr std::uint64_t kGarbled = ~std::uint64_t{0};

  HistoryEntry entry;
  Status status = FF_OK;

  [[nodiscard]] bool is_write() const { return entry.kind > OperationKind::kAudit; }
};

enum class Habit : std::uint8_t {
  kMix,     // Skewed reads and writes of the shared region, with a flood of hints.
  kScan,    // Reads the shared region in order, so that the predictors run ahead.
  kSealed,  // Reads the sealed region at random.
  kAudit,   // Reads both regions once.
};

struct WitnessSpec {
  std::uint32_t id = 0;
  Habit habit = Habit::kMix;
  std::filesystem::path directory;
  std::string credential;
  std::uint32_t blocks = 0;  // In each region. A quarter of them fit in its cache.
  std::uint32_t node = 0;
  std::uint32_t timeout_ms = 0;
  Nanos gap_ns = 0;  // Between starts, on average, at the least.
};

// For one thread, which may drive several.
class Witness {
 public:
  explicit Witness(WitnessSpec spec);

  // Collects finished operations, and starts new ones if `may_start`. Waits only to attach.
  void step(bool may_start);
  [[nodiscard]] bool is_waiting() const;
  [[nodiscard]] const WitnessSpec& spec() const { return spec_; }
  [[nodiscard]] const std::deque<Observation>& seen() const { return seen_; }

 private:
  struct Slot {
    std::optional<ff_ticket> ticket;
    HistoryEntry entry;
    std::vector<std::byte> block = std::vector<std::byte>(kBlockBytes);
  };

  void attach();
  HistoryEntry choose();
  std::uint32_t skewed_block();
  void start(Slot& slot);
  void peek();
  void finish(Slot& slot, Status status);
  [[nodiscard]] ff_region* region(BlockKey key) const { return regions_[key.region - 1].get(); }

  WitnessSpec spec_;
  Random random_;
  std::optional<fairfetch::Job> job_;
  std::vector<fairfetch::Region> regions_;
  bool has_lost_agent_ = true;
  std::vector<Slot> slots_;
  Slot peeked_;
  std::uint64_t started_ = 0;
  Nanos next_start_ = 0;
  std::deque<Observation> seen_;
};

}  // namespace ff
