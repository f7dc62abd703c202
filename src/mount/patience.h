// Programs take a failed lookup for a missing file, and ignore a failed close. So those wait out an
// outage, for as long as anybody wants their answer.
#pragma once

#include <chrono>
#include <functional>
#include <mutex>

#include "fairfetch/fairfetch.hpp"

namespace ff::mount {

// Throws the errno that the kernel is to get.
[[noreturn]] void refuse(int error);
// An errno says little, so the cause goes to the mount's own output.
void report(std::string_view cause);

bool is_outage(const fairfetch::Error& error);

// While it lasts, this thread's waits end with EINTR once `is_given_up` says so.
class Patience {
 public:
  explicit Patience(std::function<bool()> is_given_up);
  ~Patience();
  Patience(const Patience&) = delete;
  Patience& operator=(const Patience&) = delete;

  // Gives the time at which a wait should ask again, or throws. ThreadSanitizer follows a timed
  // mutex only on the wall clock.
  static std::chrono::system_clock::time_point next_check();
  // Makes a call that only the mount's end may cut short.
  static void insist(const std::function<void()>& call);
  static bool is_insisting();
  // Makes a call that is dropped if it would have to wait for the cluster.
  static void unless_in_outage(const std::function<void()>& call);
  // Whether any request has had to wait for the cluster since this thread's began.
  static bool has_met_outage();
  static void note_outage();
  static void pause_for_outage();
  // Returns after a pause if the error is an outage's, and else throws it.
  static void outwait(const fairfetch::Error& error, bool is_first);
};

// `call` must be safe to repeat.
auto patiently(const auto& call) {
  for (bool is_first = true;; is_first = false) {
    try {
      return call();
    } catch (const fairfetch::Error& error) {
      Patience::outwait(error, is_first);
    }
  }
}

// For a holder that may be waiting out an outage.
class PatientMutex {
 public:
  void lock() {
    bool is_held = mutex_.try_lock();
    while (!is_held) is_held = mutex_.try_lock_until(Patience::next_check());
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::timed_mutex mutex_;
};

}  // namespace ff::mount
