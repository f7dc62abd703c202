// A server is known by its incarnation, whoever has its address now.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "admin/admin_server.h"
#include "admin/wait_until.h"
#include "net/knock.h"
#include "net/peer.h"
#include "timed.h"

namespace ff {
namespace {

constexpr const char* kSecret = "secret";

class Incarnations : public testing::Test {
 protected:
  const std::string address_ = free_address();
  const HostOptions dialler_{.secret = kSecret, .cpu = {.bulk_threads = 0, .spin = false}};
  const HostOptions server_{
      .listen = address_, .incarnation = 7, .secret = kSecret, .cpu = dialler_.cpu};
};

TIMED_SUITE(Incarnations);

TEST_F(Incarnations, AServerHearsNobodyWhoWantsAnother) {
  Peer server(server_);
  Peer client(dialler_);
  const auto call = [&](std::uint64_t incarnation) {
    client.locked([&] {
      const LinkId link = client.host->connect_to({incarnation, address_});
      client.host->send(link, Lane::kDemand, Renew{incarnation});
    });
  };
  call(6);
  ASSERT_TRUE(client.eventually([&] { return !client.closed.empty(); }));
  call(7);
  ASSERT_TRUE(server.eventually([&] { return !server.received.empty(); }));
  EXPECT_EQ(server.locked([&] { return std::get<Renew>(server.received[0].message).id; }), 7);
}

// One that is slow to answer may be taken for paused, and is asked again.
TEST_F(Incarnations, AKnockFindsOnlyTheOneThatIsWanted) {
  const auto is_ruled_out = [&](std::uint64_t incarnation) {
    return wait_until(60 * kSecond, [&] {
      return !net::may_be_running({incarnation, address_}, kSecret);
    });
  };
  EXPECT_TRUE(is_ruled_out(7));
  {
    const Peer server(server_);
    EXPECT_TRUE(net::may_be_running({7, address_}, kSecret));
    EXPECT_TRUE(is_ruled_out(6));
  }
  AdminServer web({address_, kSecret, "agent"});
  web.start([] { return true; }, [] { return Json(); });
  EXPECT_TRUE(is_ruled_out(7));
}

TEST_F(Incarnations, AKnockWithoutADescriptorRulesNobodyOut) {
#if defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "UBSan needs descriptors of its own to check an exception's type";
#endif
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit none{0, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const bool may_be_running = net::may_be_running({7, address_}, kSecret);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &before), 0);
  EXPECT_TRUE(may_be_running);
}

}  // namespace
}  // namespace ff
