// Admin calls, also when someone without the secret has bound a stopped daemon's port.
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "admin/admin_server.h"
#include "admin/crypto.h"
#include "admin/http.h"
#include "cluster/local_config.h"
#include "cluster/operator_client.h"
#include "config/address.h"
#include "fails.h"

namespace ff {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr Nanos kCallTimeout = 20 * kSecond;
constexpr const char* kCredential = "the tenant's credential";

httplib::Client client_of(const std::string& address) {
  return httplib::Client("127.0.0.1", Address::parse(address).port);
}

class EchoDaemon {
 public:
  explicit EchoDaemon(const std::string& address) : server_({address, "secret", "test"}) {
    server_.handle("/echo", [this](const Json& request) {
      ++calls;
      return request;
    });
    server_.handle("/fail", [](const Json&) -> Json { fail(FF_FULL, "no room"); });
    server_.handle("/status", [](const Json&) { return Json{{"problems", Json::array()}}; });
    server_.start([] { return true; }, [] { return Json{{"reads_total", 3}}; });
  }

  std::atomic<int> calls = 0;

 private:
  AdminServer server_;
};

// A listener with no secret, which keeps the calls that it gets.
class Squatter {
 public:
  struct Call {
    httplib::Headers headers;
    std::string body;
  };
  using Prover = std::function<std::string(const std::string& nonce)>;

  // Answers each call with the call itself.
  Squatter(const std::string& address, Prover prove) {
    server_.Get("/challenge", [prove = std::move(prove)](const httplib::Request& request,
                                                         httplib::Response& response) {
      response.set_content(prove(request.get_header_value(kNonceHeader)), kBinary);
    });
    server_.Post(".*", [this](const httplib::Request& request, httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      calls_.push_back({{{kNonceHeader, request.get_header_value(kNonceHeader)}}, request.body});
      response.set_content(request.body, kBinary);
    });
    server_.set_socket_options([](int fd) {
      const int on = 1;
      setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    if (!server_.bind_to_port("127.0.0.1", Address::parse(address).port)) {
      fail(FF_UNAVAILABLE, "can't listen on {}", address);
    }
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~Squatter() {
    server_.stop();
    thread_.join();
  }
  Squatter(const Squatter&) = delete;
  Squatter& operator=(const Squatter&) = delete;

  std::vector<Call> calls() {
    const std::lock_guard lock(mutex_);
    return calls_;
  }

 private:
  httplib::Server server_;
  std::mutex mutex_;
  std::vector<Call> calls_;
  std::thread thread_;
};

std::string proof_of(const std::string& address, const std::string& nonce) {
  return client_of(address).Get("/challenge", {{kNonceHeader, nonce}})->body;
}

std::string challenge_of(const std::string& address) {
  const std::string proof =
      decrypt("secret", proof_context("1"), proof_of(address, "1")).value_or("");
  return proof.substr(address.size() + 1);
}

class AdminTest : public testing::Test {
 protected:
  static Json echo(const std::string& to) {
    return admin_call(to, "secret", "/echo", kCredential, kCallTimeout);
  }

  PortReservations ports;
  const std::string address = ports.reserve();
  const std::string stopped = ports.reserve();
  EchoDaemon daemon{address};
};

TEST_F(AdminTest, CallsCarryAnyBytesAndErrors) {
  const Json request{{"name", std::string("\xff\0x", 3)}};
  EXPECT_EQ(admin_call(address, "secret", "/echo", request, kCallTimeout), request);
  EXPECT_THAT([&] { admin_call(address, "secret", "/fail", {}, kCallTimeout); },
              Fails(FF_FULL, "no room"));
  EXPECT_THAT(
      [&] {
        admin_call(address, "secret", "/echo", std::string(kMaxRequestBytes, 'x'), kCallTimeout);
      },
      Fails(FF_LIMIT, "too large"));
  EXPECT_THAT([&] { AdminServer({address}); }, Fails(FF_UNAVAILABLE, "in use"));
}

TEST_F(AdminTest, AWrongSecretOrASecondCopyOfARequestRunsNothing) {
  EXPECT_THAT([&] { admin_call(address, "other", "/echo", {}, kCallTimeout); },
              Fails(FF_DENIED, "secret"));
  httplib::Client client = client_of(address);
  std::string text;
  Json::to_msgpack(kCredential, text);
  // A challenge would not last for every byte's turn.
  for (std::size_t at = 0, size = 1; at < size; ++at) {
    SCOPED_TRACE(at);
    const std::string nonce = challenge_of(address) + "-1";
    const httplib::Headers headers{{kNonceHeader, nonce}};
    const std::string body = encrypt("secret", request_context(address, "/echo", nonce), text);
    size = body.size();
    std::string altered = body;
    altered[at] ^= 1;
    EXPECT_EQ(client.Post("/echo", headers, altered, kBinary)->status, 401);
    EXPECT_EQ(client.Post("/echo", headers, body.substr(0, at), kBinary)->status, 401);
    EXPECT_EQ(client.Post("/fail", headers, body, kBinary)->status, 401);
    const httplib::Result reply = client.Post("/echo", headers, body, kBinary);
    EXPECT_EQ(reply->status, 200);
    EXPECT_THAT(reply->body, Not(HasSubstr(kCredential)));
    EXPECT_EQ(client.Post("/echo", headers, body, kBinary)->status, 408);
    ASSERT_EQ(daemon.calls, at + 1);
  }
  EXPECT_THAT(client.Get("/metrics")->body, HasSubstr("fairfetch_test_reads_total 3\n"));
}

TEST_F(AdminTest, AListenerThatPassesOnAnotherDaemonsProofGetsNoCall) {
  Squatter squatter(stopped, [&](const std::string& nonce) { return proof_of(address, nonce); });
  EXPECT_THAT([&] { echo(stopped); }, Fails(FF_DENIED, "answered as " + address));
  EXPECT_TRUE(squatter.calls().empty());
}

TEST_F(AdminTest, AProofThatWasKeptFromBeforeTheStopGetsNoCall) {
  std::optional<EchoDaemon> earlier(stopped);
  const std::string kept = proof_of(stopped, random_token());
  earlier.reset();
  Squatter squatter(stopped, [&](const std::string&) { return std::string(kept); });
  EXPECT_THAT([&] { echo(stopped); }, Fails(FF_DENIED, "secret"));
  EXPECT_TRUE(squatter.calls().empty());
}

// As when the port changes hands just after the daemon's proof.
TEST_F(AdminTest, ACallThatGoesAstrayAfterTheProofIsOfNoUse) {
  const std::string challenge = challenge_of(address);
  std::optional<Squatter> squatter;
  squatter.emplace(stopped, [&](const std::string& nonce) {
    return encrypt("secret", proof_context(nonce), stopped + "\n" + challenge);
  });
  EXPECT_THAT([&] { echo(stopped); }, Fails(FF_UNAVAILABLE, "not a daemon of this cluster"));
  const Squatter::Call call = squatter->calls().at(0);
  squatter.reset();
  EXPECT_THAT(call.body, Not(HasSubstr(kCredential)));

  const EchoDaemon successor(stopped);
  EXPECT_EQ(client_of(address).Post("/echo", call.headers, call.body, kBinary)->status, 401);
  EXPECT_EQ(client_of(stopped).Post("/echo", call.headers, call.body, kBinary)->status, 408);
  EXPECT_EQ(daemon.calls + successor.calls, 0);
}

TEST_F(AdminTest, AStrangerAtOneControllersPortDoesNotHideTheOthers) {
  const Squatter squatter(stopped, [](const std::string&) { return "no"; });
  ClusterConfig config;
  config.secret = "secret";
  config.controllers = {{.admin = stopped}, {.admin = address}};
  EXPECT_EQ(ControllerClient(config).call("/echo", kCredential), kCredential);
  EXPECT_TRUE(OperatorClient(config).status().at("problems").empty());

  config.secret = "other";
  EXPECT_THAT([&] { ControllerClient(config).call("/echo", {}); }, Fails(FF_DENIED, "secret"));
  EXPECT_THAT([&] { (void)OperatorClient(config).status(); }, Fails(FF_DENIED, "secret"));
}

TEST_F(AdminTest, AControllerOfAnEarlierReleaseGetsNoCallToTheCatalog) {
  Squatter earlier(stopped, [&](const std::string& nonce) {
    return encrypt("secret", proof_context(nonce), stopped + "\n1f-100");
  });
  ClusterConfig config;
  config.secret = "secret";
  config.controllers = {{.admin = stopped}, {.admin = address}};
  EXPECT_EQ(ControllerClient(config).call("/echo", kCredential), kCredential);
  EXPECT_THAT(earlier.calls(), testing::IsEmpty());
}

}  // namespace
}  // namespace ff
