// Stores the blocks that a bulk thread receives in their jobs' landing rings, and passes
// hinted rows on.
#pragma once

#include "runtime/agent/hinted_source.h"
#include "runtime/agent/planner_source.h"

namespace ff {

class LandingSource final : public JobSource {
 public:
  LandingSource(Host& host, Host::Thread thread, HintedSource& hinted)
      : JobSource(host, thread), hinted_(hinted) {}

  bool take(LinkId link, const Message& message) override;
  void after_taking() override;
  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override { return landed_.empty() && !has_batch_ ? kNever : now; }
  void after_sleep() override {}

 private:
  void apply(const Change& change) override;

  HintedSource& hinted_;
  bool has_batch_ = false;  // Since its last poll.
  absl::flat_hash_map<JobId, JobPtr> jobs_;
  std::vector<LandingRing::Cell*> stored_;  // Not published yet.
  std::vector<const JobPtr*> landed_;       // Into jobs_: those whose planners may not know yet.
};

}  // namespace ff
