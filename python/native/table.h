// What a table's reads and writes share. They would cost 7 to 15 µs through ctypes and NumPy.
//
// It uses only Python's stable ABI, so one build serves every Python from 3.9 on. References are
// counted by calls, never by macros: those of Python 3.12's headers, such as Py_RETURN_NONE, assume
// immortal objects whatever Py_LIMITED_API says.
#pragma once

#define Py_LIMITED_API 0x03090000
#include <Python.h>
#include <fairfetch/rows.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <memory>
#include <numeric>
#include <utility>

#include "numpy_abi.h"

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
  PyObject* self;       // Not a reference of its own.
  PyObject* arguments;  // Of __init__. It owns the objects below.
  PyObject* check;      // Raises the error for a status.
  PyObject* dtype;
  PyObject* region;
  PyObject* handle_name;  // The region's attribute that owns `address`, or is None once closed.
  ff_region* address;
  long long rows;  // -1 if it is keyed, and any 64 bits are an id.
  long long row_bytes;
  long long offset;
  bool may_grow;             // Only Table can tell then where a negative id counts from.
  std::uint64_t reopenings;  // Of the region, when its length was last confirmed.
  Numpy numpy;
  std::size_t row_axes;
  std::array<Py_ssize_t, Numpy::kMaxAxes> row_shape;
};

// Has Table read the length. False, with an exception set, if that is less than `end`.
inline bool require_rows(const Rows& table, unsigned long long end) {
  PyObject* result = PyObject_CallMethod(table.self, "_require_rows", "K", end);
  Py_DecRef(result);
  return result != nullptr;
}

// A restore from a backup can undo appends. So a read of rows below `end()`, which has trusted a
// length of `known`, ends with this. False, with an exception set, if the table lacks them.
template <typename End>
bool still_has(const Rows& table, long long known, const End& end) {
  if (!table.may_grow) return true;
  const std::uint64_t reopenings = ff_region_reopenings(table.address);
  if (reopenings == table.reopenings && known <= table.rows) return true;
  if (!require_rows(table, end())) return false;
  reinterpret_cast<Rows*>(table.self)->reopenings = reopenings;
  return true;
}

// The rows that some ids name. They are copied, since another thread may change the ids.
class RowIds {
 public:
  // A range's ends may be the table's length, and are never negative.
  enum Kind : std::uint8_t { kRows, kEnds };

  explicit RowIds(const Rows& table, Kind kind = kRows)
      : table_(table),
        known_(table.rows),
        least_(kind == kRows && !table.may_grow ? -table.rows : 0),
        most_(kind == kRows ? table.rows - 1 : table.rows) {}
  RowIds(const RowIds&) = delete;
  RowIds& operator=(const RowIds&) = delete;

  // False unless `ids` is an integer, a list of them or a contiguous array of 4 or 8 bytes each,
  // and within the table.
  bool read(PyObject* ids) {
    if (const Numpy::Array* array = table_.numpy.as_array(ids)) return read_array(*array);
    if (!PyList_CheckExact(ids)) return read_integer(ids, resize(1)[0]);
    list_length_ = PyList_Size(ids);
    shape_ = {&list_length_, 1};
    Py_ssize_t index = 0;
    for (std::uint64_t& row : resize(list_length_)) {
      if (!read_integer(PyList_GetItem(ids, index++), row)) return false;
    }
    return true;
  }

  [[nodiscard]] std::span<const std::uint64_t> all() const { return all_; }
  // How many rows the table must have for them.
  [[nodiscard]] std::uint64_t end() const {
    return all_.empty() ? 0 : std::ranges::max(all_) + (known_ - most_);
  }
  [[nodiscard]] bool are_still_within() const {
    return still_has(table_, known_, std::bind_front(&RowIds::end, this));
  }
  [[nodiscard]] const Rows& table() const { return table_; }
  [[nodiscard]] Shape shape() const { return shape_; }
  [[nodiscard]] ff_rows part(void* data) const {
    return {.region = table_.address,
            .first_byte = static_cast<std::uint64_t>(table_.offset),
            .row_bytes = static_cast<std::uint64_t>(table_.row_bytes),
            .ids = all_.data(),
            .count = all_.size(),
            .data = data};
  }

 private:
  bool read_integer(PyObject* number, std::uint64_t& row) const {
    int overflow = 0;
    if (!PyLong_CheckExact(number) && !table_.numpy.is_integer(number)) return false;
    return locate(PyLong_AsLongLongAndOverflow(number, &overflow), row) && overflow == 0;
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
    if (known_ < 0 && sizeof(Id) == sizeof(std::uint64_t)) {
      std::ranges::copy_n(next, count * sizeof(Id), std::as_writable_bytes(resize(count)).begin());
      return true;
    }
    for (std::uint64_t& row : resize(count)) {
      Id id = 0;
      std::memcpy(&id, std::exchange(next, next + sizeof id), sizeof id);
      if (!std::in_range<long long>(id) || !locate(static_cast<long long>(id), row)) return false;
    }
    return true;
  }

  bool locate(long long id, std::uint64_t& row) const {
    if (id < least_ || id > most_) {
      row = id;
      return known_ < 0;
    }
    row = id < 0 ? id - least_ : id;
    return true;
  }

  std::span<std::uint64_t> resize(std::size_t count) {
    if (count > few_.size()) many_ = std::make_unique_for_overwrite<std::uint64_t[]>(count);
    return all_ = {many_ ? many_.get() : few_.data(), count};
  }

  const Rows& table_;
  const long long known_;
  const long long least_;
  const long long most_;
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

// Null unless it is a plain array of the table's dtype, with a row for each id, back to back.
inline void* data_of(PyObject* rows, const Rows& table, Shape ids) {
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

// Gives `use(table, handle)`. The handle is None if the region is closed, and else keeps it open.
template <typename Use>
PyObject* with_table(PyObject* self, const Use& use) {
  const auto& table = *reinterpret_cast<Rows*>(self);
  if (table.arguments == nullptr) return PyErr_Format(PyExc_ValueError, "the table has no region");
  return with_reference(PyObject_GetAttr(table.region, table.handle_name),
                        [&](PyObject* handle) { return use(table, handle); });
}

inline PyObject* none() { return Py_BuildValue(""); }

// Whether it is an instance of the type in rows.cpp.
bool is_table(PyObject* object);

// The methods. Each leaves ids or arrays that it can't take as they are, and their errors, to
// Table.
namespace table_methods {

// table_reads.cpp
PyObject* subscript(PyObject* self, PyObject* given);
PyObject* hint(PyObject* self, PyObject* given);
PyObject* take(PyObject* self, PyObject* arguments);
PyObject* ranges(PyObject* self, PyObject* arguments);
PyObject* gather(PyObject* nothing, PyObject* arguments);

// table_writes.cpp
PyObject* update(PyObject* nothing, PyObject* arguments);
PyObject* require_rows_to_write(PyObject* self, PyObject* given);

}  // namespace table_methods
