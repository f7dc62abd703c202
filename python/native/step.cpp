// The `with` block of one step, in any number of jobs.
//
// Python raises KeyboardInterrupt between any two of its own lines, but not between a compiled
// __enter__ and the block, or the block and its __exit__. A step that was left open would hold off
// every snapshot for as long as its thread lives.
#include "step.h"

#include <fairfetch/snapshots.h>

#include <array>

namespace {

struct Step {
  PyObject head;
  PyObject* arguments;  // It owns the objects below.
  PyObject* check;      // Raises the error for a status.
  PyObject* addresses;  // A tuple, of the jobs.
  int begins;           // On entering.
  Py_ssize_t begun;     // In so many of the jobs.
};

Step& step_in(PyObject* self) { return *reinterpret_cast<Step*>(self); }

// Step(check, what keeps the jobs attached, their addresses, whether entering begins it)
PyObject* make(PyTypeObject* type, PyObject* arguments, PyObject* /*keywords*/) {
  Step given{};
  PyObject* owners = nullptr;
  if (PyArg_ParseTuple(arguments, "OOO!p", &given.check, &owners, &PyTuple_Type, &given.addresses,
                       &given.begins) == 0) {
    return nullptr;
  }
  PyObject* self = PyType_GenericAlloc(type, 0);
  if (self == nullptr) return nullptr;
  Py_IncRef(arguments);
  step_in(self) = {*self, arguments, given.check, given.addresses, given.begins};
  return self;
}

ff_status call_on(const Step& step, Py_ssize_t place, ff_status (*call)(ff_job*)) {
  auto* job = static_cast<ff_job*>(PyLong_AsVoidPtr(PyTuple_GetItem(step.addresses, place)));
  PyThreadState* thread = PyEval_SaveThread();
  const ff_status status = call(job);
  PyEval_RestoreThread(thread);
  return status;
}

ff_status end_all(Step& step) {
  ff_status failure = FF_OK;
  while (step.begun != 0) {
    if (const ff_status status = call_on(step, --step.begun, ff_end_step); status != FF_OK)
      failure = status;
  }
  return failure;
}

PyObject* result_of(const Step& step, ff_status status) {
  return status == FF_OK ? Py_BuildValue("") : PyObject_CallFunction(step.check, "i", status);
}

PyObject* begin(PyObject* self, PyObject* /*nothing*/) {
  Step& step = step_in(self);
  if (step.begun != 0) return PyErr_Format(PyExc_RuntimeError, "the step has begun already");
  for (; step.begun < PyTuple_Size(step.addresses); ++step.begun) {
    const ff_status status = call_on(step, step.begun, ff_begin_step);
    if (status == FF_OK) continue;
    end_all(step);
    return result_of(step, status);
  }
  return result_of(step, FF_OK);
}

PyObject* end(PyObject* self, PyObject* /*nothing*/) {
  return result_of(step_in(self), end_all(step_in(self)));
}

PyObject* enter(PyObject* self, PyObject* /*nothing*/) {
  return step_in(self).begins != 0 ? begin(self, nullptr) : Py_BuildValue("");
}

PyObject* leave(PyObject* self, PyObject* exception) {
  const ff_status status = end_all(step_in(self));
  const bool has_raised = PyTuple_Size(exception) != 0 && PyTuple_GetItem(exception, 0) != Py_None;
  return result_of(step_in(self), has_raised ? FF_OK : status);
}

void destroy(PyObject* self) {
  Py_DecRef(step_in(self).arguments);
  free_instance(self);
}

std::array<PyMethodDef, 5> methods{{{"__enter__", enter, METH_NOARGS, nullptr},
                                    {"__exit__", leave, METH_VARARGS, nullptr},
                                    {"begin", begin, METH_NOARGS, nullptr},
                                    {"end", end, METH_NOARGS, nullptr}}};
std::array<PyType_Slot, 4> slots{{{Py_tp_methods, methods.data()},
                                  {Py_tp_new, reinterpret_cast<void*>(make)},
                                  {Py_tp_dealloc, reinterpret_cast<void*>(destroy)}}};

}  // namespace

PyType_Spec step_type{"_rows.Step", sizeof(Step), 0, Py_TPFLAGS_DEFAULT, slots.data()};
