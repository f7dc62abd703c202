// Divides a node's link among the servers that hold its prefetches.
#pragma once

#include <absl/container/btree_map.h>

#include "link/admission/admission.h"

namespace ff {

// A node paces what it asks for, but requests that have waited at several servers could all be
// answered at once, and reads would queue behind them on the node's link. So each such server is
// allowed what it lately sent, and a part of what the link has to spare. One whose own link is
// free only in moments needs far more than it sends, so that part grows with what it holds.
class Allowances {
 public:
  // `link_bytes_per_ns` is what the node's link carries.
  void add(const Answer& answer, double link_bytes_per_ns, Nanos now);
  // In bytes a nanosecond. 0: there is no limit.
  [[nodiscard]] double of(ServerId source, Nanos now) const;
  [[nodiscard]] bool are_binding(Nanos now) const { return now < binding_until_; }
  // What a byte that the node asks for ahead costs of its link.
  [[nodiscard]] double price(Nanos now) const;

 private:
  struct Sender {
    double bytes = 0;  // Of prefetches, in this round.
    double held = 0;   // Those bytes times their waits, which goes as the server's queue.
    Nanos holds_until = 0;
    double allowed = 0;
  };

  void end_round(double link_bytes_per_ns, Nanos now);

  absl::btree_map<ServerId, Sender> holders_;
  double bytes_ = 0;  // Of all answers, in this round.
  Nanos round_from_ = 0;
  ServerId last_server_ = kNoServer;
  double streak_bytes_ = 0;  // From that server, since another last answered.
  Nanos has_several_until_ = 0;
  Nanos binding_until_ = 0;
};

}  // namespace ff
