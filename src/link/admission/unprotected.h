// A node's link with its protection off, for drills to show what the protection prevents.
#pragma once

#include "link/admission/admission.h"

namespace ff {

// Every job asks for whatever it has, at once.
std::unique_ptr<Admission> make_unprotected_admission();

}  // namespace ff
