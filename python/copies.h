// Knows where the copies lie that tables give in place of views, since PyTorch tells only the
// address of an array that it makes a tensor of. See _row_tensors.py. The GIL guards all of it.
#pragma once

#include "numpy_abi.h"
// Python's header comes first.
#include <array>

// The array owns its memory, and has no base. False, with an exception set, if it fails.
bool note_copy(PyObject* array);

extern std::array<PyMethodDef, 3> copy_functions;
