// Whether other tenants' prefetches may be on an agent's bulk lanes.
#pragma once

#include <limits>

#include "link/link.h"

namespace ff {

class Prefetchers {
 public:
  void note_asked(TenantId tenant, Nanos now) {
    if (tenant != last_.tenant) other_ = last_;
    last_ = {tenant, now + kUseWindow};  // By then a server has answered or dropped them.
  }
  [[nodiscard]] bool has_other_than(TenantId tenant, Nanos now) const {
    return now < (tenant == last_.tenant ? other_ : last_).until;
  }

 private:
  struct Asker {
    TenantId tenant = 0;
    Nanos until = std::numeric_limits<Nanos>::min();
  };

  Asker last_;
  Asker other_;  // The last before that one.
};

}  // namespace ff
