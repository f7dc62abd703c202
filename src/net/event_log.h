// A daemon's log of its links, maps, leases and refusals. It learns them from the messages that
// pass, so the state machines need know nothing of it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "net/log_topic.h"
#include "protocol/machine.h"

namespace ff::net {

class EventLog {
 public:
  // For the daemon with this name, such as "server 2". With none, only warnings are written.
  explicit EventLog(std::string name) : name_(std::move(name)) {}

  // ---- Under the machine's lock. These make no system call. ----

  void on_sent(LinkId link, const Message& message, Nanos now) { watch(link, message, true, now); }
  void on_received(LinkId link, const Message& message, Nanos now) {
    watch(link, message, false, now);
  }
  void on_map(const MapPtr& map) { add({.change = Change::kMap, .map = map}); }
  void on_closed(LinkId link);
  // True once, when flush() has been given something to write.
  bool take_news() { return std::exchange(has_news_, false); }

  // ---- On one other thread. ----

  // `peer` is the address that was dialled, or the name that a caller gave.
  void on_linked(LinkId link, const std::string& peer, Nanos now);
  void on_unreachable(const std::string& address, std::string_view cause, Nanos now);
  void on_denied(const std::string& address, std::string_view cause, Nanos now);
  // Returns when to call it again at the latest.
  Nanos flush(Nanos now);

  // On any thread: the peers of the open links, as of the last flush.
  [[nodiscard]] std::set<std::string> peers();

 private:
  enum class Change : std::uint8_t { kClosed, kLeaseLapsed, kLeaseRegained, kLeaseWaitedOut, kMap };
  struct Event {
    Change change;
    LinkId link = kNoLink;
    MapPtr map;
  };
  struct Lease {
    Nanos until = 0;
    bool is_asked_for = false;
    bool has_lapsed = false;
  };
  struct GivenLease {
    Nanos until = 0;
    bool is_waited_for = false;  // Its holder has said nothing since an invalidation.
  };
  // By reason, and whether this daemon was the one to refuse.
  using Refusals = std::map<std::pair<Reason, bool>, std::uint64_t>;

  void watch(LinkId link, const Message& message, bool is_sent, Nanos now);
  void on_renew(LinkId link, Nanos now);
  void on_grant(LinkId link, const Grant& grant, Nanos now);
  void watch_given_leases(LinkId link, const Message& message, Nanos now);
  void on_refusal(Reason reason, bool is_sent);
  void add(Event event);

  void write(const Event& event, Nanos now);
  void write_map(const MapPtr& map, Nanos now);
  [[nodiscard]] std::string describe(const std::string& peer) const;

  const std::string name_;

  absl::flat_hash_map<LinkId, Lease> leases_;
  absl::flat_hash_map<LinkId, GivenLease> given_leases_;
  bool has_news_ = false;

  std::mutex mutex_;  // For these two.
  std::vector<Event> events_;
  Refusals refusals_;

  std::mutex peers_mutex_;  // To change them, or to read them on another thread.
  absl::flat_hash_map<LinkId, std::string> peers_;
  // By address, the causes that were written since its last link.
  std::map<std::string, std::set<std::string>> unreachable_;
  MapPtr map_;
  Nanos next_refusals_ = 0;
  LogTopic links_made_{spdlog::level::info};
  LogTopic links_lost_{spdlog::level::warn};
  LogTopic denials_{spdlog::level::warn};
  LogTopic lease_changes_{spdlog::level::warn};
  LogTopic maps_{spdlog::level::info};
  LogTopic refused_{spdlog::level::warn};
};

}  // namespace ff::net
