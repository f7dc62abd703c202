// The owner of one handle of the C library, which frees it when its own memory goes.
//
// A finalizer would be too early: those of a cycle run in any order, and may still use the handle.
// Python also drops what a signal's handler raises in one, such as KeyboardInterrupt. The collector
// doesn't track this type, so it goes only after all that can reach it.
#include "owner.h"

#include <array>
#include <cstdint>
#include <utility>

namespace {

struct Owner {
  PyObject head;
  void* handle;
  void (*free_handle)(void*);
  PyObject* parent;  // Must outlive the handle.
  std::uint64_t number;
  Owner* next_kept;
};

// The GIL guards these.
std::uint64_t owners_made = 0;
std::uint64_t kept_below = 0;  // Of their numbers.
int keepers = 0;
Owner* first_kept = nullptr;  // Of those that nothing refers to any more.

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
  owner.number = owners_made++;
  return self;
}

// The address of the handle's variable.
PyObject* place(PyObject* self, PyObject* /*nothing*/) {
  return PyLong_FromVoidPtr(static_cast<void*>(&reinterpret_cast<Owner*>(self)->handle));
}

void destroy(PyObject* self) {
  auto& owner = *reinterpret_cast<Owner*>(self);
  if (owner.number < kept_below) {
    owner.next_kept = std::exchange(first_kept, &owner);
    return;
  }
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

void begin_keeping_handles() {
  ++keepers;
  kept_below = owners_made;
}

void end_keeping_handles() {
  if (--keepers == 0) stop_keeping_handles();
}

void stop_keeping_handles() {
  kept_below = keepers = 0;
  for (Owner* next = std::exchange(first_kept, nullptr); next != nullptr;) {
    destroy(&std::exchange(next, next->next_kept)->head);
  }
}

PyType_Spec owner_type{"_rows.Owner", sizeof(Owner), 0, Py_TPFLAGS_DEFAULT, slots.data()};
