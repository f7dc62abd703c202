// Calls the daemons' admin endpoints.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "base/error.h"
#include "config/config.h"

namespace ff {

using Json = nlohmann::json;

// Whatever listens at an address has not proved that it is this cluster's daemon there, and has
// been sent no call. Anyone can bring that about, so it says nothing of the cluster's other
// daemons.
class Stranger : public Error {
 public:
  explicit Stranger(const std::string& message) : Error(FF_DENIED, message) {}
};

// A change has been sent, and nothing says that it is in force, or that it never will be.
class ChangeInDoubt : public Error {
 public:
  explicit ChangeInDoubt(const std::string& message) : Error(FF_UNAVAILABLE, message) {}

  std::vector<RegionId> regions;  // Those whose names it is known to take, if it takes effect.
};

// Throws what the handler threw, Stranger, or FF_UNAVAILABLE if there is no answer in time. The
// call may then still take effect.
Json admin_call(const std::string& address, const std::string& secret, const std::string& path,
                const Json& request, Nanos timeout_ns);

// How the message of an FF_UNAVAILABLE begins if the change is committed, and not known to be in
// force everywhere.
inline constexpr std::string_view kChangeIsMade = "the change is made";

// The message of an FF_UNAVAILABLE that asks for the change again: see controller/change_order.h.
inline constexpr std::string_view kChangeIsOvertaken = "others keep changing the name first";

// While it lasts, this thread's changes are a program's. No copy is sent once that has ended.
class OnBehalf {
 public:
  explicit OnBehalf(std::function<bool()> has_ended);
  OnBehalf(const OnBehalf&) = delete;
  OnBehalf& operator=(const OnBehalf&) = delete;
  ~OnBehalf();

  static bool has_program_ended();

 private:
  std::function<bool()> has_ended_;
};

// What to say if a repeated change is refused with FF_NOT_FOUND. An earlier copy may have taken
// effect, and what it changed been deleted since.
std::string doubt_after_repeat(std::string_view refusal);

enum class Readiness : std::uint8_t { kSilent, kStarting, kReady };
Readiness probe(const std::string& address, Nanos timeout_ns);

// The version of the wire protocol of the daemon that proves itself there, whatever its release.
// Empty if none does in time.
std::optional<int> running_version(const std::string& address, const std::string& secret,
                                   Nanos timeout_ns);

// How long one control call is waited for. It grows with the cluster's other timeouts, and
// outlasts a controller's wait for a silent server to be suspected and its leases to run out.
inline Nanos call_timeout_ns(const Timing& timing) {
  const Nanos lease_ns = std::max(timing.lease_ns, Timing{}.lease_ns);
  return 2 * lease_ns + std::max(lease_ns, timing.suspect_ns);
}

// Calls whichever controller answers, starting with the last that did. Thread-safe.
class ControllerClient {
 public:
  explicit ControllerClient(const ClusterConfig& config)
      : controllers_(config.controllers),
        secret_(config.secret),
        timeout_ns_(call_timeout_ns(config.timing)) {}

  // Goes round them for a few seconds, or longer while they are only busy, and at least once. So
  // the call must be safe to repeat, however late.
  Json call(const std::string& path, const Json& request) const;
  // Goes round them for this long. With 0, it goes round once.
  Json call(const std::string& path, const Json& request, Nanos patience_ns) const;
  // Like `call`, for one that would do harm if it took effect after its caller had gone on. No
  // controller decides on it once this has returned, or after the deadline. What it takes away has
  // ended on every node by then. `was_repeated` is told whether an earlier copy may have arrived.
  Json change(const std::string& path, const Json& request, Nanos deadline = kNever,
              bool* was_repeated = nullptr) const;
  // A change that takes effect once and gives its true result, however often it is sent. The
  // catalog has said that it had so many `receipts`. See controller/receipts.h. The request may
  // have a "change" and a "since" of its own.
  Json change_once(const std::string& path, Json request, std::uint64_t receipts,
                   Nanos deadline = kNever) const;
  // A change that has failed may have been decided on, and its commit held up. Any other commit
  // voids that one, so this asks for an empty one. Does nothing if no change is in doubt.
  void settle() const;
  void prefer(std::size_t controller) const {
    if (controller < controllers_.size()) preferred_ = controller;
  }

 private:
  // What became of the copies of one call.
  struct Attempts {
    std::map<std::size_t, std::string> causes;  // The latest from each controller.
    bool is_any_sent = false;
  };

  // Only a change has a deadline.
  Json go_round(const std::string& path, const Json& request, Nanos patience_ns,
                std::optional<Nanos> deadline, Attempts& attempts) const;
  // Gives the next timeout.
  Nanos note_wait(Nanos waited_ns) const;

  std::vector<ControllerConfig> controllers_;
  std::string secret_;
  Nanos timeout_ns_;
  mutable std::atomic<std::size_t> preferred_ = 0;
  // How long a controller that has taken a call is waited for. It follows the last calls' times,
  // since one that is given up in a long queue only joins the end of that again.
  mutable std::atomic<Nanos> reply_timeout_ns_ = timeout_ns_;
  mutable std::atomic<bool> is_in_doubt_ = false;
};

}  // namespace ff
