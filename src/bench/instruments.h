// A scenario's flooders and probes on real processes, for one run.
#pragma once

#include <future>
#include <set>

#include "bench/drills/actors.h"
#include "bench/link_recorder.h"
#include "bench/row_flooder.h"
#include "checkers/promises.h"

namespace ff {

// Flooders of blocks have one thread, those of rows another, and probes a third. They run from
// construction until finish().
class Instruments {
 public:
  // `guests` are by tenant. Shares are checked only in a run with probes.
  Instruments(const LocalCluster& cluster, const Scenario& scenario,
              const std::vector<Guest>& guests, const std::vector<ProbeSpec>& probes, bool floods);
  ~Instruments() { stop_ = true; }
  Instruments(const Instruments&) = delete;
  Instruments& operator=(const Instruments&) = delete;

  // Adds the probes' latencies, the shares and any wrong reads. Throws what any actor threw.
  void finish(Evidence& evidence);

 private:
  using ThreadGroup = std::vector<std::unique_ptr<Actor>>;

  void add_flooders();
  [[nodiscard]] ReaderSpec spec_for(std::size_t tenant, NodeId node, std::size_t region,
                                    std::uint64_t cache_blocks) const;
  template <typename Actors>
  void work(const Actors& thread_group) const;
  void work_and_drain(const ThreadGroup& thread_group) const;

  const LocalCluster& cluster_;
  const Scenario& scenario_;
  const std::vector<Guest>& guests_;
  ThreadGroup flooders_;
  std::vector<std::unique_ptr<RowFlooder>> row_flooders_;
  ThreadGroup probes_;
  std::map<ServerId, std::vector<Contender>> rivals_;
  std::set<NodeId> recorded_nodes_;
  Nanos started_at_ = 0;
  std::atomic<bool> stop_ = false;
  std::vector<std::future<void>> threads_;
};

}  // namespace ff
