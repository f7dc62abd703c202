// The little of NumPy's C interface that table[ids] needs. It is declared here because a module
// that is built on the headers of NumPy 1 doesn't load under NumPy 2, although this part is the
// same.
#pragma once

#include <Python.h>

#include <cstdint>
#include <span>

class Numpy {
 public:
  // The first members of numpy.dtype and numpy.ndarray.
  struct Dtype {
    PyObject head;
    PyTypeObject* scalar_type;
    char kind;
    char letter;
    char byte_order;
  };
  struct Array {
    [[nodiscard]] bool is_contiguous() const { return (flags & 1) != 0; }
    [[nodiscard]] bool is_writable() const { return (flags & kWritable) != 0; }

    PyObject head;
    void* data;
    int axes;
    Py_ssize_t* shape;
    Py_ssize_t* strides;
    PyObject* base;
    Dtype* dtype;
    int flags;
  };
  static constexpr std::size_t kMaxAxes = 64;

  // False, with an exception set, unless this is the _ARRAY_API of NumPy 1 or 2.
  bool load(PyObject* capsule) {
    table_ = static_cast<void**>(PyCapsule_GetPointer(capsule, nullptr));
    if (table_ == nullptr) return false;
    const unsigned version = entry<unsigned()>(kVersion)();
    if (version == 0x01000009 || version == 0x02000000) return true;
    PyErr_Format(PyExc_ImportError, "fairfetch doesn't know NumPy's ABI version 0x%x", version);
    return false;
  }

  // Null unless it is an ndarray, and of no subclass.
  [[nodiscard]] const Array* as_array(PyObject* object) const {
    return Py_TYPE(object) == table_[kArrayType] ? reinterpret_cast<Array*>(object) : nullptr;
  }
  // Whether it is a scalar such as numpy.int32. NumPy counts a timedelta64 too, which has no index.
  [[nodiscard]] bool is_integer(PyObject* object) const {
    return PyObject_TypeCheck(object, static_cast<PyTypeObject*>(table_[kIntegerType])) != 0 &&
           PyIndex_Check(object) != 0;
  }
  [[nodiscard]] PyObject* empty(std::span<const Py_ssize_t> shape, PyObject* dtype) const {
    Py_IncRef(dtype);  // The array takes it.
    return entry<PyObject*(void*, PyObject*, int, const Py_ssize_t*, void*, void*, int, void*)>(
        kNewFromDescr)(table_[kArrayType], dtype, static_cast<int>(shape.size()), shape.data(),
                       nullptr, nullptr, 0, nullptr);
  }
  [[nodiscard]] PyObject* empty_integers(Py_ssize_t count) const {
    PyObject* dtype = entry<PyObject*(int)>(kDescrFromType)(kLong);
    PyObject* array = empty({&count, 1}, dtype);
    Py_DecRef(dtype);
    return array;
  }
  [[nodiscard]] PyObject* empty_read_only(std::span<const Py_ssize_t> shape,
                                          PyObject* dtype) const {
    PyObject* array = empty(shape, dtype);
    if (array != nullptr) reinterpret_cast<Array*>(array)->flags &= ~kWritable;
    return array;
  }
  // Takes the array. One with no axes becomes a scalar.
  [[nodiscard]] PyObject* as_result(PyObject* array) const {
    return entry<PyObject*(PyObject*)>(kReturn)(array);
  }

 private:
  static constexpr int kWritable = 0x400;
  static constexpr int kLong = 7;
  enum Entry : std::uint8_t {
    kVersion = 0,
    kArrayType = 2,
    kIntegerType = 12,
    kDescrFromType = 45,
    kReturn = 76,
    kNewFromDescr = 94
  };

  template <typename Function>
  [[nodiscard]] Function* entry(Entry index) const {
    return reinterpret_cast<Function*>(table_[index]);
  }

  void** table_;
};
