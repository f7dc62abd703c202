#include <gmock/gmock.h>

#include "checkers/promises.h"
#include "report/comparison.h"

namespace ff {
namespace {

using testing::HasSubstr;

constexpr const char* kAlert = R"(role="alert")";

TEST(Report, OpensWithEachBrokenPromise) {
  HtmlReport page("run");
  page.heading("Jobs");
  add_verdicts({{"kept", true}, {"untested", std::nullopt}}, page);
  EXPECT_THAT(page.page(), testing::Not(HasSubstr(kAlert)));
  add_verdicts({{"p99 <1.5", false, "2.1"}}, page);
  const std::string html = page.page();
  EXPECT_THAT(html.substr(0, html.find("<h2>")), HasSubstr("broken: p99 &lt;1.5 (2.1)"));
}

TEST(Report, FlagsAWrongReadThoughNoPromiseWasAskedAbout) {
  Results run{.policy = "auto", .jobs = {{.name = "job", .reads = 9, .elapsed_ns = kSecond}}};
  EXPECT_THAT(report_runs({&run, 1}).page(), testing::Not(HasSubstr(kAlert)));
  run.jobs[0].wrong_reads = 2;
  EXPECT_THAT(report_runs({&run, 1}).page(), HasSubstr("broken: 2 reads were wrong"));
}

}  // namespace
}  // namespace ff
