// Gives the addresses of peers without being held up by a name server.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>

#include "net/socket.h"

namespace ff::net {

// Thread-safe.
class Resolver {
 public:
  using LookUp = std::function<std::vector<SocketAddress>(const std::string& address)>;

  // `look_up` runs on threads that may outlive the resolver, one at a time for each name.
  explicit Resolver(LookUp look_up = resolve) : look_up_(std::move(look_up)) {}

  // Where to dial, or nothing while a name's first look-up is under way. Throws if that fails. A
  // name that has been found is given at once, and looked up again for the next call.
  std::optional<SocketAddress> find(const std::string& address);
  // All of them, in the same way, but it waits for a first look-up until the deadline. Throws
  // FF_UNAVAILABLE if that fails or takes longer.
  std::vector<SocketAddress> find_all(const std::string& address, Nanos deadline);
  // The name's next address is given from now on.
  void failed(const std::string& address, const SocketAddress& tried);

 private:
  struct Name {
    std::vector<SocketAddress> found;
    SocketAddress current;  // One of those.
    std::shared_future<std::vector<SocketAddress>> next;
  };

  Name& refresh(const std::string& address);
  static void take_answer(Name& name);
  void start_look_up(const std::string& address, Name& name) const;

  const LookUp look_up_;
  std::mutex mutex_;
  std::map<std::string, Name> names_;
};

// For callers that come and go, so that a name has one look-up at a time in this process.
Resolver& shared_resolver();

}  // namespace ff::net
