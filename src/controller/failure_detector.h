// Says which servers to take for dead. A wrong guess costs time, never data, so it errs towards
// patience whenever the fault may be this controller's own.
#pragma once

#include <span>
#include <vector>

#include "protocol/machine.h"

namespace ff {

class FailureDetector {
 public:
  explicit FailureDetector(const Timing& timing) : timing_(timing), watches_(kMaxServers) {}

  // Call it before anything else, and at least once a heartbeat. Time in which the controller was
  // not running counts against nobody.
  void tick(Nanos now);

  void heard(ServerId server);
  // An agent holds these servers' leases.
  void heard_of(std::span<const ServerId> servers);
  void link_closed(ServerId server);
  // The map has newly marked the server up.
  void vouched_for(ServerId server);

  // Since it was last heard, without the time in which this controller did not run.
  [[nodiscard]] Nanos silence_ns(ServerId server) const {
    return awake_ns_ - watches_[server].since;
  }
  // A clock that stands still while this controller does not run.
  [[nodiscard]] Nanos awake_ns() const { return awake_ns_; }
  // When its last pause ended, by the caller's clock. 0 if there was none.
  [[nodiscard]] Nanos woke_at() const { return woke_at_; }
  [[nodiscard]] bool is_heard(ServerId server) const;
  // Most servers are late, and there are signs that the fault is not theirs.
  [[nodiscard]] bool is_hard_of_hearing() const { return is_hard_of_hearing_; }
  // The servers that are up in the map, and should not be. Call it at least once a heartbeat.
  [[nodiscard]] std::vector<ServerId> suspects(const std::vector<ServerEntry>& servers);

  // How long a server whose link has closed has to make another.
  [[nodiscard]] Nanos reconnect_ns() const { return 2 * timing_.retry_ns; }

 private:
  struct Watch {
    Nanos since = 0;  // Silence is counted from here.
    Nanos closed = kNever;
    // Other controllers hear it, or may, and this one has not.
    bool unheard = true;
    int overruled = 0;   // Times in a row that they have marked it up without this one hearing it.
    Nanos heard_of = 0;  // When an agent last showed that it lives in spite of this silence.
  };

  // How late its heartbeats have lately been, at worst.
  [[nodiscard]] Nanos lapse_ns(ServerId server) const;
  [[nodiscard]] Nanos patience_ns(const std::vector<ServerEntry>& servers) const;
  [[nodiscard]] bool is_in_doubt() const { return awake_ns_ < doubt_until_; }
  [[nodiscard]] bool misses_live_servers(const std::vector<ServerEntry>& servers) const;
  void check_own_hearing(const std::vector<ServerEntry>& servers);
  [[nodiscard]] bool is_silent(const Watch& watch, Nanos limit_ns) const;

  Timing timing_;
  std::vector<Watch> watches_;
  std::vector<Nanos> lapses_end_at_ = std::vector<Nanos>(kMaxServers);
  Nanos last_tick_ = kNever;
  Nanos woke_at_ = 0;
  Nanos awake_ns_ = 0;   // The clock of every other time: it stands still during a pause.
  Nanos woke_ = 0;       // When the last pause ended.
  Nanos last_deaf_ = 0;  // When it last heard no server at all, or was hard of hearing.
  Nanos doubt_since_ = kNever;
  Nanos doubt_until_ = 0;
  bool is_hard_of_hearing_ = false;
};

}  // namespace ff
