#include "net/event_log.h"

#include <fmt/core.h>

#include "net/map_changes.h"

namespace ff::net {
namespace {

// In case the log's reader has stopped.
constexpr std::size_t kMaxEvents = 16384;

// Empty for a refusal that is part of normal work.
std::string_view cause_of(Reason reason) {
  switch (reason) {
    case Reason::kDeleted:
      return "the region is deleted";
    case Reason::kLost:
      return "every copy of the block was lost";
    case Reason::kFull:
      return "the server's memory is full";
    case Reason::kCorrupt:
      return "the block fails its checksum";
    default:
      return {};
  }
}

}  // namespace

void EventLog::watch(LinkId link, const Message& message, bool is_sent, Nanos now) {
  if (const auto* read = std::get_if<Gap>(&message)) {
    on_refusal(read->reason, is_sent);
  } else if (const auto* write = std::get_if<WriteRefused>(&message)) {
    on_refusal(write->reason, is_sent);
  } else if (is_sent) {
    if (std::holds_alternative<Renew>(message)) on_renew(link, now);
    watch_given_leases(link, message, now);
  } else if (std::holds_alternative<Invalidated>(message)) {
    given_leases_[link].is_waited_for = false;
  } else if (const auto* grant = std::get_if<Grant>(&message)) {
    on_grant(link, *grant, now);
  }
}

// A lease that runs out with no request for it was no longer needed.
void EventLog::on_renew(LinkId link, Nanos now) {
  Lease& lease = leases_[link];
  if (!std::exchange(lease.is_asked_for, true) || lease.until == 0 || lease.until > now) return;
  if (!std::exchange(lease.has_lapsed, true)) add({Change::kLeaseLapsed, link});
}

void EventLog::on_grant(LinkId link, const Grant& grant, Nanos now) {
  if (grant.lease_ns == 0) return;
  if (std::exchange(leases_[link], {now + grant.lease_ns}).has_lapsed) {
    add({Change::kLeaseRegained, link});
  }
}

void EventLog::watch_given_leases(LinkId link, const Message& message, Nanos now) {
  if (const auto* grant = std::get_if<Grant>(&message)) {
    if (grant->lease_ns != 0) given_leases_[link] = {now + grant->lease_ns};
  } else if (std::holds_alternative<Invalidate>(message)) {
    GivenLease& lease = given_leases_[link];
    lease.is_waited_for |= lease.until > now;
  } else if (std::holds_alternative<Heartbeat>(message)) {
    for (auto& [holder, lease] : given_leases_) {
      if (lease.until <= now && std::exchange(lease.is_waited_for, false)) {
        add({Change::kLeaseWaitedOut, holder});
      }
    }
  }
}

void EventLog::on_refusal(Reason reason, bool is_sent) {
  if (name_.empty() || cause_of(reason).empty()) return;
  const std::lock_guard lock(mutex_);
  has_news_ |= refusals_.empty();
  ++refusals_[{reason, is_sent}];
}

void EventLog::on_closed(LinkId link) {
  leases_.erase(link);
  given_leases_.erase(link);
  add({Change::kClosed, link});
}

void EventLog::add(Event event) {
  if (name_.empty()) return;
  const std::lock_guard lock(mutex_);
  has_news_ |= events_.empty();
  if (events_.size() < kMaxEvents) events_.push_back(std::move(event));
}

void EventLog::on_linked(LinkId link, const std::string& peer, Nanos now) {
  if (name_.empty()) return;
  {
    const std::lock_guard lock(peers_mutex_);
    peers_[link] = peer;
  }
  unreachable_.erase(peer);
  links_made_.write("linked with " + describe(peer), now);
}

std::set<std::string> EventLog::peers() {
  const std::lock_guard lock(peers_mutex_);
  std::set<std::string> names;
  for (const auto& [link, peer] : peers_) names.insert(peer);
  return names;
}

void EventLog::on_unreachable(const std::string& address, std::string_view cause, Nanos now) {
  if (name_.empty() || !unreachable_[address].emplace(cause).second) return;
  links_lost_.write(fmt::format("can't reach {}: {}", describe(address), cause), now);
}

void EventLog::on_denied(const std::string& address, std::string_view cause, Nanos now) {
  const std::string peer = address.empty() ? "a caller" : describe(address);
  denials_.write(fmt::format("no link with {}: {}", peer, cause), now);
}

Nanos EventLog::flush(Nanos now) {
  std::unique_lock lock(mutex_);
  const std::vector<Event> events = std::exchange(events_, {});
  const Refusals refusals = now >= next_refusals_ ? std::exchange(refusals_, {}) : Refusals{};
  const Nanos next = refusals_.empty() ? kNever : next_refusals_;
  lock.unlock();
  for (const Event& event : events) write(event, now);
  for (const auto& [kind, count] : refusals) {
    refused_.write(fmt::format("{} {} request{}: {}", kind.second ? "refused" : "servers refused",
                               count, count == 1 ? "" : "s", cause_of(kind.first)),
                   now);
    next_refusals_ = now + kSecond;
  }
  return next;
}

void EventLog::write(const Event& event, Nanos now) {
  if (event.change == Change::kMap) return write_map(event.map, now);
  const auto found = peers_.find(event.link);
  if (found == peers_.end()) return;  // It was never made.
  const std::string peer = describe(found->second);
  if (event.change == Change::kClosed) {
    links_lost_.write("lost the link with " + peer, now);
    const std::lock_guard lock(peers_mutex_);
    peers_.erase(found);
  } else if (event.change == Change::kLeaseWaitedOut) {
    lease_changes_.write(fmt::format("writes waited until the lease of {} lapsed", peer), now);
  } else {
    const bool has_lapsed = event.change == Change::kLeaseLapsed;
    lease_changes_.write(
        fmt::format("the lease from {} {}", peer, has_lapsed ? "has lapsed" : "is back"), now);
  }
}

void EventLog::write_map(const MapPtr& map, Nanos now) {
  const std::string changes = describe_changes(map_ ? *map_ : ClusterMap{}, *map, name_);
  if (!changes.empty()) maps_.write(fmt::format("map {}: {}", map->epoch, changes), now);
  map_ = map;
}

std::string EventLog::describe(const std::string& peer) const {
  for (std::size_t id = 0; map_ && id < map_->servers.size(); ++id) {
    if (map_->servers[id].address == peer) return fmt::format("server {} at {}", id, peer);
  }
  return peer;
}

}  // namespace ff::net
