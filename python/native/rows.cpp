// The module _rows, and the compiled base class of Table.
#include "owner.h"
#include "step.h"
#include "table.h"

namespace {

// Makes it a sequence, which can be iterated over.
PyObject* item(PyObject* self, Py_ssize_t index) {
  return with_reference(PyLong_FromSsize_t(index), std::bind_front(table_methods::subscript, self));
}

// Only once, since another thread may be reading.
int initialize(PyObject* self, PyObject* arguments, PyObject* /*keywords*/) {
  auto& table = *reinterpret_cast<Rows*>(self);
  if (table.arguments != nullptr) {
    PyErr_SetString(PyExc_ValueError, "the table has a region already");
    return -1;
  }
  PyObject* numpy = nullptr;
  PyObject* row_shape = nullptr;
  unsigned long long address = 0;
  if (PyArg_ParseTuple(arguments, "OOOO!OUKLLL", &numpy, &table.check, &table.dtype, &PyTuple_Type,
                       &row_shape, &table.region, &table.handle_name, &address, &table.rows,
                       &table.row_bytes, &table.offset) == 0 ||
      !table.numpy.load(numpy)) {
    return -1;
  }
  table.self = self;
  table.address = reinterpret_cast<ff_region*>(address);
  table.row_axes = PyTuple_Size(row_shape);
  if (table.row_axes > table.row_shape.size()) {
    PyErr_SetString(PyExc_ValueError, "the rows have too many axes");
    return -1;
  }
  for (Py_ssize_t axis = 0; axis < PyTuple_Size(row_shape); ++axis) {
    table.row_shape[axis] = PyNumber_AsSsize_t(PyTuple_GetItem(row_shape, axis), PyExc_ValueError);
    if (PyErr_Occurred() != nullptr) return -1;
  }
  Py_IncRef(arguments);
  table.arguments = arguments;
  return 0;
}

// _lengthen(rows) gives the most rows that it has been told of.
PyObject* lengthen(PyObject* self, PyObject* given) {
  auto& table = *reinterpret_cast<Rows*>(self);
  table.rows = std::max(table.rows, PyLong_AsLongLong(given));
  table.may_grow = true;
  return PyErr_Occurred() != nullptr ? nullptr : PyLong_FromLongLong(table.rows);
}

PyObject* shorten(PyObject* self, PyObject* given) {
  reinterpret_cast<Rows*>(self)->rows = 0;
  return lengthen(self, given);
}

// _confirm(end) raises unless the table still has the rows below that, which have been read.
PyObject* confirm(PyObject* self, PyObject* arguments) {
  long long end = 0;
  if (PyArg_ParseTuple(arguments, "L", &end) == 0) return nullptr;
  return with_table(self, [&](const Rows& table, PyObject* handle) {
    return handle == Py_None || still_has(table, end, [&] { return end; }) ? none() : nullptr;
  });
}

void destroy(PyObject* self) {
  Py_DecRef(reinterpret_cast<Rows*>(self)->arguments);
  free_instance(self);
}

std::array<PyMethodDef, 10> methods{{
    {"_require_rows_to_write", table_methods::require_rows_to_write, METH_O},
    {"_confirm", confirm, METH_VARARGS},
    {"_shorten", shorten, METH_O},
    {"_lengthen", lengthen, METH_O},
    {"_hint", table_methods::hint, METH_O},
    {"_take", table_methods::take, METH_VARARGS},
    {"_ranges", table_methods::ranges, METH_VARARGS},
    {"_gather", table_methods::gather, METH_VARARGS | METH_STATIC},
    {"_update", table_methods::update, METH_VARARGS | METH_STATIC},
}};
std::array<PyType_Slot, 6> slots{
    {{Py_tp_methods, methods.data()},
     {Py_sq_item, reinterpret_cast<void*>(item)},
     {Py_mp_subscript, reinterpret_cast<void*>(table_methods::subscript)},
     {Py_tp_init, reinterpret_cast<void*>(initialize)},
     {Py_tp_dealloc, reinterpret_cast<void*>(destroy)}}};
PyType_Spec rows_type{"_rows.Rows", sizeof(Rows), 0, Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
                      slots.data()};

bool add_type(PyObject* module, const char* name, PyType_Spec& spec) {
  PyObject* type = PyType_FromSpec(&spec);
  const bool is_added = type != nullptr && PyObject_SetAttrString(module, name, type) == 0;
  Py_DecRef(type);
  return is_added;
}

int fill(PyObject* module) {
  const bool is_filled = add_type(module, "Rows", rows_type) &&
                         add_type(module, "Owner", owner_type) &&
                         add_type(module, "Step", step_type);
  return is_filled ? 0 : -1;
}

std::array<PyModuleDef_Slot, 2> steps{{{Py_mod_exec, reinterpret_cast<void*>(fill)}}};
PyModuleDef definition{PyModuleDef_HEAD_INIT, "_rows", nullptr, 0, nullptr, steps.data()};

}  // namespace

bool is_table(PyObject* object) {
  // Before Python 3.10, only a heap type's slots can be read.
  for (PyTypeObject* type = Py_TYPE(object); (PyType_GetFlags(type) & Py_TPFLAGS_HEAPTYPE) != 0;
       type = static_cast<PyTypeObject*>(PyType_GetSlot(type, Py_tp_base))) {
    if (PyType_GetSlot(type, Py_tp_dealloc) == reinterpret_cast<void*>(destroy)) return true;
  }
  return false;
}

PyMODINIT_FUNC PyInit__rows() { return PyModuleDef_Init(&definition); }
