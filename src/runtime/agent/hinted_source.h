// Carries the answers to hints of rows from the threads that receive them to the one that asked.
//
// They take ten times as long to cache as to receive, so in the socket a backlog of them would
// stand in front of every tenant's batches. And the job's tables stay in one core's cache.
#pragma once

#include <deque>
#include <map>

#include "agent/agent.h"
#include "runtime/host.h"
#include "runtime/net/locks.h"

namespace ff {

// It gives them to the agent, each job's in turn. To the agent that is the same as a slower
// network. The jobs' windows bound what it holds.
class HintedSource final : public WorkSource {
 public:
  HintedSource(Host& host, Agent& agent, Host::Thread thread)
      : host_(host), agent_(agent), thread_(thread) {
    host.add_source(thread, *this);
  }

  // Any thread may call these two. It rests while another thread has a batch's answers at hand.
  bool take(LinkId link, const Message& message) override;
  void make_way(bool does) { others_busy_.fetch_add(does ? 1 : -1, std::memory_order_relaxed); }

  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override {
    return waiting_.empty() && !has_arrived_ ? kNever : now;
  }
  void after_sleep() override {}

 private:
  struct Held {
    LinkId link = kNoLink;
    Nanos since = 0;
    PieceData answer;
    std::vector<std::byte> bytes;  // Its data.
  };

  void take_arrived();

  Host& host_;
  Agent& agent_;
  const Host::Thread thread_;
  std::map<PieceFetches::Hinter, std::deque<Held>> waiting_;
  PieceFetches::Hinter last_served_ = 0;

  alignas(kCacheLine) std::atomic<bool> has_arrived_ = false;
  std::atomic<int> others_busy_ = 0;
  net::SpinMutex mutex_;
  std::vector<Held> arrived_;
};

}  // namespace ff
