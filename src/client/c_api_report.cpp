// The C ABI's account of a job's waits.
#include "client/c_api.h"
#include "fairfetch/report.h"

ff_status ff_wait_seconds(ff_job* job, double* seconds) {
  return ff::guarded([&] {
    ff::require(job, seconds);
    *seconds = static_cast<double>(job->client.wait_ns()) / ff::kSecond;
  });
}

ff_status ff_report(ff_job* job, char** text) {
  return ff::guarded([&] {
    ff::require(job, text);
    const std::string report = job->client.ask_after_events(ff::JobVerb::kReport).message;
    *text = new char[report.size() + 1];
    std::copy_n(report.c_str(), report.size() + 1, *text);
  });
}

// NOLINTNEXTLINE(readability-non-const-parameter): as for free.
void ff_report_free(char* text) {
  const ff::CallScope scope;
  delete[] text;
}
