#pragma once
#include <cstdlib>
#define KNOB(name, value) ([]{ static const long v = getenv("FF_" name) ? atol(getenv("FF_" name)) : (value); return v; }())
