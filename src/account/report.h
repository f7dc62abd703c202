// A job's account as text. docs/slow-jobs.md explains each column.
#pragma once

#include "account/account.h"

namespace ff {

std::string format_report(const JobAccount& job);

}  // namespace ff
