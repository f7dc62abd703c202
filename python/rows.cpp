// The inner step of table[ids], which costs 7 µs through ctypes and NumPy's arithmetic.
//
// It uses only Python's stable ABI, and reaches arrays through the buffer protocol, so one build
// serves every Python from 3.9 on, under any NumPy.
#define Py_LIMITED_API 0x030b0000  // The first to list the buffer calls, which are much older.
#include <Python.h>
#include <fairfetch/fairfetch.h>

#include <array>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>

namespace {

using Reference = std::unique_ptr<PyObject, decltype([](PyObject* object) { Py_DECREF(object); })>;

// What Table has worked out once.
struct Reader {
  PyObject* empty;  // numpy.empty
  PyObject* check;  // Raises the error for a status.
  PyObject* dtype;
  PyObject* row_shape;
  long long rows;
  long long row_bytes;
  long long offset;
};

class Buffer {
 public:
  Buffer(PyObject* object, int flags) : is_held_(PyObject_GetBuffer(object, &view_, flags) == 0) {}
  ~Buffer() {
    if (is_held_) PyBuffer_Release(&view_);
  }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;

  explicit operator bool() const { return is_held_; }
  const Py_buffer* operator->() const { return &view_; }

 private:
  Py_buffer view_{};
  bool is_held_;
};

// numpy.empty(shape + row_shape, dtype)
Reference allocate(const Reader& reader, std::span<const Py_ssize_t> shape) {
  const Py_ssize_t row_axes = PyTuple_Size(reader.row_shape);
  const Reference whole(PyTuple_New(std::ssize(shape) + row_axes));
  if (!whole) return nullptr;
  Py_ssize_t axis = 0;
  for (const Py_ssize_t length : shape) {
    PyObject* number = PyLong_FromSsize_t(length);
    if (number == nullptr) return nullptr;
    PyTuple_SetItem(whole.get(), axis++, number);
  }
  for (Py_ssize_t i = 0; i < row_axes; ++i) {
    PyObject* length = PyTuple_GetItem(reader.row_shape, i);
    Py_INCREF(length);
    PyTuple_SetItem(whole.get(), axis++, length);
  }
  return Reference(PyObject_CallFunctionObjArgs(reader.empty, whole.get(), reader.dtype, nullptr));
}

// None if an id is out of range.
template <typename Id>
PyObject* gather(const Reader& reader, ff_region* region, const void* ids, std::size_t count,
                 std::span<const Py_ssize_t> shape) {
  std::array<std::uint64_t, 64> few;
  std::unique_ptr<std::uint64_t[]> many;
  if (count > few.size()) {
    many.reset(new (std::nothrow) std::uint64_t[count]);
    if (!many) return PyErr_NoMemory();
  }
  std::uint64_t* offsets = many ? many.get() : few.data();
  for (std::size_t i = 0; i < count; ++i) {
    Id id = 0;
    std::memcpy(&id, static_cast<const char*>(ids) + i * sizeof id, sizeof id);
    if (id < -reader.rows || id >= reader.rows) Py_RETURN_NONE;
    offsets[i] = reader.offset + (id < 0 ? id + reader.rows : id) * reader.row_bytes;
  }

  Reference out = allocate(reader, shape);
  if (!out) return nullptr;
  const Buffer target(out.get(), PyBUF_WRITABLE);
  if (!target) return nullptr;
  PyThreadState* thread = PyEval_SaveThread();
  const ff_status status = ff_gather(region, offsets, count, reader.row_bytes, target->buf);
  PyEval_RestoreThread(thread);
  return status == FF_OK ? out.release() : PyObject_CallFunction(reader.check, "i", status);
}

PyObject* take(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  if (count != 3 || !PyTuple_Check(arguments[0]) || PyTuple_Size(arguments[0]) != 7) {
    PyErr_SetString(PyExc_TypeError, "take(reader, handle, ids)");
    return nullptr;
  }
  const auto field = [&](Py_ssize_t index) { return PyTuple_GetItem(arguments[0], index); };
  const auto number = [&](Py_ssize_t index) { return PyLong_AsLongLong(field(index)); };
  const Reader reader{field(0), field(1), field(2), field(3), number(4), number(5), number(6)};
  auto* region = static_cast<ff_region*>(PyLong_AsVoidPtr(arguments[1]));
  PyObject* ids = arguments[2];

  if (PyLong_CheckExact(ids)) {
    int overflow = 0;
    const std::int64_t id = PyLong_AsLongLongAndOverflow(ids, &overflow);
    if (overflow != 0) Py_RETURN_NONE;
    return gather<std::int64_t>(reader, region, &id, 1, {});
  }
  if (PyObject_CheckBuffer(ids) == 0) Py_RETURN_NONE;
  const Buffer array(ids, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT);
  if (!array) {
    PyErr_Clear();
    Py_RETURN_NONE;
  }
  const std::string_view format = array->format;
  if (format != "l" && format != "q" && format != "i") Py_RETURN_NONE;
  const auto gather_ids = format == "i" ? gather<std::int32_t> : gather<std::int64_t>;
  return gather_ids(reader, region, array->buf, array->len / array->itemsize,
                    std::span(array->shape, array->ndim));
}

std::array<PyMethodDef, 2> methods{
    {{"take", reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(take)), METH_FASTCALL,
      "take(reader, handle, ids): the rows, or None unless `ids` is an integer or a contiguous "
      "array of int32 or int64, and within the table."}}};
PyModuleDef definition{PyModuleDef_HEAD_INIT, "_rows", nullptr, 0, methods.data()};

}  // namespace

PyMODINIT_FUNC PyInit__rows() { return PyModuleDef_Init(&definition); }
