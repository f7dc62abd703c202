// Gives the addresses of peers without ever waiting for a name server.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <optional>

#include "runtime/net/socket.h"

namespace ff::net {

// For one thread.
class Resolver {
 public:
  using LookUp = std::function<std::vector<SocketAddress>(const std::string& address)>;

  // `look_up` runs on threads that may outlive the resolver, one at a time for each name.
  explicit Resolver(LookUp look_up = resolve) : look_up_(std::move(look_up)) {}

  // Where to dial, or nothing while a name's first look-up is under way. Throws if that fails. A
  // name that has been found is given at once, and looked up again for the next call.
  std::optional<SocketAddress> find(const std::string& address);
  // The name's next address is given from now on.
  void failed(const std::string& address, const SocketAddress& tried);

 private:
  struct Name {
    std::vector<SocketAddress> found;
    SocketAddress current;  // One of those.
    std::future<std::vector<SocketAddress>> next;
  };

  void start_look_up(const std::string& address, Name& name) const;

  const LookUp look_up_;
  std::map<std::string, Name> names_;
};

}  // namespace ff::net
