/* Why a job is slow. What fairfetch.h says of all calls holds here too. */
#ifndef FAIRFETCH_REPORT_H
#define FAIRFETCH_REPORT_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include "fairfetch/fairfetch.h"

#ifdef __cplusplus
extern "C" {
#endif

/* The time for which reads and writes have waited for the network, summed over all of the job's
 * threads and processes. It makes no call to the agent. */
FF_API ff_status ff_wait_seconds(ff_job* job, double* seconds);

/* An account of those waits by table, with their likely causes, for people to read. It covers the
 * time since the job or its agent started. Give the text to ff_report_free. Python's Job.report
 * defines the columns. */
FF_API ff_status ff_report(ff_job* job, char** text);
FF_API void ff_report_free(char* text);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
