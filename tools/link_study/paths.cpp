#include "paths.h"

#include <fmt/core.h>

#include "base/parallel.h"
#include "link/gates.h"

namespace ff {

void study_paths(std::uint64_t seeds) {
  constexpr std::array kHops{"healthy", "slow", "drops", "recovers"};
  constexpr std::size_t kThreads = 8;
  std::vector<Trial> trials;
  for (const Path& path : kPaths) {
    for (const double burst_bytes : {Trial().burst_bytes, 0.0}) {
      for (const Hop hop : {Hop::kHealthy, Hop::kSlow, Hop::kDrops, Hop::kRecovers}) {
        trials.push_back({path, hop, burst_bytes});
      }
    }
  }
  std::vector<Verdict> worst(trials.size(), {.used = 2});
  parallel_for(trials.size(), kThreads, [&](std::size_t i) {
    for (Trial& trial = trials[i]; trial.seed <= seeds; ++trial.seed) {
      const Verdict verdict = judge(trial);
      worst[i] = {std::max(worst[i].p99_ratio, verdict.p99_ratio),
                  std::max(worst[i].p999_ratio, verdict.p999_ratio),
                  worst[i].late_part + verdict.late_part / static_cast<double>(seeds),
                  std::max(worst[i].share_error, verdict.share_error),
                  std::min(worst[i].used, verdict.used)};
    }
  });
  fmt::print(
      "The worst of {} seeds: p99 ratio, p99.9 ratio, % of reads late (the mean), share error and "
      "link use in %\n{:21}",
      seeds, "");
  for (const char* hop : kHops) fmt::print(" | {:27}", hop);
  for (std::size_t i = 0; i < trials.size(); ++i) {
    if (trials[i].hop == Hop::kHealthy) {
      fmt::print("\n{:14} {:6}", trials[i].path.name,
                 trials[i].burst_bytes > 0 ? "bucket" : "cable");
    }
    fmt::print(" | {:5.2f} {:5.1f} {:5.2f} {:5.1f} {:3.0f}", worst[i].p99_ratio,
               worst[i].p999_ratio, 100 * worst[i].late_part, 100 * worst[i].share_error,
               100 * worst[i].used);
  }
  fmt::print("\n");
}

}  // namespace ff
