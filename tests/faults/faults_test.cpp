#include <gtest/gtest.h>

#include <algorithm>

#include "bench/drills/drill_report.h"
#include "timed.h"

namespace ff {
namespace {

double figure(const CaseResult& result, std::string_view key) {
  const auto found = std::ranges::find(result.figures, key, &Figure::key);
  return found == result.figures.end() ? -1 : found->value;
}

TIMED_SUITE(FaultDrill);

// A server is killed, cut off with a node and paused, an agent is killed, and then a server, a
// controller and an etcd member at once.
TEST(FaultDrill, NoAnswerIsWrongAndNoWriteIsLost) {
  const CaseResult result = faults_cases()[0].run({.length = 0.2});
  SCOPED_TRACE(format_case(result));
  EXPECT_EQ(figure(result, "wrong_reads"), 0);
  EXPECT_EQ(figure(result, "lost_writes"), 0);
  EXPECT_EQ(figure(result, "faults"), 5);
  for (const char* key : {"reads", "writes", "row_updates", "held_by_partitions"}) {
    EXPECT_GT(figure(result, key), 0) << key;
  }
}

TEST(FaultDrill, WithOneCopyItReportsLostWritesButNoWrongAnswer) {
  const CaseResult result = faults_cases()[0].run({.unprotected = true});
  SCOPED_TRACE(format_case(result));
  EXPECT_GT(figure(result, "lost_writes"), 0);
  EXPECT_EQ(figure(result, "wrong_reads"), 0);
}

// With two servers destroyed, and then twice in a row.
TEST(FaultDrill, WhatWasSyncedOutlastsPowerCuts) {
  const CaseResult result = faults_cases()[2].run({.length = 0.25});
  SCOPED_TRACE(format_case(result));
  EXPECT_EQ(figure(result, "wrong_reads"), 0);
  EXPECT_EQ(figure(result, "lost_synced_regions"), 0);
  EXPECT_EQ(figure(result, "faults"), 2);
  EXPECT_GE(figure(result, "synced_regions"), 12);
}

}  // namespace
}  // namespace ff
