// Holds the answers to hints of rows, which take their thread ten times as long to cache as to
// receive. Left in the socket, a backlog of them would stand in front of every tenant's batches.
#pragma once

#include <deque>
#include <map>

#include "agent/agent.h"
#include "runtime/host.h"

namespace ff {

// It gives them to the agent between the thread's reads, each job's in turn. To the agent that is
// the same as a slower network. The jobs' windows bound what it holds.
class HintedSource final : public WorkSource {
 public:
  HintedSource(Host& host, Agent& agent, Host::Thread thread) : host_(host), agent_(agent) {
    host.add_source(thread, *this);
  }

  bool take(LinkId link, const Message& message) override;
  bool poll(Nanos now) override;
  Nanos before_sleep(Nanos now) override { return waiting_.empty() ? kNever : now; }
  void after_sleep() override {}

 private:
  struct Held {
    LinkId link = kNoLink;
    PieceData answer;
    std::vector<std::byte> bytes;  // Its data.
  };

  Host& host_;
  Agent& agent_;
  std::map<PieceFetches::Hinter, std::deque<Held>> waiting_;
  PieceFetches::Hinter last_served_ = 0;
  std::vector<std::vector<std::byte>> spare_;
};

}  // namespace ff
