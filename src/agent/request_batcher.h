// Gathers prefetch requests for each server. A send costs as much as five blocks at each of the
// four ends that it and its answer pass, and a job's scattered blocks would otherwise go singly.
#pragma once

#include "agent/server_links.h"

namespace ff {

class RequestBatcher {
 public:
  RequestBatcher(Network& network, ServerLinks& servers) : network_(network), servers_(servers) {}

  // `ahead` is how many prefetches the job has in flight already. They keep it busy for a while, so
  // the more there are, the longer this one may wait for company. Requests keep their order.
  void add(ServerId server, const Read& read, std::size_t ahead, Nanos now);
  [[nodiscard]] bool is_gathering(ServerId server) const {
    return server < batches_.size() && !batches_[server].reads.empty();
  }
  void advance(Nanos now);
  [[nodiscard]] Nanos next_due() const { return next_due_; }

 private:
  struct Batch {
    LinkId link = kNoLink;
    Nanos due = kNever;
    std::vector<Read> reads;
  };

  void flush(ServerId server, Nanos now);

  Network& network_;
  ServerLinks& servers_;
  std::vector<Batch> batches_;     // By ServerId.
  std::vector<ServerId> waiting_;  // Those whose batch is not empty.
  Nanos next_due_ = kNever;
};

}  // namespace ff
