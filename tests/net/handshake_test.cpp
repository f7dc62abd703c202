#include "net/handshake.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "config/address.h"
#include "net/peer.h"

namespace ff::net {
namespace {

constexpr const char* kSecret = "secret";

Hello hello_for(std::string_view address) {
  return make_hello(random_nonce(), Lane::kDemand, "agent 7", address);
}

TEST(Handshake, AProofHoldsOnlyForItsCallerAndTheAddressThatItDialled) {
  const Greeting greeting = make_greeting(kSecond);
  const Hello hello = answer_greeting(kSecret, greeting, hello_for("a:1"), 0).value_or(Hello{});
  EXPECT_EQ(caller_of(hello), "agent 7");
  EXPECT_NO_THROW(
      check_proof(kSecret, greeting, hello, answer_hello(kSecret, "a:1", greeting, hello)));
  EXPECT_THROW(answer_hello(kSecret, "b:1", greeting, hello), Error);

  Hello redirected = hello;
  redirected.callee = hello_for("b:1").callee;
  EXPECT_THROW(answer_hello(kSecret, "b:1", greeting, redirected), Error);
  Hello renamed = hello;
  renamed.caller[6] = '8';
  EXPECT_THROW(answer_hello(kSecret, "a:1", greeting, renamed), Error);
}

TEST(Handshake, ACallFromBeforeADaemonListenedProvesNothingToIt) {
  const Greeting greeting = make_greeting(kMillisecond);
  EXPECT_FALSE(answer_greeting(kSecret, greeting, hello_for("a:1"), 2 * kMillisecond));

  Greeting aged = greeting;
  aged.listened_us = 1'000'000;
  const auto hello = answer_greeting(kSecret, aged, hello_for("a:1"), 2 * kMillisecond);
  ASSERT_TRUE(hello);
  EXPECT_THROW(answer_hello(kSecret, "a:1", greeting, hello.value_or(Hello{})), Error);
}

TEST(Handshake, ADaemonTakesCallsToItsAdvertisedAddressAlone) {
  constexpr CpuOptions kQuiet{.bulk_threads = 0, .spin = false};
  const std::string number = free_address();
  const std::uint16_t port = Address::parse(number).port;
  const std::string name = fmt::format("localhost:{}", port);
  const std::string alias = fmt::format("127.0.0.2:{}", port);
  const std::string wildcard = fmt::format("0.0.0.0:{}", port);
  for (const auto& [listen, address] : {std::pair(name, name), std::pair(wildcard, alias)}) {
    Peer server({.listen = listen, .address = address, .secret = kSecret, .cpu = kQuiet});
    Peer client({.secret = kSecret, .cpu = kQuiet});
    const auto call = [&](const std::string& to) {
      client.locked([&] { client.host->send(client.host->connect(to), Lane::kDemand, Renew{}); });
    };
    call(number);
    EXPECT_TRUE(client.eventually([&] { return !client.closed.empty(); }));
    EXPECT_TRUE(server.locked([&] { return server.received.empty(); }));
    call(address);
    EXPECT_TRUE(server.eventually([&] { return !server.received.empty(); })) << address;
  }
}

}  // namespace
}  // namespace ff::net
