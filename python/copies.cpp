#include "copies.h"

#include <functional>
#include <map>
#include <new>

#include "table.h"

namespace {

// By falling addresses. It is never destroyed, since Python may free an array at any time.
auto& arrays() {
  static auto* const all = new std::map<void*, PyObject*, std::greater<>>;
  return *all;
}

void forget(PyObject* capsule) { arrays().erase(PyCapsule_GetPointer(capsule, nullptr)); }

PyObject* note(PyObject* /*module*/, PyObject* array) {
  return note_copy(array) ? none() : nullptr;
}

// last_copy_up_to(address) gives the array and how far the address is from its start, or None.
PyObject* last_copy_up_to(PyObject* /*module*/, PyObject* given) {
  void* const address = PyLong_AsVoidPtr(given);
  if (PyErr_Occurred() != nullptr) return nullptr;
  const auto found = arrays().lower_bound(address);
  if (found == arrays().end() || Py_REFCNT(found->second) == 0) return none();
  const auto [start, array] = *found;
  Py_IncRef(array);  // Before an allocation can start the collector.
  return Py_BuildValue("Nn", array,
                       reinterpret_cast<Py_ssize_t>(address) - reinterpret_cast<Py_ssize_t>(start));
}

}  // namespace

// NumPy drops an array's base just before it frees the memory.
bool note_copy(PyObject* array) try {
  auto& fields = *reinterpret_cast<Numpy::Array*>(array);
  fields.base = PyCapsule_New(fields.data, nullptr, forget);
  if (fields.base != nullptr) arrays()[fields.data] = array;
  return fields.base != nullptr;
} catch (const std::bad_alloc&) {
  PyErr_NoMemory();
  return false;
}

std::array<PyMethodDef, 3> copy_functions{
    {{"note_copy", note, METH_O, nullptr}, {"last_copy_up_to", last_copy_up_to, METH_O, nullptr}}};
