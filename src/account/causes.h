// Why a job waited, as far as its counts show, and what would help.
#pragma once

#include "account/account.h"

namespace ff {

struct Cause {
  std::string label;  // A few words, such as "small cache".
  std::string advice;
};

// The likeliest to matter is first. The advice quotes tables' names as they are.
std::vector<Cause> find_causes(const JobAccount& job);

// Empty if something was prefetched, or nothing missed.
std::string_view why_not_prefetched(const JobAccount& job, const TableAccount& table);

// An estimate: what the prefetches that were used would have cost at the rate of the demand reads.
// Empty if there were none of either.
std::optional<double> seconds_saved(const JobAccount& job, const TableAccount& table);

}  // namespace ff
