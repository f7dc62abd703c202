// A server's part in bringing back the blocks of reset shards from saved data: what a primary may
// take, and what the controllers must be told.
#pragma once

#include <set>

#include "server/replica.h"

namespace ff {

class Salvaging {
 public:
  explicit Salvaging(Replica& replica) : replica_(replica) {}

  // ---- As a primary ----

  // False if the map must first say that the region may be written, which is then asked for.
  bool clears_write(ShardId shard, RegionId region);
  // Whether the block's era is missing, and no later one that is missing may have overwritten it.
  [[nodiscard]] bool is_current(const Salvage& salvage) const;
  // Stores a current one as doubtful, where there is none. False if that can't be done now.
  bool store(const Salvage& salvage);

  // ---- As the holder of saved data ----

  void on_salvaged(std::uint64_t id) { answers_.push_back(id); }
  std::vector<std::uint64_t> take_answers() { return std::exchange(answers_, {}); }
  void report(const Recovery& recovery);

  // ---- Heartbeats ----

  [[nodiscard]] bool has_news() const { return has_news_; }
  bool take_news() { return std::exchange(has_news_, false); }
  void add_to(Heartbeat& heartbeat);

 private:
  Replica& replica_;
  std::set<ShardRegion> rewrites_;
  std::set<Recovery> recoveries_;
  std::vector<std::uint64_t> answers_;
  bool has_news_ = false;
};

}  // namespace ff
