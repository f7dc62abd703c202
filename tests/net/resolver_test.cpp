#include "net/resolver.h"

#include "admin/wait_until.h"
#include "base/error.h"
#include "fails.h"

namespace ff::net {
namespace {

SocketAddress found(Resolver& resolver, const std::string& address) {
  std::optional<SocketAddress> result;
  EXPECT_TRUE(
      wait_until(60 * kSecond, [&] { return (result = resolver.find(address)).has_value(); }));
  return result.value_or(SocketAddress{});
}

TEST(Resolver, ASilentNameServerHoldsUpOnlyItsOwnName) {
  std::promise<void> answer;
  Resolver resolver([answered = answer.get_future().share()](const std::string& address) {
    if (address == "silent:1") answered.wait();
    return resolve("127.0.0.2:1");
  });
  EXPECT_EQ(resolver.find("silent:1"), std::nullopt);
  EXPECT_EQ(resolver.find("127.0.0.1:1"), resolve("127.0.0.1:1").front());
  EXPECT_EQ(found(resolver, "other:1"), resolve("127.0.0.2:1").front());
  answer.set_value();
  EXPECT_EQ(found(resolver, "silent:1"), resolve("127.0.0.2:1").front());
}

TEST(Resolver, ANameKeepsItsAddressWhileLookUpsFailAndThenFollowsAMove) {
  const auto look_ups = std::make_shared<std::atomic<int>>(0);
  Resolver resolver([look_ups](const std::string& /*address*/) {
    const int number = ++*look_ups;
    if (number != 2 && number < 5) fail(FF_INVALID, "no such name");
    return resolve(number == 2 ? "127.0.0.2:1" : "127.0.0.3:1");
  });
  EXPECT_THAT([&] { found(resolver, "name:1"); }, Fails(FF_INVALID, "no such name"));
  EXPECT_EQ(found(resolver, "name:1"), resolve("127.0.0.2:1").front());
  EXPECT_TRUE(wait_until(60 * kSecond, [&] {
    const std::optional<SocketAddress> address = resolver.find("name:1");
    EXPECT_TRUE(address.has_value());
    return address == resolve("127.0.0.3:1").front();
  }));
}

TEST(Resolver, ANamesAddressesAreTriedInTurn) {
  const std::vector both{resolve("127.0.0.2:1").front(), resolve("127.0.0.3:1").front()};
  Resolver resolver([both](const std::string& /*address*/) { return std::vector(both); });
  EXPECT_EQ(found(resolver, "name:1"), both[0]);
  for (int lane = 0; lane < 2; ++lane) resolver.failed("name:1", both[0]);
  EXPECT_EQ(found(resolver, "name:1"), both[1]);
  resolver.failed("name:1", both[1]);
  EXPECT_EQ(found(resolver, "name:1"), both[0]);
}

}  // namespace
}  // namespace ff::net
