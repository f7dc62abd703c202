// Marks a test of a bug that KNOWN_ISSUES.md lists, or of a broken assumption.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

namespace ff {

// Runs `check`, whose assertions state what is right, and expects one of them to fail on this
// thread. If none does the test fails, so that a fix also removes the mark.
template <typename Check>
void expect_known_issue(const Check& check) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  bool has_failed = false;
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.failed()) std::cout << "expected failure: " << result << '\n';
    has_failed |= result.failed();
  }
  EXPECT_TRUE(has_failed) << "this known issue no longer shows";
}

}  // namespace ff
