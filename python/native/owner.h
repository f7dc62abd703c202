#pragma once

#define Py_LIMITED_API 0x03090000
#include <Python.h>

extern PyType_Spec owner_type;

// The last step in destroying an instance of a type that was made from a spec.
inline void free_instance(PyObject* self) {
  PyTypeObject* type = Py_TYPE(self);
  reinterpret_cast<freefunc>(PyType_GetSlot(type, Py_tp_free))(self);
  Py_DecRef(reinterpret_cast<PyObject*>(type));
}
