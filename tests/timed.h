// Marks the tests that are about faults or time. Their clusters have real timers, and CTest labels
// them `timed`, so that `./dev test` runs them with nothing heavy beside them. Any other test must
// pass however long it waits for a core. Its cluster has leases of 25 s and waits 15 s for a
// silent server, and the fixtures fail it if it stops or pauses a daemon.
#pragma once

#include <gtest/gtest.h>

#include <set>
#include <string>

// cmake/label_timed.cmake looks for these three at the start of a line.
#define TIMED_TEST(suite, name) FF_MARK_TIMED(suite##_##name, #suite "." #name) TEST(suite, name)
#define TIMED_TEST_F(suite, name) \
  FF_MARK_TIMED(suite##_##name, #suite "." #name) TEST_F(suite, name)
// Marks every test of a suite, which may have parameters.
#define TIMED_SUITE(suite) FF_MARK_TIMED(suite, #suite) static_assert(true)

#define FF_MARK_TIMED(id, text) static const bool kIsTimed_##id = ::ff::mark_timed(text);

namespace ff {

inline std::set<std::string>& timed_names() {
  static std::set<std::string> names;
  return names;
}

inline bool mark_timed(const char* name) noexcept { return timed_names().insert(name).second; }

// Whether the test that is running is marked.
inline bool is_timed() {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  std::string suite = test.test_suite_name();
  suite.erase(0, suite.find('/') + 1);  // The name of an instantiation.
  return timed_names().contains(suite) || timed_names().contains(suite + "." + test.name());
}

}  // namespace ff
