// Stores the blocks that a bulk thread receives in their jobs' landing rings.
#pragma once

#include "runtime/agent/planner_source.h"

namespace ff {

class LandingSource final : public JobSource {
 public:
  LandingSource(Host& host, Host::Thread thread) : JobSource(host, thread) {}

  bool take(LinkId link, const Message& message) override;
  void after_taking() override;
  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override { return landed_.empty() ? kNever : now; }
  void after_sleep() override {}

 private:
  void apply(const Change& change) override;

  absl::flat_hash_map<JobId, JobPtr> jobs_;
  std::vector<LandingRing::Cell*> stored_;  // Not published yet.
  std::vector<const JobPtr*> landed_;       // Into jobs_: those whose planners may not know yet.
};

}  // namespace ff
