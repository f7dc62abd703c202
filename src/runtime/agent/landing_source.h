// Stores the blocks that a bulk thread receives in their jobs' landing rings.
#pragma once

#include "runtime/agent/planner_source.h"

namespace ff {

class LandingSource final : public JobSource {
 public:
  LandingSource(Host& host, Host::Thread thread, const Planners& planners)
      : JobSource(host, thread), planners_(planners) {}

  bool take(LinkId link, const Data& data) override;
  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override { return has_taken_ ? now : kNever; }
  void after_sleep() override {}

 private:
  const Planners& planners_;
  bool has_taken_ = false;  // The planners may not know yet.
};

}  // namespace ff
