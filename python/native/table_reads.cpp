#include <deque>
#include <vector>

#include "table.h"

namespace {

// An array with a row for each place in `ids`.
PyObject* new_rows(const Rows& table, Shape ids) {
  std::array<Py_ssize_t, 2 * Numpy::kMaxAxes> shape;
  auto* end = std::ranges::copy(ids, shape.data()).out;
  end = std::copy_n(table.row_shape.data(), table.row_axes, end);
  if (!ids.empty()) return table.numpy.empty({shape.data(), end}, table.dtype);
  // NumPy would give a view of one row, and a write to this copy would be lost.
  return table.numpy.empty_read_only({shape.data(), end}, table.dtype);
}

void* data_in(PyObject* array) { return reinterpret_cast<Numpy::Array*>(array)->data; }

bool read_part(const Rows& table, const ff_rows& part) {
  return succeeds_without_gil(table, [&] { return ff_read_rows(&part, 1); });
}

// Gives `use(table, ids)`, or else the result of the method of Table that is called `otherwise`.
template <typename Use>
PyObject* with_ids(PyObject* self, PyObject* given, const char* otherwise, const Use& use) {
  return with_table(self, [&](const Rows& table, PyObject* handle) -> PyObject* {
    if (RowIds ids(table); handle != Py_None && ids.read(given)) return use(table, ids);
    return PyObject_CallMethod(self, otherwise, "(O)", given);
  });
}

PyObject* new_reference(PyObject* object) {
  Py_IncRef(object);
  return object;
}

// Null if the call raises.
ff_reading** place_for(PyObject* arrays, PyObject* place) {
  PyObject* address = PyObject_CallFunctionObjArgs(place, arrays, nullptr);
  void* const found = address != nullptr ? PyLong_AsVoidPtr(address) : nullptr;
  Py_DecRef(address);
  return static_cast<ff_reading**>(found);
}

// The parts of a read of many tables.
struct Lookups {
  // The array for a (table, ids), or None if it can't be taken as it is.
  PyObject* add(PyObject* pair) {
    if (!PyTuple_CheckExact(pair) || PyTuple_Size(pair) != 2) return none();
    if (!is_table(PyTuple_GetItem(pair, 0))) return none();
    return with_table(PyTuple_GetItem(pair, 0), [&](const Rows& table, PyObject* handle) {
      RowIds& ids = all_ids.emplace_back(table);
      if (handle == Py_None || !ids.read(PyTuple_GetItem(pair, 1))) return none();
      parts.push_back(ids.part(nullptr));
      last_table = &table;
      PyObject* rows = PyList_Append(handles, handle) == 0 ? new_rows(table, ids.shape()) : nullptr;
      if (rows != nullptr) parts.back().data = data_in(rows);
      return rows;
    });
  }

  bool add_last_end(PyObject* ends) const {
    if (ends == Py_None) return true;
    PyObject* end = PyLong_FromUnsignedLongLong(last_table->may_grow ? all_ids.back().end() : 0);
    const bool is_added = end != nullptr && PyList_Append(ends, end) == 0;
    Py_DecRef(end);
    return is_added;
  }

  // With a place for a reading, it only starts.
  ff_status read(ff_reading** reading) const {
    if (reading != nullptr) return ff_read_rows_start(parts.data(), parts.size(), reading);
    if (will_change.empty()) return ff_read_rows(parts.data(), parts.size());
    return ff_read_rows_to_change(parts.data(), parts.size(), will_change.data());
  }

  PyObject* handles = nullptr;  // A list, which keeps the regions open.
  const Rows* last_table = nullptr;
  std::deque<RowIds> all_ids;
  std::vector<ff_rows> parts;
  std::vector<std::uint8_t> will_change;  // For each of those, or empty.
};

}  // namespace

namespace table_methods {

PyObject* subscript(PyObject* self, PyObject* given) {
  return with_ids(self, given, "_look_up_slowly", [](const Rows& table, const RowIds& ids) {
    return with_reference(new_rows(table, ids.shape()), [&](PyObject* rows) {
      const bool succeeded = read_part(table, ids.part(data_in(rows))) && ids.are_still_within();
      return succeeded ? table.numpy.as_result(new_reference(rows)) : nullptr;
    });
  });
}

PyObject* hint(PyObject* self, PyObject* given) {
  return with_ids(self, given, "_hint_slowly", [](const Rows& table, const RowIds& ids) {
    const ff_rows part = ids.part(nullptr);
    return succeeds_without_gil(table, [&] { return ff_hint_rows(&part, 1); }) ? none() : nullptr;
  });
}

// _take(ids, out) gives False, and does nothing, unless it can take both as they are.
PyObject* take(PyObject* self, PyObject* arguments) {
  PyObject* given = nullptr;
  PyObject* out = nullptr;
  if (PyArg_ParseTuple(arguments, "OO", &given, &out) == 0) return nullptr;
  return with_table(self, [&](const Rows& table, PyObject* handle) {
    RowIds ids(table);
    void* data = handle != Py_None && ids.read(given) ? data_of(out, table, ids.shape()) : nullptr;
    if (data == nullptr || !table.numpy.as_array(out)->is_writable()) {
      return PyErr_Occurred() != nullptr ? nullptr : PyBool_FromLong(0);
    }
    return read_part(table, ids.part(data)) && ids.are_still_within() ? PyBool_FromLong(1)
                                                                      : nullptr;
  });
}

// _ranges(starts, stops) gives (values, offsets), or None unless it can take both as they are.
PyObject* ranges(PyObject* self, PyObject* arguments) {
  PyObject* given_starts = nullptr;
  PyObject* given_stops = nullptr;
  if (PyArg_ParseTuple(arguments, "OO", &given_starts, &given_stops) == 0) return nullptr;
  return with_table(self, [&](const Rows& table, PyObject* handle) {
    RowIds starts(table, RowIds::kEnds);
    RowIds stops(table, RowIds::kEnds);
    if (handle == Py_None || !starts.read(given_starts) || !stops.read(given_stops) ||
        starts.shape().size() != 1 || !std::ranges::equal(starts.shape(), stops.shape()) ||
        !std::ranges::equal(starts.all(), stops.all(), std::less_equal())) {
      return none();
    }
    const Py_ssize_t count = starts.shape()[0];
    return with_reference(table.numpy.empty_integers(count + 1), [&](PyObject* offsets) {
      auto* begins = static_cast<Py_ssize_t*>(data_in(offsets));
      begins[0] = 0;
      for (Py_ssize_t at = 0; at < count; ++at) {
        const std::uint64_t length = stops.all()[at] - starts.all()[at];
        if (__builtin_add_overflow(begins[at], length, &begins[at + 1])) return PyErr_NoMemory();
      }
      return with_reference(new_rows(table, {&begins[count], 1}), [&](PyObject* values) {
        ff_rows part = starts.part(data_in(values));
        part.stops = stops.all().data();
        const bool succeeded = read_part(table, part) && stops.are_still_within();
        return succeeded ? PyTuple_Pack(2, values, offsets) : nullptr;
      });
    });
  });
}

// _gather(pairs, place, ends, will_change) gives a list of arrays, or None unless it can take each
// (table, ids) as it is. Unless `place` is None, it only starts to fill them, and `place(arrays)`
// gives the place for the ff_reading. Unless `ends` is None, that list gets what to give each
// table's _confirm afterwards.
PyObject* gather(PyObject* /*nothing*/, PyObject* arguments) {
  PyObject* pairs = nullptr;
  PyObject* place = nullptr;
  PyObject* ends = nullptr;
  int will_change = 0;
  if (PyArg_ParseTuple(arguments, "O!OOp", &PyTuple_Type, &pairs, &place, &ends, &will_change) == 0)
    return nullptr;
  return with_reference(PyList_New(0), [&](PyObject* handles) {
    return with_reference(PyList_New(PyTuple_Size(pairs)), [&](PyObject* arrays) -> PyObject* {
      Lookups lookups{handles};
      for (Py_ssize_t at = 0; at < PyTuple_Size(pairs); ++at) {
        PyObject* rows = lookups.add(PyTuple_GetItem(pairs, at));
        if (rows == nullptr || rows == Py_None) return rows;
        PyList_SetItem(arrays, at, rows);
        if (!lookups.add_last_end(ends)) return nullptr;
      }
      if (lookups.last_table == nullptr) return new_reference(arrays);
      ff_reading** reading = nullptr;
      if (place != Py_None && (reading = place_for(arrays, place)) == nullptr) return nullptr;
      lookups.will_change.assign(will_change * lookups.parts.size(), 1);
      const bool succeeded =
          succeeds_without_gil(*lookups.last_table, [&] { return lookups.read(reading); });
      const auto is_within = [&](const RowIds& ids) {
        return reading != nullptr || ids.are_still_within();
      };
      if (!succeeded || !std::ranges::all_of(lookups.all_ids, is_within)) return nullptr;
      return new_reference(arrays);
    });
  });
}

}  // namespace table_methods
