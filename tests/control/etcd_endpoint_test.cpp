// How controllers reach etcd, and what they say of one that is set up otherwise than they need.
#include <nlohmann/json.hpp>

#include "admin/http_server.h"
#include "cluster/ports.h"
#include "config/address.h"
#include "controller_daemon/etcd_client.h"
#include "fails.h"

namespace ff {
namespace {

class EtcdEndpointTest : public testing::Test {
 protected:
  // Of a call to a server that gives this reply.
  nlohmann::json call(const HttpReply& reply, const std::string& host = "127.0.0.1") {
    const std::string address = ports.reserve();
    HttpServer server(address);
    server.start({[](const HttpRequest&) { return kMaxRequestBytes; },
                  [&](const HttpRequest&) { return HttpServer::Answer{reply}; }},
                 1);
    ClusterConfig config;
    config.timing.suspect_ns = 60 * kSecond;
    config.etcd = {"http://" + Address{host, Address::parse(address).port}.text()};
    return EtcdClient(config).call("kv/range", {});
  }

  PortReservations ports;
};

TEST_F(EtcdEndpointTest, AnIpv6AddressMayHaveLetters) {
  EXPECT_EQ(call({200, R"({"count": "1"})"}, "::ffff:7f00:1")["count"], "1");
}

TEST_F(EtcdEndpointTest, AMissingGatewayIsNamed) {
  EXPECT_THAT(
      [&] {
        call({404, "404 page not found\n"});
      },
      Fails(FF_UNAVAILABLE, "enable-grpc-gateway"));
}

TEST_F(EtcdEndpointTest, AWantOfUsersIsNamed) {
  for (const char* body :
       {R"({"error":"etcdserver: user name is empty","code":3})",
        "CommonName of client sending a request against gateway will be ignored and not used as "
        "expected\n"}) {
    EXPECT_THAT([&] { call({400, body}); }, Fails(FF_UNAVAILABLE, "without users and roles"));
  }
}

}  // namespace
}  // namespace ff
