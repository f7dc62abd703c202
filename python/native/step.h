#pragma once

#include "owner.h"

extern PyType_Spec step_type;
