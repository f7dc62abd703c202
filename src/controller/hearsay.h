// What the other controllers hear. A server that one of them hears is not taken for dead, since the
// fault then lies on this controller's own path to it.
#pragma once

#include <map>

#include "controller/controller.h"

namespace ff {

class Hearsay {
 public:
  Hearsay(Network& network, const ControllerOptions& options);

  // ---- What this controller hears ----

  void heard(std::uint64_t incarnation, LinkId link, Nanos now) { own_[link] = {incarnation, now}; }
  // True if the others should be told at once, so that they don't hold up a failover.
  bool on_closed(LinkId link);
  // Tells them every heartbeat.
  void tell_others(std::uint64_t cluster_id, Nanos now);

  // ---- What they hear ----

  void on_hearing(LinkId link, const Hearing& hearing, Nanos now) {
    reports_[link] = {hearing.incarnations, now};
  }
  [[nodiscard]] bool is_heard_elsewhere(std::uint64_t incarnation, Nanos now) const;

 private:
  template <typename T>
  struct Dated {
    T value{};
    Nanos at = 0;
  };

  // A heartbeat and then the report of it together last no longer than a silence may.
  [[nodiscard]] bool is_fresh(Nanos at, Nanos now) const {
    return now - at < timing_.suspect_ns / 2;
  }

  Network& network_;
  Timing timing_;
  std::map<std::string, LinkId> others_;
  std::map<LinkId, Dated<std::uint64_t>> own_;
  std::map<LinkId, Dated<std::vector<std::uint64_t>>> reports_;
  Nanos next_report_ = 0;
};

}  // namespace ff
