// Switches for trials, read from the environment.
#pragma once
#include <cstdlib>
#define KF(n, d) ([] { static const float kn_ = std::getenv(n) ? std::atof(std::getenv(n)) : d; return kn_; }())
#define KN(n, d) ((long)KF(n, d))
