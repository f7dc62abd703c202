// The drills' own working, on real processes. Their timed figures are benchmarks, not tests.
#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>

#include "bench/drills/drill_report.h"
#include "timed.h"

namespace ff {
namespace {

using testing::HasSubstr;

constexpr Nanos kSlowdown = 100;

std::string read_file(const std::filesystem::path& file) {
  return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
}

double figure(const CaseResult& result, std::string_view key) {
  const auto found = std::ranges::find(result.figures, key, &Figure::key);
  return found == result.figures.end() ? -1 : found->value;
}

TEST(DrillReport, GivesTheWorstCaseAndFailsOnlyOnAPromise) {
  const auto result = [](const char* name, double ratio, double utilization) {
    return CaseResult{.name = name,
                      .figures = {{"p99_ratio", ratio, Better::kLower, 1.5, 1.2},
                                  {"link_utilization", utilization, Better::kHigher, 0.9}}};
  };
  DrillReport report{"flood", false, {result("a", 1.25, 1), result("b", 1, 0.9375)}};
  EXPECT_THAT(report.broken_promises(), testing::IsEmpty());
  EXPECT_THAT(report.json(), HasSubstr("\n  \"p99_ratio\": 1.25,\n  \"link_utilization\": 0.9375"));

  report.cases.push_back(result("c", std::numeric_limits<double>::quiet_NaN(), 0.5));
  EXPECT_THAT(report.broken_promises(),
              testing::ElementsAre(HasSubstr("p99_ratio"), HasSubstr("link_utilization")));
}

TIMED_SUITE(FloodDrill);

TEST(FloodDrill, ChecksItsReadsAndKeepsItsEvidence) {
  const std::filesystem::path record = testing::TempDir() + "flood-" + std::to_string(getpid());
  std::filesystem::create_directories(record);
  const CaseResult result =
      flood_cases()[0].run({.record = record, .slowdown = kSlowdown, .length = 0.01});
  for (const char* key : {"wrong_reads", "lost_writes", "errors"})
    EXPECT_EQ(figure(result, key), 0) << key;
  EXPECT_NE(figure(result, "p99_ratio"), -1);
  EXPECT_THAT(read_file(record / "operations.csv"), HasSubstr("\nflooder,r,data,"));
  EXPECT_THAT(read_file(record / "tenants.csv"), HasSubstr(",flooder,1,"));
  EXPECT_THAT(read_file(record / "links.csv"), HasSubstr("\nserver-0,"));
  std::filesystem::remove_all(record);
}

TIMED_SUITE(ShareDrill);

TEST(ShareDrill, CatchesALinkThatIgnoresWeights) {
  const CaseResult result = share_cases()[0].run({.unprotected = true, .slowdown = kSlowdown});
  EXPECT_GT(figure(result, "share_error"), 1);
  EXPECT_EQ(figure(result, "wrong_reads"), 0);
}

}  // namespace
}  // namespace ff
