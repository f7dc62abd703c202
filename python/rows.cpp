// table[ids], hints and updates, which cost 7 and 15 µs through ctypes and NumPy's arithmetic.
//
// It uses only Python's stable ABI, so one build serves every Python from 3.9 on. References are
// counted by calls, never by macros: those of Python 3.12's headers, such as Py_RETURN_NONE, assume
// immortal objects whatever Py_LIMITED_API says.
#define Py_LIMITED_API 0x03090000
#include <Python.h>
#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <memory>
#include <numeric>
#include <utility>

#include "forks.h"
#include "numpy_abi.h"
#include "owner.h"

namespace {

using Shape = std::span<const Py_ssize_t>;

// Gives `use(object)` and drops the new reference, or gives null if that is null.
//
// No destructor may do this. At exit Python ends a daemon thread by unwinding it from wherever it
// asks for the GIL, so the destructor would run without the GIL.
template <typename Use>
PyObject* with_reference(PyObject* object, const Use& use) {
  if (object == nullptr) return nullptr;
  PyObject* result = nullptr;
  try {
    result = use(object);
  } catch (const std::bad_alloc&) {
    PyErr_NoMemory();
  }
  Py_DecRef(object);
  return result;
}

// The base class of Table, with what that has worked out once. Python zeroes it.
struct Rows {
  PyObject head;
  PyObject* arguments;  // Of __init__. It owns the objects below.
  PyObject* check;      // Raises the error for a status.
  PyObject* dtype;
  PyObject* region;
  PyObject* handle_name;  // The region's attribute that owns `address`, or is None once closed.
  ff_region* address;
  long long rows;
  long long row_bytes;
  long long offset;
  Numpy numpy;
  std::size_t row_axes;
  std::array<Py_ssize_t, Numpy::kMaxAxes> row_shape;
};

// Where the rows that some ids name start, in bytes.
class Offsets {
 public:
  explicit Offsets(const Rows& table) : table_(table) {}

  // False unless `ids` is an integer, a list of them or a contiguous array of 4 or 8 bytes each,
  // and within the table.
  bool read(PyObject* ids) {
    if (const Numpy::Array* array = table_.numpy.as_array(ids)) return read_array(*array);
    if (!PyList_CheckExact(ids)) return read_integer(ids, resize(1)[0]);
    list_length_ = PyList_Size(ids);
    shape_ = {&list_length_, 1};
    Py_ssize_t index = 0;
    for (std::uint64_t& offset : resize(list_length_)) {
      if (!read_integer(PyList_GetItem(ids, index++), offset)) return false;
    }
    return true;
  }

  [[nodiscard]] std::span<const std::uint64_t> all() const { return all_; }
  [[nodiscard]] Shape shape() const { return shape_; }

 private:
  bool read_integer(PyObject* number, std::uint64_t& offset) const {
    int overflow = 0;
    if (!PyLong_CheckExact(number) && !table_.numpy.is_integer(number)) return false;
    return locate(PyLong_AsLongLongAndOverflow(number, &overflow), offset) && overflow == 0;
  }

  bool read_array(const Numpy::Array& array) {
    if (!array.is_contiguous() || array.dtype->byte_order == '>') return false;
    shape_ = Shape(array.shape, array.axes);
    switch (array.dtype->letter) {
      case 'l':
      case 'q':
        return read_all<std::int64_t>(array.data);
      case 'L':
      case 'Q':
        return read_all<std::uint64_t>(array.data);
      case 'i':
        return read_all<std::int32_t>(array.data);
      case 'I':
        return read_all<std::uint32_t>(array.data);
      default:
        return false;
    }
  }

  template <typename Id>
  bool read_all(const void* ids) {
    const auto count = std::reduce(shape_.begin(), shape_.end(), Py_ssize_t{1}, std::multiplies());
    const auto* next = static_cast<const std::byte*>(ids);
    for (std::uint64_t& offset : resize(count)) {
      Id id = 0;
      std::memcpy(&id, std::exchange(next, next + sizeof id), sizeof id);
      if (!std::in_range<long long>(id) || !locate(static_cast<long long>(id), offset))
        return false;
    }
    return true;
  }

  bool locate(long long id, std::uint64_t& offset) const {
    if (id < -table_.rows || id >= table_.rows) return false;
    offset = table_.offset + (id < 0 ? id + table_.rows : id) * table_.row_bytes;
    return true;
  }

  std::span<std::uint64_t> resize(std::size_t count) {
    if (count > few_.size()) many_ = std::make_unique_for_overwrite<std::uint64_t[]>(count);
    return all_ = {many_ ? many_.get() : few_.data(), count};
  }

  const Rows& table_;
  std::array<std::uint64_t, 64> few_;
  std::unique_ptr<std::uint64_t[]> many_;
  std::span<std::uint64_t> all_;
  Py_ssize_t list_length_ = 0;
  Shape shape_;
};

// False, with an exception set, if the call failed.
template <typename Call>
bool succeeds_without_gil(const Rows& table, const Call& call) {
  PyThreadState* thread = PyEval_SaveThread();
  const ff_status status = call();
  PyEval_RestoreThread(thread);
  if (status != FF_OK) Py_DecRef(PyObject_CallFunction(table.check, "i", status));
  return status == FF_OK;
}

PyObject* gather(const Rows& table, const Offsets& offsets) {
  std::array<Py_ssize_t, 2 * Numpy::kMaxAxes> shape;
  auto* end = std::ranges::copy(offsets.shape(), shape.data()).out;
  end = std::copy_n(table.row_shape.data(), table.row_axes, end);
  PyObject* out = table.numpy.empty({shape.data(), end}, table.dtype);
  if (out == nullptr) return nullptr;
  void* rows = table.numpy.as_array(out)->data;
  const auto all = offsets.all();
  const bool succeeded = succeeds_without_gil(table, [&] {
    return ff_gather(table.address, all.data(), all.size(), table.row_bytes, rows);
  });
  // NumPy would give a view of one row, and a write to this copy would be lost.
  if (offsets.shape().empty()) Numpy::make_read_only(out);
  if (succeeded) return table.numpy.as_result(out);
  Py_DecRef(out);
  return nullptr;
}

PyObject* send_hints(const Rows& table, const Offsets& offsets) {
  const auto all = offsets.all();
  const bool succeeded = succeeds_without_gil(table, [&] {
    return ff_hint_ranges(table.address, all.data(), all.size(), table.row_bytes);
  });
  if (!succeeded) return nullptr;
  return Py_BuildValue("");
}

// Leaves other kinds of ids, and every error, to the method of Table that is called `otherwise`.
template <PyObject* (*kUse)(const Rows&, const Offsets&)>
PyObject* with_offsets(PyObject* self, PyObject* ids, const char* otherwise) {
  const auto& table = *reinterpret_cast<Rows*>(self);
  if (table.arguments == nullptr) return PyErr_Format(PyExc_ValueError, "the table has no region");
  // Keeps the C handle alive through the call.
  return with_reference(PyObject_GetAttr(table.region, table.handle_name), [&](PyObject* handle) {
    if (Offsets offsets(table); handle != Py_None && offsets.read(ids)) return kUse(table, offsets);
    return PyObject_CallMethod(self, otherwise, "(O)", ids);
  });
}

PyObject* subscript(PyObject* self, PyObject* ids) {
  return with_offsets<gather>(self, ids, "_look_up_slowly");
}

PyObject* hint(PyObject* self, PyObject* ids) {
  return with_offsets<send_hints>(self, ids, "_hint_slowly");
}

// Null unless it is a plain array of the table's dtype, with a row for each id, back to back.
const void* data_of(PyObject* rows, const Rows& table, Shape ids) {
  const Numpy::Array* array = table.numpy.as_array(rows);
  if (array == nullptr || !array->is_contiguous()) return nullptr;
  const Shape shape(array->shape, array->axes);
  const bool fits = shape.size() == ids.size() + table.row_axes &&
                    std::ranges::equal(shape.first(ids.size()), ids) &&
                    std::ranges::equal(shape.subspan(ids.size()),
                                       std::span(table.row_shape).first(table.row_axes));
  return fits && PyObject_RichCompareBool(&array->dtype->head, table.dtype, Py_EQ) == 1
             ? array->data
             : nullptr;
}

// _update(ids, rows, element) adds, or replaces if the element is 0. Gives False, and does nothing,
// unless it can take the ids and the rows as they are.
PyObject* update(PyObject* self, PyObject* arguments) {
  const auto& table = *reinterpret_cast<Rows*>(self);
  if (table.arguments == nullptr) return PyErr_Format(PyExc_ValueError, "the table has no region");
  PyObject* ids = nullptr;
  PyObject* rows = nullptr;
  int element = 0;
  if (PyArg_ParseTuple(arguments, "OOi", &ids, &rows, &element) == 0) return nullptr;
  return with_reference(PyObject_GetAttr(table.region, table.handle_name), [&](PyObject* handle) {
    Offsets offsets(table);
    const bool has_ids = handle != Py_None && offsets.read(ids);
    const void* data = has_ids ? data_of(rows, table, offsets.shape()) : nullptr;
    if (data == nullptr) return PyErr_Occurred() != nullptr ? nullptr : PyBool_FromLong(0);
    const auto all = offsets.all();
    const bool succeeded = succeeds_without_gil(table, [&] {
      return element == 0 ? ff_scatter(table.address, all.data(), all.size(), table.row_bytes, data)
                          : ff_scatter_add(table.address, all.data(), all.size(), table.row_bytes,
                                           data, static_cast<ff_element>(element));
    });
    return succeeded ? PyBool_FromLong(1) : nullptr;
  });
}

// Makes it a sequence, which can be iterated over.
PyObject* item(PyObject* self, Py_ssize_t index) {
  return with_reference(PyLong_FromSsize_t(index), std::bind_front(subscript, self));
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

void destroy(PyObject* self) {
  Py_DecRef(reinterpret_cast<Rows*>(self)->arguments);
  free_instance(self);
}

std::array<PyMethodDef, 3> methods{
    {{"_hint", hint, METH_O, nullptr}, {"_update", update, METH_VARARGS, nullptr}}};
std::array<PyType_Slot, 6> slots{{{Py_tp_methods, methods.data()},
                                  {Py_sq_item, reinterpret_cast<void*>(item)},
                                  {Py_mp_subscript, reinterpret_cast<void*>(subscript)},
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

int add_types(PyObject* module) {
  return add_type(module, "Rows", rows_type) && add_type(module, "Owner", owner_type) ? 0 : -1;
}

std::array<PyModuleDef_Slot, 2> steps{{{Py_mod_exec, reinterpret_cast<void*>(add_types)}}};
PyModuleDef definition{PyModuleDef_HEAD_INIT, "_rows",     nullptr, 0,
                       fork_functions.data(), steps.data()};

}  // namespace

PyMODINIT_FUNC PyInit__rows() { return PyModuleDef_Init(&definition); }
