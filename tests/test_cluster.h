// A local cluster whose timers follow from the test's mark (timed.h).
#pragma once

#include "cluster/local_cluster.h"
#include "timed.h"

namespace ff {

// Leases last 25 s, and a server may be silent for 15 s. tests/python/harness.py has the same.
inline constexpr Nanos kPatientSlowdown = 50;

// In a timed test it has the options' timers. In any other it is patient, and fails the test if a
// daemon is stopped or paused, since the failover that the test is about might never happen.
class TestCluster : public LocalCluster {
 public:
  explicit TestCluster(const LocalOptions& options) : LocalCluster(with_timers(options)) {}

  // NOLINTBEGIN(bugprone-derived-method-shadowing-base-method)
  void signal(Role role, std::size_t id, int signal_number) {
    expect_timed();
    LocalCluster::signal(role, id, signal_number);
  }
  void kill(Role role, std::size_t id) {
    expect_timed();
    LocalCluster::kill(role, id);
  }
  void stop(Role role, std::size_t id) {
    expect_timed();
    LocalCluster::stop(role, id);
  }
  void down() {
    expect_timed();
    LocalCluster::down();
  }
  // NOLINTEND(bugprone-derived-method-shadowing-base-method)

 private:
  static LocalOptions with_timers(LocalOptions options) {
    if (is_timed()) return options;
    if (options.slowdown != 1) expect_timed();
    options.slowdown = kPatientSlowdown;
    return options;
  }
  static void expect_timed() {
    EXPECT_TRUE(is_timed()) << "a test that makes a fault or sets timers must be a TIMED_TEST_F";
  }
};

}  // namespace ff
