// Calls to hosts that are known by name, while the name server says nothing.
#include <dlfcn.h>
#include <netdb.h>

#include <future>

#include "admin/admin_client.h"
#include "control/deployment_fixture.h"
#include "net/socket.h"

namespace {

std::atomic<bool> is_silent = false;

}  // namespace

// Takes the C library's place in this program, and answers for names in ".invalid" itself.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  static const auto real =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const bool may_ask = hints == nullptr || (hints->ai_flags & AI_NUMERICHOST) == 0;
  if (may_ask && name != nullptr && std::string_view(name).ends_with(".invalid")) {
    is_silent.wait(true);
    name = "127.0.0.1";
  }
  return real(name, service, hints, found);
}

namespace ff {
namespace {

void set_silent(bool silent) {
  is_silent = silent;
  is_silent.notify_all();
}

class SilentNameServer : public testing::Test {
 protected:
  static void expect_to_end_in_silence(const std::function<void()>& call) {
    set_silent(true);
    const std::future<void> ended = std::async(std::launch::async, call);
    EXPECT_EQ(ended.wait_for(std::chrono::nanoseconds(kPatience)), std::future_status::ready);
    set_silent(false);
  }
  void call_etcd() const {
    ClusterConfig config;
    config.etcd = {"http://" + named};
    EtcdClient(config).call("kv/range", Json::object());
  }

  const FileDescriptor listener = net::listen_on("127.0.0.1:0");
  const std::string bound = net::local_address(listener.get());
  const std::string named = "host.invalid" + bound.substr(bound.find(':'));
};

TIMED_SUITE(SilentNameServer);

TEST_F(SilentNameServer, HoldsNoAdminCallPastItsTimeout) {
  const auto call = [&] { std::ignore = admin_call(named, "secret", "/", {}, kSecond / 10); };
  expect_to_end_in_silence([&] { EXPECT_THAT(call, Fails(FF_UNAVAILABLE, "name server")); });
}

TEST_F(SilentNameServer, HoldsNoCallToEtcdPastItsTimeout) {
  expect_to_end_in_silence(
      [&] { EXPECT_THAT([&] { call_etcd(); }, Fails(FF_UNAVAILABLE, "name server")); });
}

TEST_F(SilentNameServer, IsNotNeededForAHostThatHasBeenFound) {
  const auto connects = [&] {
    EXPECT_THAT([&] { call_etcd(); }, Fails(FF_UNAVAILABLE, "etcd at"));
    return net::accept_from(listener.get()).get() >= 0;
  };
  ASSERT_TRUE(wait_until(kPatience, connects));
  expect_to_end_in_silence([&] { EXPECT_TRUE(connects()); });
}

}  // namespace
}  // namespace ff
