// A job's account as text. The docstring of Python's Job.report explains each column.
#pragma once

#include "account/account.h"

namespace ff {

std::string format_report(const JobAccount& job);

}  // namespace ff
