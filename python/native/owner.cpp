// The owner of one handle of the C library, which frees it when its own memory goes.
//
// A finalizer would be too early: those of a cycle run in any order, and may still use the handle.
// Python also drops what a signal's handler raises in one, such as KeyboardInterrupt. The collector
// doesn't track this type, so it goes only after all that can reach it.
#include "owner.h"

#include <array>

namespace {

struct Owner {
  PyObject head;
  void* handle;
  void (*free_handle)(void*);
  PyObject* parent;  // Must outlive the handle.
};

// Owner(address of the function that frees the handle, parent)
PyObject* make(PyTypeObject* type, PyObject* arguments, PyObject* /*keywords*/) {
  unsigned long long free_handle = 0;
  PyObject* parent = nullptr;
  if (PyArg_ParseTuple(arguments, "KO", &free_handle, &parent) == 0) return nullptr;
  PyObject* self = PyType_GenericAlloc(type, 0);
  if (self == nullptr) return nullptr;
  auto& owner = *reinterpret_cast<Owner*>(self);
  owner.free_handle = reinterpret_cast<void (*)(void*)>(free_handle);
  Py_IncRef(parent);
  owner.parent = parent;
  return self;
}

// The address of the handle's variable.
PyObject* place(PyObject* self, PyObject* /*nothing*/) {
  return PyLong_FromVoidPtr(static_cast<void*>(&reinterpret_cast<Owner*>(self)->handle));
}

void destroy(PyObject* self) {
  const auto& owner = *reinterpret_cast<Owner*>(self);
  if (owner.handle != nullptr) {
    PyThreadState* thread = PyEval_SaveThread();
    owner.free_handle(owner.handle);
    PyEval_RestoreThread(thread);
  }
  Py_DecRef(owner.parent);
  free_instance(self);
}

std::array<PyMethodDef, 2> methods{{{"place", place, METH_NOARGS, nullptr}}};
std::array<PyType_Slot, 4> slots{{{Py_tp_methods, methods.data()},
                                  {Py_tp_new, reinterpret_cast<void*>(make)},
                                  {Py_tp_dealloc, reinterpret_cast<void*>(destroy)}}};

}  // namespace

PyType_Spec owner_type{"_rows.Owner", sizeof(Owner), 0, Py_TPFLAGS_DEFAULT, slots.data()};
