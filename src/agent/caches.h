// Puts blocks in the jobs' caches and takes them out, and settles each prefetch as used or wasted.
#pragma once

#include "agent/node.h"
#include "predict/predictor.h"

namespace ff {

class Caches {
 public:
  explicit Caches(Node& node) : node_(node) {}

  void fill(Job& job, EntryId entry, Content content, Lessors lessors, Origin origin, Nanos now);
  // Evicts, unless a frame is free.
  void make_room(Job& job, Origin incoming, Nanos now);
  // The entry must be filled.
  void drop(Job& job, EntryId entry, Nanos now);
  // For a job that is leaving: its prefetches that are still unread count as waste.
  void drop_unsettled(Job& job, Nanos now);
  // A few of them. True if more remain.
  bool drop_some_unsettled(Job& job, Nanos now);

  // Counts an access for eviction and accuracy, and says how prefetching served it.
  Outcome note_access(Job& job, const Access& access, Nanos now);
  // Tells the node and the server that sent them what became of prefetched bytes.
  void report(ServerId source, const Usage& usage, Nanos now);
  // Reports a prefetched block that crossed the link and is not left to wait in the cache.
  void settle(Job& job, ServerId source, bool used, Nanos now);
  // The job no longer needs this filled entry kept for it.
  void pass(Job& job, EntryId entry, Nanos now);
  // Lets later hints go ahead.
  void pass_hint(Job& job, Slot& slot, Nanos now) const;

  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return untold_source_ != kNoServer ? 0 : next_expiry_; }

 private:
  // Counts the blocks that the program has left behind: up to this one, or any if it is null.
  void count_passed(Job& job, const Slot* last, Nanos now);
  void conclude(Job& job, Slot& slot, bool used, Nanos now);
  void settle_waiting(Job& job, Slot& slot, bool used, Nanos now);
  void tell_usage(Nanos now);
  void expire(Nanos now);

  Node& node_;
  std::vector<Job*> expiring_;  // The jobs that may have unsettled prefetches.
  Nanos next_expiry_ = kNever;
  // The blocks of a run are reported together.
  Usage untold_;
  ServerId untold_source_ = kNoServer;
};

}  // namespace ff
