#include "net/resolver.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/error.h"

namespace ff::net {

std::optional<SocketAddress> Resolver::find(const std::string& address) {
  if (const std::optional<SocketAddress> numeric = parse_numeric(address)) return numeric;
  const std::lock_guard lock(mutex_);
  const Name& name = refresh(address);
  return name.found.empty() ? std::nullopt : std::optional(name.current);
}

std::vector<SocketAddress> Resolver::find_all(const std::string& address, Nanos deadline) try {
  if (const std::optional<SocketAddress> numeric = parse_numeric(address)) return {*numeric};
  std::unique_lock lock(mutex_);
  Name name = refresh(address);
  lock.unlock();
  if (!name.found.empty()) return std::move(name.found);
  if (name.next.wait_for(std::chrono::nanoseconds(deadline - clock_now())) !=
      std::future_status::ready) {
    fail(FF_UNAVAILABLE, "can't look up '{}': the name server does not answer", address);
  }
  lock.lock();
  take_answer(names_[address]);
  return name.next.get();
} catch (const Error& error) {
  throw Error(FF_UNAVAILABLE, error.what());
}

Resolver::Name& Resolver::refresh(const std::string& address) {
  Name& name = names_[address];
  take_answer(name);
  if (!name.next.valid()) start_look_up(address, name);
  return name;
}

void Resolver::take_answer(Name& name) {
  if (name.next.valid() &&
      name.next.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    const bool was_awaited = name.found.empty();
    try {
      name.found = std::exchange(name.next, {}).get();
    } catch (const Error&) {
      if (was_awaited) throw;
    }
    if (std::ranges::count(name.found, name.current) == 0) name.current = name.found.front();
  }
}

// A look-up can't be interrupted, and must not hold up a daemon's stop.
void Resolver::start_look_up(const std::string& address, Name& name) const {
  std::packaged_task task([look_up = look_up_, address] { return look_up(address); });
  auto result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    name.next = std::move(result);
  } catch (const std::system_error& error) {
    if (name.found.empty()) fail(FF_UNAVAILABLE, "can't look up '{}': {}", address, error.what());
  }
}

void Resolver::failed(const std::string& address, const SocketAddress& tried) {
  const std::lock_guard lock(mutex_);
  const auto entry = names_.find(address);
  if (entry == names_.end() || entry->second.found.empty()) return;
  Name& name = entry->second;
  if (name.current != tried) return;
  const auto following = std::next(std::ranges::find(name.found, tried));
  name.current = following == name.found.end() ? name.found.front() : *following;
}

Resolver& shared_resolver() {
  static Resolver resolver;
  return resolver;
}

}  // namespace ff::net
