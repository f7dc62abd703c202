// Times the answers that reach a node, for its Pacer.
#pragma once

#include <optional>
#include <vector>

#include "link/admission/admission.h"
#include "link/idle_path.h"
#include "link/pacer.h"

namespace ff {

// A node needs no echoes, since each answer says how long its server held the request. The rest of
// its round trip is spent on the path, or waiting for a thread.
class Arrivals {
 public:
  // `is_shared`: prefetches that queue on the path would delay other jobs', and so count too.
  void add(const Answer& answer, bool is_shared, Pacer& pacer, Nanos now);

 private:
  // A round trip's answers.
  struct Round {
    Nanos from = 0;
    double bytes = 0;       // That came before it.
    Nanos lag_ns = kNever;  // The least.
  };

  void drain(Nanos lag_ns, Pacer& pacer, Nanos now);

  Round round_;
  std::vector<IdlePath> paths_;  // By server.
  double bytes_ = 0;
  std::optional<PathSample> least_;  // Since the last sample.
  Nanos prompt_at_ = 0;
  Nanos least_path_lag_ns_ = kNever;
  Nanos next_at_ = 0;
};

}  // namespace ff
