// Supplies sound copies of the blocks that are damaged at other servers, one for each turn on the
// link.
#pragma once

#include "server/repairer.h"

namespace ff {

class RepairSource {
 public:
  RepairSource(Replica& replica, Repairer& repairer) : replica_(replica), repairer_(repairer) {}

  void on_wanted(LinkId link, const Wanted& wanted, Nanos now);
  void on_closed(LinkId link);
  // It is this request's turn on the link.
  void serve(const Transfer& transfer, Nanos now);

 private:
  void queue(const Transfer& transfer, Nanos now);

  Replica& replica_;
  Repairer& repairer_;
  absl::flat_hash_map<std::uint64_t, Wanted> tasks_;  // With the keys that are left.
  // The epoch and the cursor of each asker's last request, which it repeats until it is answered.
  absl::flat_hash_map<std::pair<LinkId, ShardId>, std::pair<Epoch, std::uint64_t>> taken_;
  std::uint64_t next_task_ = 1;
};

}  // namespace ff
