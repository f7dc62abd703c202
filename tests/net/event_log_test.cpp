#include "net/event_log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

namespace ff::net {
namespace {

class EventLogTest : public testing::Test {
 protected:
  EventLogTest() {
    const auto sink = std::make_shared<spdlog::sinks::ostream_sink_mt>(out_);
    sink->set_pattern("%v");
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  }
  ~EventLogTest() override { spdlog::set_default_logger(usual_); }

  std::string written(Nanos now = 0) {
    log.flush(now);
    return std::exchange(out_, {}).str();
  }
  void give(const ClusterMap& map) { log.on_map(std::make_shared<ClusterMap>(map)); }

  EventLog log{"server 1"};

 private:
  std::ostringstream out_;
  const std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
};

TEST_F(EventLogTest, AMapIsLoggedWithWhatItChanges) {
  ClusterMap map{
      .epoch = 1,
      .servers = {{.incarnation = 1, .up = true}, {.incarnation = 2, .up = true}, {}},
      .shards = {{.primary = 0, .backup = 1}, {.primary = 0, .backup = 1, .filling = true}}};
  give(map);
  EXPECT_EQ(
      written(),
      "map 1: 2 of 3 servers are up; this server leads 0 shards, backs up 1, and is filling 1\n");
  map.epoch = 2;
  give(map);
  map.epoch = 3;
  map.servers[0].up = false;
  map.servers[2].incarnation = 3;
  give(map);
  EXPECT_EQ(written(), "map 3: server 0 is down; server 2 has joined\n");
}

TEST_F(EventLogTest, OnlyALeaseThatIsWantedLapses) {
  log.on_linked(1, "a:1", 0);
  log.on_received(1, Grant{.lease_ns = kSecond}, 0);
  log.on_sent(1, Renew{}, 5 * kSecond);
  log.on_received(1, Grant{.lease_ns = kSecond}, 5 * kSecond);
  EXPECT_EQ(written(), "linked with a:1\n");
  for (const Nanos second : {5, 6, 7}) log.on_sent(1, Renew{}, second * kSecond);
  log.on_received(1, Grant{.lease_ns = kSecond}, 8 * kSecond);
  log.on_closed(1);
  EXPECT_EQ(written(),
            "the lease from a:1 has lapsed\nthe lease from a:1 is back\nlost the link with a:1\n");
}

TEST_F(EventLogTest, AServerNamesTheAgentWhoseLeaseAWriteWaitedOut) {
  for (const LinkId link : {1, 2, 3}) {
    log.on_linked(link, fmt::format("agent {}", link), 0);
    log.on_sent(link, Grant{.lease_ns = kSecond}, 0);
  }
  for (const LinkId link : {1, 2}) log.on_sent(link, Invalidate{}, 0);
  log.on_received(1, Invalidated{}, 0);
  log.on_sent(4, Heartbeat{}, kSecond / 2);
  EXPECT_THAT(written(), testing::Not(testing::HasSubstr("lease")));
  for (const Nanos second : {1, 2}) log.on_sent(4, Heartbeat{}, second * kSecond);
  EXPECT_EQ(written(), "writes waited until the lease of agent 2 lapsed\n");
}

TEST_F(EventLogTest, RefusalsAreCountedAndWrittenOnceASecond) {
  log.on_sent(1, Gap{.reason = Reason::kRetry}, 0);
  EXPECT_FALSE(log.take_news());
  log.on_sent(1, WriteRefused{.reason = Reason::kFull}, 0);
  EXPECT_TRUE(log.take_news());
  EXPECT_EQ(written(), "refused 1 request: the server's memory is full\n");
  for (int i = 0; i < 500; ++i) log.on_sent(1, WriteRefused{.reason = Reason::kFull}, 0);
  EXPECT_EQ(log.flush(1), kSecond);
  EXPECT_EQ(written(kSecond), "refused 500 requests: the server's memory is full\n");
}

TEST_F(EventLogTest, EachCauseOfAnOutageIsLoggedOnce) {
  for (const char* cause : {"reset", "refused", "reset", "refused"}) {
    log.on_unreachable("a:1", cause, 0);
  }
  EXPECT_EQ(written(), "can't reach a:1: reset\ncan't reach a:1: refused\n");
  log.on_linked(1, "a:1", 0);
  log.on_unreachable("a:1", "refused", 0);
  EXPECT_EQ(written(), "linked with a:1\ncan't reach a:1: refused\n");
}

TEST_F(EventLogTest, AStormOfLinesIsCutShortAndCounted) {
  for (int i = 0; i < 100; ++i) log.on_unreachable("a:1", "refused", 0);
  EXPECT_EQ(written(), "can't reach a:1: refused\n");
  for (LinkId link = 1; link <= 100; ++link) log.on_linked(link, "agent 3", 0);
  EXPECT_EQ(std::ranges::count(written(), '\n'), LogTopic::kBurstLines);
  log.on_linked(101, "agent 4", kSecond);
  EXPECT_EQ(written(), "linked with agent 4 (and 68 such lines before it)\n");
}

}  // namespace
}  // namespace ff::net
