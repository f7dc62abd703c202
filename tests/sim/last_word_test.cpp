// A server that is about to save and stop.
#include "protocol/last_word.h"

#include <gtest/gtest.h>

#include "sim/scripted_cluster.h"

namespace ff::sim {
namespace {

class LastWord : public testing::Test {
 protected:
  void announce() { server_.server()->announce_saving(true, server_.host().clock()); }
  bool may_hang_up_after(Nanos duration_ns) {
    cluster_.wait(duration_ns);
    return server_.server()->may_hang_up(server_.host().clock());
  }

  ScriptedCluster cluster_{{.servers = 3}};
  ServerHost& server_ = cluster_.servers[0];
};

TEST_F(LastWord, ItHangsUpAsSoonAsTheControllersHaveHeard) {
  announce();
  EXPECT_TRUE(may_hang_up_after(5 * kMillisecond));
}

TEST_F(LastWord, AnUnheardServerHangsUpOnlyOnceThatCannotBeTakenForACrash) {
  for (const auto& host : cluster_.world.hosts()) {
    if (host->options().address.starts_with("controller"))
      host->stall(server_.host().id(), Lane::kDemand);
  }
  announce();
  EXPECT_FALSE(may_hang_up_after(Timing{}.suspect_ns));
  EXPECT_TRUE(may_hang_up_after(last_word_wait_ns({})));
}

}  // namespace
}  // namespace ff::sim
